package scope

import (
	"encoding/json"
	"testing"

	"tidepool.example/tidepool/internal/protocol/codec"
)

func parse(b []byte) (m Memory, ok bool) {
	if !codec.Parse(b, &m) {
		return Memory{}, false
	}
	return m, true
}

func TestAMemoryIsReadAsWritten(t *testing.T) {
	for seed := range uint64(100) {
		for _, m := range lineage(seed) {
			if got, ok := parse(m.bytes()); got != m || !ok {
				t.Fatalf("%+v was read as %+v, %v", m, got, ok)
			}
			var got Memory
			if text, err := json.Marshal(m); err != nil || json.Unmarshal(text, &got) != nil || got != m {
				t.Fatalf("%+v was read from %s as %+v", m, text, got)
			}
		}
	}
}

func TestAWholeSideTakesFewBytes(t *testing.T) {
	for most, m := range map[int]Memory{1: {}, 12: settled(10), 16: settled(4_000_000)} {
		if size := len(m.bytes()); size > most {
			t.Errorf("%+v takes %d bytes, want at most %d", m, size, most)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, m := range lineage(0) {
		f.Add(m.bytes())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		m, _ := parse(b)
		m, _ = parse(m.bytes()) // a gate may have been open for a zero
		for _, m := range []Memory{m, Next(m, Census{Epoch: first, Count: 10}, length)} {
			if got, ok := parse(m.bytes()); got != m || !ok {
				t.Errorf("%+v was passed on as %+v, %v", m, got, ok)
			}
		}
	})
}

func TestAnEarlierReleasesEstimateIsNotServed(t *testing.T) {
	var m Memory
	err := json.Unmarshal([]byte(`{"epoch":9,"count":100,"usual":2311,"since":9,"minority_of":2311,"guessed":true,"known":300}`), &m)
	if l := m.Label(); err != nil || !l.Partition || l.UsualCount != 300 {
		t.Errorf("%+v, %v", l, err)
	}
}
