package tidepool

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
)

// ErrOutcomeUnknown matches the error of a write that was neither confirmed nor refused, because the node's disk
// failed or hung, or the reply was lost. Either version may last. Repeat the write, or undo it, until that is confirmed.
var ErrOutcomeUnknown = errors.New("the outcome is unknown")

// StatusUnknown is the Status of such an Error. Its Code is 504.
const StatusUnknown = "unknown"

// Is lets errors.Is find ErrOutcomeUnknown.
func (e *Error) Is(target error) bool {
	return target == ErrOutcomeUnknown && e.Status == StatusUnknown
}

// write is call for a request that changes the node.
func write[T any](ctx context.Context, c Client, method, path string, body []byte) (T, error) {
	reply, err := call[T](ctx, c, method, path, body)
	if replyLost(err) {
		err = fmt.Errorf("%w: %w", ErrOutcomeUnknown, err)
	}
	return reply, err
}

// replyLost reports whether a request that failed may have reached the node.
func replyLost(err error) bool {
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		return failure.Op != "dial"
	}
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, context.Canceled)
}
