package api

import (
	"cmp"
	"errors"
	"net/http"
	"strconv"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/year"
)

// getReport waits for the disk before it takes its turn among the costly requests, so a hung disk keeps none of those out.
func (s *Server) getReport(r *http.Request, body []byte) (reply, error) {
	get := r.URL.Query().Get
	steps, err := strconv.ParseBool(cmp.Or(get("steps"), "false"))
	if err != nil {
		return reply{}, fail(http.StatusBadRequest, "steps is true or false")
	}
	var out reply
	err = s.cfg.Year.Fetch(r.Context(), get("month"), func(month *year.Fetched) (err error) {
		out, err = s.costly(func(*http.Request, []byte) (reply, error) {
			report, err := month.Report(tidepool.ReportQuery{By: get("by"), Group: get("group"), Steps: steps})
			if err != nil {
				return reply{}, err
			}
			return jsonReply(http.StatusOK, report)
		})(r, body)
		return err
	})
	switch {
	case errors.Is(err, year.ErrNoMonth):
		return reply{}, fail(http.StatusNotFound, "%v", err)
	case errors.Is(err, year.ErrQuery):
		return reply{}, Invalid(err)
	case r.Context().Err() != nil:
		return reply{}, errGone
	}
	return out, err
}
