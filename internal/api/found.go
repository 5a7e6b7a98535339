package api

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
)

// mostExpected is far above any mesh, and catches a slip of the hand.
const mostExpected = 100_000_000

// ErrInMesh is why a Node refuses to found a mesh.
var ErrInMesh = errors.New("this router is already in a mesh, which it has founded or joined, so nothing was changed. A mesh is founded only once")

// ErrInNoMesh is why a Node refuses to accept losses.
var ErrInNoMesh = errors.New("this router has not joined a mesh, so it misses no routers, and nothing was changed. Try one that has joined")

// ErrRollUnanswered is why a Node that is in a mesh refuses that.
var ErrRollUnanswered = errors.New("this router has no answer, and some routers did not reply when it asked who is there, so it cannot tell who is missing, and nothing was changed. " +
	"They may run an earlier release, or have just failed. Try again once an answer shows the loss")

// ParseExpected reads the number of routers that an operator expects in a new mesh.
func ParseExpected(text string) (uint32, error) {
	routers, err := strconv.ParseUint(text, 10, 32)
	if err != nil || routers == 0 || routers > mostExpected {
		return 0, fmt.Errorf("must be a number of routers from 1 to %d, in digits only", mostExpected)
	}
	return uint32(routers), nil
}

func (s *Server) found(r *http.Request, body []byte) (_ reply, err error) {
	var expected uint32
	if query := r.URL.Query(); query.Has("expect") {
		if expected, err = ParseExpected(query.Get("expect")); err != nil {
			return reply{}, fail(http.StatusBadRequest, "expect %v", err)
		}
	}
	// The call cannot be repeated, so a size in the wrong place must not be passed over.
	if len(body) > 0 && string(body) != "{}" {
		return reply{}, fail(http.StatusBadRequest, "this call takes no body; give the expected size as ?expect=N")
	}
	switch err := s.cfg.Node.Found(expected); {
	case errors.Is(err, ErrInMesh):
		return reply{}, fail(http.StatusConflict, "%v", err)
	case err != nil:
		return reply{}, err
	}
	return s.getStatus(r, nil)
}
