package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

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
		if losses.Unplaced != nil || slices.ContainsFunc(losses.Current, func(l tidepool.Loss) bool { return len(l.Later) > 0 || !l.Since.Equal(scope.Since) }) {
			since = "short since"
		}
		lines = slices.Insert(lines, 0, fmt.Sprintf("%s of the usual %d routers, %s %s",
			formatRouters(usual-answer.Count.High, usual-answer.Count.Low), scope.UsualCount, since, formatTime(scope.Since)))
		var placed float64
		for _, loss := range losses.Current {
			placed += loss.Missing.Low
		}
		if placed > usual-answer.Count.Low {
			lines = append(lines, "routers have joined elsewhere, which makes up part of the number")
		}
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
			line += ": it was not there when they went missing"
		}
		lines = append(lines, line)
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

func describeLoss(l tidepool.Loss) string {
	text, before := l.Group+": "+formatMissing(l.Missing), formatRouters(l.Before.Low, l.Before.High)
	switch {
	case l.Undated:
		text += fmt.Sprintf(" fewer than the %s at %s", before, formatTime(l.BeforeAt))
	case l.Partial:
		text += " more"
	default:
		text += " of " + before
	}
	switch {
	case l.Undated && l.Until.IsZero():
		text += "; this router does not know since when"
	case l.Undated:
		text += ", until " + describeEnd(l)
	case l.Until.IsZero():
		text += ", since " + formatTime(l.Since)
	default:
		text += fmt.Sprintf(" at worst, from %s until %s", formatTime(l.Since), describeEnd(l))
	}
	for _, fall := range l.Later {
		when := "a time unknown"
		if !fall.Since.IsZero() {
			when = formatTime(fall.Since)
		}
		text += fmt.Sprintf("; %s of them since %s", formatMissing(fall.Missing), when)
	}
	return text
}

func describeEnd(l tidepool.Loss) string {
	switch {
	case l.StillMissing != nil:
		return fmt.Sprintf("%s, when %s had not come back", formatTime(l.Until), formatMissing(*l.StillMissing))
	case !l.LastSeen.IsZero():
		return fmt.Sprintf("some time between %s and %s", formatTime(l.LastSeen), formatTime(l.Until))
	}
	return formatTime(l.Until)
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
