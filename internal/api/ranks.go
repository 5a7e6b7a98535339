package api

import (
	"net/http"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/tally"
)

func (s *Server) getRanks(r *http.Request, _ []byte) (reply, error) {
	served, err := s.requested(r)
	if err != nil {
		return reply{}, err
	}
	result, record, now := served.result, s.cfg.Node.Record(), s.cfg.Node.MeshTime()
	questions := result.Revision.Questions
	rank := tally.LayoutOf(questions).Ranks
	if result.Partition {
		rank = tally.LayoutOf(questions).RanksInReach
	}
	return jsonReply(http.StatusOK, tidepool.Ranks{
		Heading: served.answer.Heading,
		Ranks:   rank(result.Totals, record, now),
		Lapses:  questions.Lapses(record, now),
	})
}
