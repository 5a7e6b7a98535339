package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool"
)

// printMissing says how many routers an answer lacks, from where and since when.
func printMissing(t io.Writer, answer *tidepool.Answer, losses tidepool.Losses) {
	if answer.Scope.Alone {
		if len(losses.CutOff) > 0 && losses.CutOff[0].Until.IsZero() {
			fmt.Fprintf(t, "Cut off\t%s\n", describeCut(losses.CutOff[0]))
		}
		return
	}
	lines := describeCurrent(losses)
	if scope, usual := answer.Scope, float64(answer.Scope.UsualCount); scope.Kind == tidepool.ScopePartition && usual > answer.Count.Low {
		since := "since"
		if losses.Unplaced != nil || slices.ContainsFunc(losses.Current, func(l tidepool.Loss) bool { return len(l.Later) > 0 || !fellAt(l, scope.Since) }) {
			since = "short since"
		}
		lines = slices.Insert(lines, 0, fmt.Sprintf("%s of the usual %d routers, %s %s",
			formatRouters(usual-answer.Count.High, usual-answer.Count.Low), scope.UsualCount, since, formatTime(scope.Since)))
	}
	label := "Missing"
	for _, line := range lines {
		fmt.Fprintf(t, "%s\t%s\n", label, line)
		label = ""
	}
}

// describeCurrent lists the regions that lack routers, and owns up to what the node does not know.
func describeCurrent(losses tidepool.Losses) (lines []string) {
	for _, loss := range losses.Current {
		lines = append(lines, describeLoss(loss))
	}
	if losses.Unplaced != nil {
		line := fmt.Sprintf("this router does not know the %s of %s", losses.By, formatMissing(*losses.Unplaced))
		if losses.Late {
			line += ": it has no figures from before they went missing"
		}
		lines = append(lines, line)
	}
	if losses.CatchingUp {
		lines = append(lines, "this router has missed answers and is still asking its peers, so those times may change")
	}
	if len(losses.Empty) > 0 {
		lines = append(lines, "it reaches no router in "+strings.Join(losses.Empty, ", "))
	}
	return lines
}

func formatMissing(s tidepool.Span) string {
	if !s.Served {
		return "an uncertain number"
	}
	return formatRouters(s.Low, s.High)
}

// describeLoss names no cause, since counts show none.
func describeLoss(l tidepool.Loss) string {
	text := fmt.Sprintf("%s: down %s, from %s", l.Group, formatMissing(l.Missing), formatRouters(l.Before.Low, l.Before.High))
	if l.Count != nil {
		text += " to " + formatRouters(l.Count.Low, l.Count.High)
	}
	when := func(f tidepool.Fall) string {
		if f.Since.IsZero() {
			return "later"
		}
		return formatBetween(cmp.Or(f.After, l.BeforeAt), f.Since)
	}
	first := tidepool.Fall{Missing: *cmp.Or(l.Fell, &tidepool.Span{}), After: l.After, Since: l.Since}
	if len(l.Later) == 0 && (l.Fell == nil || l.Fell.High >= l.Missing.Low) {
		return text + ", " + when(first) + describeEnd(l)
	}
	var falls []string
	for _, f := range append([]tidepool.Fall{first}, l.Later...) {
		falls = append(falls, formatMissing(f.Missing)+" "+when(f))
	}
	return text + " (" + strings.Join(falls, ", ") + ")" + describeEnd(l)
}

// formatBetween gives the date once, if it is the same.
func formatBetween(from, to time.Time) string {
	first := from.UTC().Format(time.DateTime)
	return "between " + first + " and " + strings.TrimPrefix(formatTime(to), first[:len(time.DateOnly)+1])
}

func describeEnd(l tidepool.Loss) string {
	switch {
	case l.Until.IsZero():
		return ""
	case l.StillMissing != nil:
		return fmt.Sprintf("; still down %s at %s", formatMissing(*l.StillMissing), formatTime(l.Until))
	case !l.LastSeen.IsZero():
		return "; back " + formatBetween(l.LastSeen, l.Until)
	}
	return "; back by " + formatTime(l.Until)
}

// describeCut tells of a time when this router was on a smaller side.
func describeCut(c tidepool.Cut) string {
	text, since := "from every other router", formatTime(c.Since)
	if !c.Alone {
		text = fmt.Sprintf("on a side of %s of the usual %d routers", formatRouters(c.Fewest.Low, c.Fewest.High), c.UsualCount)
	}
	if c.Undated {
		since += " or earlier"
	}
	if c.Until.IsZero() {
		return text + ", since " + since
	}
	text = fmt.Sprintf("%s, from %s until %s", text, since, formatTime(c.Until))
	if c.EndUnseen {
		text += " or later"
	}
	return text
}

// fellAt reports whether a loss began with the label, which may be dated by a refused epoch between the two answers.
func fellAt(l tidepool.Loss, labeled time.Time) bool {
	if l.Undated || l.After.IsZero() {
		return l.Since.Equal(labeled)
	}
	return !labeled.Before(l.After) && !labeled.After(l.Since)
}
