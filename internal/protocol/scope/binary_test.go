package scope

import (
	"encoding/json"
	"testing"
)

func parse(b []byte) (m Memory, rest []byte, err error) {
	if rest, err = Parse(b, &m); err != nil {
		return Memory{}, nil, err
	}
	return m, rest, nil
}

func TestAMemoryIsReadAsWritten(t *testing.T) {
	for seed := range uint64(100) {
		for _, m := range lineage(seed) {
			b := m.bytes()
			if got, rest, err := parse(append(b, "rest"...)); got != m || string(rest) != "rest" || err != nil {
				t.Fatalf("%+v was read as %+v, %q, %v", m, got, rest, err)
			}
			for size := range b {
				if _, _, err := parse(b[:size]); err == nil {
					t.Fatalf("%+v is accepted with %d of its %d bytes", m, size, len(b))
				}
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
		m, _, _ := parse(b)
		for _, m := range []Memory{m, Next(m, Census{Epoch: first, Count: 10}, length)} {
			if got, _, err := parse(m.bytes()); got != m || err != nil {
				t.Errorf("%+v was passed on as %+v, %v", m, got, err)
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
