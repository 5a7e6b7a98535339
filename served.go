package tidepool

import (
	"sync"
	"time"

	"tidepool.example/tidepool/internal/recent"
)

// A router that has lost power cannot tell an id that it has served from one that is still to come. The program that got it can.
// A Client is a plain value, so the last keptIDs that this process was served are kept here.
const keptIDs = 1024

var servedIDs = idSet{ids: recent.New[int64, struct{}](time.Hour, keptIDs)}

// idSet forgets by number alone, so its map is given no time.
type idSet struct {
	mu  sync.Mutex
	ids recent.Map[int64, struct{}]
}

func (s *idSet) add(id int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ids.Put(0, id, struct{}{})
}

func (s *idSet) has(id int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, ok := s.ids.Get(0, id)
	return ok
}

// follows reports whether an answer comes after an epoch: by its id, or because that epoch has been served and yet ends over half an epoch from now.
func (a *Answer) follows(epoch int64) bool {
	endsIn := float64(epoch-a.Epoch.ID)*a.Epoch.Step().Seconds() - a.Age.Seconds()
	return a.Epoch.ID > epoch || endsIn > a.Epoch.End.Sub(a.Epoch.Start).Seconds()/2 && servedIDs.has(epoch)
}
