package api

import (
	"bytes"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidepool.example/tidepool"
)

// maxBodyBytes bounds a request's body: room for a signed revision, or a record of a thousand fields.
const maxBodyBytes = 64 << 10

// contentPolicy lets the page load nothing but this server's own files.
const contentPolicy = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// reply is a response that is in memory, so that no lock is held while a slow client reads it.
type reply struct {
	code        int
	contentType string
	body        []byte
	// tail follows body, so that a large body can be shared by replies that end differently.
	tail   []byte
	header map[string]string
	// pieces lie between body and tail. Each is made once the last has been sent, since together they may not fit a router's memory.
	pieces []func() (reply, error)
	// due, if set, is when what a write confirms has become true. Other writes go on meanwhile.
	due time.Time
}

func jsonReply(code int, v any) (reply, error) {
	body, err := json.Marshal(v)
	return reply{code: code, contentType: "application/json", body: append(body, '\n')}, err
}

func errorReply(code int, cause string) reply {
	out, _ := jsonReply(code, tidepool.Error{Cause: cause}) // holds nothing that can fail to encode
	return out
}

func fail(code int, format string, args ...any) error {
	return &tidepool.Error{Code: code, Cause: fmt.Sprintf(format, args...)}
}

func (s *Server) handler(readOnly bool) http.Handler {
	mux := http.NewServeMux()
	methods := map[string][]string{}
	for _, route := range append(s.routes(readOnly), pageRoutes()...) {
		if route.access == bearer && strings.HasPrefix(route.path, "/v1/asks") {
			route.serve = s.inTurn(s.asks, route.serve) // these need no disk
		} else if route.access == bearer {
			route.serve = s.inTurn(s.disk, route.serve)
		}
		methods[route.path] = append(methods[route.path], route.method)
		mux.HandleFunc(route.method+" "+route.path, func(w http.ResponseWriter, r *http.Request) {
			answer, err := s.dispatch(route, readOnly, r)
			if err != nil {
				answer = s.failure(r, err)
			}
			if readOnly && answer.code == http.StatusInternalServerError { // its cause may hold a path or a system's error
				answer = errorReply(answer.code, "the node cannot tell that now; its operator can see why with `tidepool status`")
			}
			answer.write(w)
		})
	}
	for path, allowed := range methods {
		mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			list := strings.Join(allowed, ", ")
			w.Header().Set("Allow", list)
			s.failure(r, fail(http.StatusMethodNotAllowed, "this path takes only %s", list)).write(w)
		})
	}
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		s.failure(r, fail(http.StatusNotFound, "no such path; /v1/openapi.yaml lists them")).write(w)
	})
	return mux
}

// survive is deferred, and turns a panic into the request's error.
func (s *Server) survive(r *http.Request, err *error) {
	if cause := recover(); cause != nil {
		s.cfg.Log.Error("a fault in the program; please report it", "route", r.Pattern, "cause", cause, "stack", string(debug.Stack()))
		*err = fail(http.StatusInternalServerError, "a fault in the program broke off the request; the node's log has more")
	}
}

func (s *Server) dispatch(route route, readOnly bool, r *http.Request) (_ reply, err error) {
	defer s.survive(r, &err)
	if readOnly && route.access != anyone {
		return reply{}, fail(http.StatusForbidden, "this listener is read-only; use the node's --http address")
	}
	if route.access == bearer {
		if err := s.authorize(r); err != nil {
			return reply{}, err
		}
	}
	if err := checkQuery(r.URL.RawQuery); err != nil {
		return reply{}, err
	}
	if route.method == http.MethodGet {
		return route.serve(r, nil)
	}
	body, err := readBody(r)
	if err != nil {
		return reply{}, err
	}
	out, err := route.serve(r, body)
	if err == nil && !out.due.IsZero() {
		err = holdUntil(r.Context(), out.due)
	}
	return out, err
}

// checkQuery refuses what URL.Query would drop in silence, so that no request is answered as if it were another.
func checkQuery(text string) error {
	query, err := url.ParseQuery(text)
	if err != nil {
		return fail(http.StatusBadRequest, "the query cannot be read: %v", err)
	}
	for name, values := range query {
		if len(slices.Compact(values)) > 1 {
			return fail(http.StatusBadRequest, "the query gives several values for %.64q", name)
		}
	}
	return nil
}

