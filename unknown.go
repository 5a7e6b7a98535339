package tidepool

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"tidepool.example/tidepool/internal/plainhttp"
)

// ErrOutcomeUnknown matches the error of a write that was neither confirmed nor refused, because the node's disk
// failed or hung, or the reply was lost, even if a proxy reports that. Either version may last. Repeat the write, or undo it, until that is confirmed.
var ErrOutcomeUnknown = errors.New("the outcome is unknown")

// StatusUnknown is the Status of such an Error. Its Code is 504.
const StatusUnknown = "unknown"

// Is lets errors.Is find ErrOutcomeUnknown.
func (e *Error) Is(target error) bool {
	return target == ErrOutcomeUnknown && e.Status == StatusUnknown
}

// TurnHeader asks for a write's place in the node's order. A reply with status 428 gives a ticket in it, to be sent back with the same write.
const TurnHeader = "Tidepool-Turn"

// maxTickets bounds the attempts of a write that others keep overtaking.
const maxTickets = 20

// write is call for a request that changes the node. Its ticket keeps it from undoing a later one, wherever it is held up.
func write[T any](ctx context.Context, c Client, method, path string, body []byte) (reply T, _ error) {
	ticket := "new"
	for range maxTickets {
		request, err := c.request(ctx, method, path, body)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return reply, err
		}
		request.Header.Set(TurnHeader, ticket)
		header, err := c.exchange(request, &reply)
		if ticket = header.Get(TurnHeader); err == nil || ticket == "" {
			return reply, judged(err)
		}
	}
	return reply, &Error{Code: http.StatusRequestTimeout, Cause: "other writes kept overtaking this one; nothing was changed"}
}

// judged makes a write's error match ErrOutcomeUnknown, unless the write was refused or surely not sent.
func judged(err error) error {
	if err == nil || errors.Is(err, ErrOutcomeUnknown) || refused(err) || unsent(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
}

// refused is false for a gateway's own report, since that may have passed the write on.
func refused(err error) bool {
	failure, ok := errors.AsType[*Error](err)
	return ok && (failure.Code >= http.StatusMultipleChoices && failure.Code < http.StatusInternalServerError ||
		failure.Code == http.StatusInternalServerError && !strings.HasPrefix(failure.Cause, unexpectedReply))
}

func unsent(err error) bool {
	_, distrusted := errors.AsType[*tls.CertificateVerificationError](err)
	return distrusted || plainhttp.Undialled(err) ||
		errors.Is(err, http.ErrSchemeMismatch) || errors.Is(err, plainhttp.ErrScheme) || errors.Is(err, plainhttp.ErrExposed)
}
