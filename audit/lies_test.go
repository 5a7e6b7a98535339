//go:build linux

package audit

import (
	"slices"
	"strings"
	"testing"
)

// checkTheJudge shows that the checks can fail, by judging the real replies against false histories.
func checkTheJudge(t *testing.T, truthful history) {
	editRuns := func(edit func(*run)) func(*history) {
		return func(h *history) {
			for _, r := range h.runs {
				edit(r)
			}
		}
	}
	for _, lie := range []struct {
		what   string
		tell   func(*history)
		checks []string
	}{
		{"the outlier was a twentieth faster", editRuns(func(r *run) {
			if first := r.records[0]; r.node == outlier {
				r.records = []*heldRecord{{first.since, first.record.with("uplink_mbps", first.record["uplink_mbps"].(float64)*1.05)}}
			}
		}), []string{"figures"}},
		{"no write was made", editRuns(func(r *run) { r.records = r.records[:1] }), []string{"figures", "record"}},
		{"there was no cut", func(h *history) { h.cuts = nil }, []string{"figures"}},
		{"the cut never healed", func(h *history) {
			h.cuts = []*cut{{spell: spell{h.cuts[0].began, never}, side: h.cuts[0].side}}
		}, []string{"figures"}},
		{"the revision came later", func(h *history) { h.revisions[1].fromEpoch += 2 }, []string{"revision"}},
		{"each reply came an epoch later", func(h *history) {
			for i := range h.exchanges {
				h.exchanges[i].from++
				h.exchanges[i].to++
			}
		}, []string{"expiry", "on-time", "age"}},
		{"each answer said whole", func(h *history) { h.replaceInReplies(`"partition"`, `"whole"`) }, []string{"label"}},
		{"each answer said partition", func(h *history) {
			// A new mesh's first answer may lack a late starter, which allows the label until the first restarts.
			h.exchanges = slices.DeleteFunc(h.exchanges, func(x exchange) bool {
				a, err := parseAnswer(x.body)
				return err == nil && a.Status == "ok" && a.Epoch.ID < h.epochID(1)
			})
			h.replaceInReplies(`"whole"`, `"partition"`)
		}, []string{"label"}},
		{"each side had one id", func(h *history) { h.replaceInReplies(`"side":`, `"side":"a","own":`) }, []string{"sides"}},
		{"no node ran before the restarts", editRuns(func(r *run) { r.began.from = max(r.began.from, 2.55) }), []string{"afresh"}},
		{"every other answer was a refusal", func(h *history) {
			refusal := h.exchanges[0]
			for i := 0; i < len(h.exchanges); i += 2 {
				if x := &h.exchanges[i]; strings.HasPrefix(x.path, statsPath) {
					x.status, x.body = refusal.status, refusal.body
				}
			}
		}, []string{"newest", "by-id", "form"}},
	} {
		h := truthful.clone()
		lie.tell(h)
		found := judge(h).findings
		for _, check := range lie.checks {
			if len(found[check]) == 0 {
				t.Errorf("if %s, the check %q should fail", lie.what, check)
			}
		}
	}
}

// clone copies what a lie may change. It leaves out the stalls, which would excuse some lies.
func (h *history) clone() *history {
	c, copies := *h, map[*run]*run{}
	c.runs, c.stalls, c.revisions, c.exchanges = nil, nil, slices.Clone(h.revisions), slices.Clone(h.exchanges)
	for _, r := range h.runs {
		copies[r] = new(*r)
		c.runs = append(c.runs, copies[r])
	}
	for i := range c.exchanges {
		c.exchanges[i].run = copies[c.exchanges[i].run]
	}
	return &c
}

func (h *history) replaceInReplies(old, replacement string) {
	replaced := map[string]string{}
	for i, x := range h.exchanges {
		if _, done := replaced[x.body]; !done {
			replaced[x.body] = strings.ReplaceAll(x.body, old, replacement)
		}
		h.exchanges[i].body = replaced[x.body]
	}
}