// refuseRepeats does the same for a valid JSON object, of whose keys the decoder would take the last, in any letter case.
func refuseRepeats(object []byte) error {
	var seen []string
	decoder := json.NewDecoder(bytes.NewReader(object))
	for _, err := decoder.Token(); err == nil && decoder.More(); err = decoder.Decode(new(json.RawMessage)) {
		token, _ := decoder.Token()
		key, _ := token.(string)
		if slices.ContainsFunc(seen, func(earlier string) bool { return strings.EqualFold(earlier, key) }) {
			return fail(http.StatusBadRequest, "the body gives %.16q twice", key)
		}
		seen = append(seen, key)
	}
	return nil
}

func (s *Server) authorize(r *http.Request) error {
	want, err := s.cfg.Token()
	if err != nil {
		return err
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if want = strings.TrimSpace(want); want != "" && strings.EqualFold(scheme, "Bearer") &&
		subtle.ConstantTimeCompare([]byte(strings.TrimSpace(token)), []byte(want)) == 1 {
		return nil
	}
	return fail(http.StatusUnauthorized,
		`a write needs the header "Authorization: Bearer" with the text of the file "token" in the node's data folder`)
}

var errTooLarge = fail(http.StatusRequestEntityTooLarge, "the body is over the limit of %d bytes", maxBodyBytes)

func readBody(r *http.Request) ([]byte, error) {
	if r.ContentLength > maxBodyBytes {
		return nil, errTooLarge
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxBodyBytes+1))
	if err != nil {
		return nil, fail(http.StatusBadRequest, "reading the body: %v", err)
	}
	if len(body) > maxBodyBytes {
		return nil, errTooLarge
	}
	return body, nil
}

// failure turns an endpoint's error into a reply, and logs it if the node is at fault.
func (s *Server) failure(r *http.Request, err error) reply {
	if refusal, ok := errors.AsType[*tidepool.Refusal](err); ok {
		out, _ := jsonReply(http.StatusServiceUnavailable, refusal) // holds nothing that can fail to encode
		out.header = map[string]string{"Retry-After": strconv.Itoa(max(1, int(math.Ceil(refusal.RetryInSeconds))))}
		return out
	}
	if errors.Is(err, tidepool.ErrOutcomeUnknown) {
		s.cfg.Log.Error("request failed", "route", r.Pattern, "error", err)
		out, _ := jsonReply(http.StatusGatewayTimeout, tidepool.Error{Status: tidepool.StatusUnknown, Cause: err.Error()}) // as above
		return out
	}
	code := http.StatusInternalServerError
	if failure, ok := errors.AsType[*tidepool.Error](err); ok {
		code = failure.Code
	} else if errors.As(err, new(invalidError)) {
		code = http.StatusBadRequest
	} else {
		s.cfg.Log.Error("request failed", "route", r.Pattern, "error", err)
	}
	out := errorReply(code, err.Error())
	if code == http.StatusUnauthorized {
		out.header = map[string]string{"WWW-Authenticate": "Bearer"}
	}
	return out
}

func (p reply) write(w http.ResponseWriter) {
	header := w.Header()
	header.Set("Content-Type", p.contentType)
	if len(p.pieces) == 0 {
		header.Set("Content-Length", strconv.Itoa(len(p.body)+len(p.tail)))
	}
	header.Set("Cache-Control", "no-store")
	header.Set("X-Content-Type-Options", "nosniff")
	for name, value := range p.header {
		header.Set(name, value)
	}
	w.WriteHeader(p.code)
	_ = p.writeBody(w) // the client has gone, or can tell by the lack of the tail
}

func (p reply) writeBody(w io.Writer) error {
	if _, err := w.Write(p.body); err != nil {
		return err
	}
	for _, next := range p.pieces {
		piece, err := next()
		if err == nil {
			err = piece.writeBody(w)
		}
		if err != nil {
			return err
		}
	}
	_, err := w.Write(p.tail)
	return err
}
