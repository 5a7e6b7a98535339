package history

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidepool.example/tidepool"
)

func minutes(at time.Time) float64 { return at.Sub(start).Minutes() }

func brief(l tidepool.Loss) string {
	text := fmt.Sprintf("%s %.0f>%.0f: %.0f in %g-%g", l.Group, l.Before.Value, l.Count.Value, l.Fell.Low, minutes(l.After), minutes(l.Since))
	for _, fall := range l.Later {
		text += fmt.Sprintf(", %.0f in %g-%g", fall.Missing.Low, minutes(fall.After), minutes(fall.Since))
	}
	if l.Undated {
		text += ", undated"
	}
	if l.Partial {
		text += ", partial"
	}
	if !l.Until.IsZero() {
		text += fmt.Sprintf(", until %g", minutes(l.Until))
	}
	if !l.LastSeen.IsZero() {
		text += fmt.Sprintf(" or from %g", minutes(l.LastSeen))
	}
	if l.StillMissing != nil {
		text += fmt.Sprintf(" less %.0f", l.StillMissing.Low)
	}
	return text
}

// expect compares the losses, with times in minutes from the start.
func (f *feed) expect(want string) {
	f.t.Helper()
	var parts []string
	losses := f.Losses()
	for _, l := range slices.Concat(losses.Current, losses.Past) {
		parts = append(parts, brief(l))
	}
	if losses.Unplaced != nil {
		parts = append(parts, fmt.Sprintf("%.0f unplaced, late %v", losses.Unplaced.Low, losses.Late))
	}
	if len(losses.Empty) > 0 {
		parts = append(parts, fmt.Sprint("none in ", losses.Empty))
	}
	for _, c := range losses.CutOff {
		text := fmt.Sprintf("on a side of %.0f since %g", c.Fewest.Value, minutes(c.Since))
		if !c.Until.IsZero() {
			text += fmt.Sprintf(" until %g", minutes(c.Until))
		}
		parts = append(parts, text)
	}
	for _, l := range losses.OutOfReach {
		parts = append(parts, "from there "+brief(l))
	}
	if got := strings.Join(parts, "; "); got != want {
		f.t.Errorf("\ngot  %q\nwant %q", got, want)
	}
}

// threeRegions has run whole for ten minutes, with an answer every minute.
func threeRegions(t *testing.T) *feed { return played(t, whole) }

const whole = "10: 20 16 12"

func (f *feed) skip(length time.Duration) { f.now = f.now.Add(length) }

func played(t *testing.T, script string) *feed { return newFeed(t, 2*time.Minute, 3).play(script) }

// play takes steps such as "10: 20 16 12", which is ten minutes of those counts, and "fall 48", which begins a label with that usual count.
func (f *feed) play(script string) *feed {
	for step := range strings.SplitSeq(script, ", ") {
		words := strings.Fields(strings.Replace(step, ":", "", 1))
		n := make([]float64, len(words))
		for i, word := range words {
			n[i], _ = strconv.ParseFloat(word, 64)
		}
		switch words[0] {
		case "fall":
			f.fall(int64(n[1]))
		case "heal":
			f.heal()
		case "skip":
			f.skip(time.Duration(n[1]) * time.Minute)
		case "doubt":
			f.doubt = n[1]
		case "restart":
			f.restart(f.saved())
		default:
			f.run(time.Duration(n[0])*time.Minute, n[1:]...)
		}
	}
	return f
}

func TestLosses(t *testing.T) {
	const (
		fallen   = whole + ", fall 48, "
		latecome = "fall 48, skip 10, "
		r2       = "r2 12>0: 12 in 10-11"
		half     = "r2 12>6: 6 in 10-11"
	)
	for name, c := range map[string]struct{ script, want string }{
		"across refusals":         {fallen + "skip 3, 1: 20 15 5, 10: 20 15 0", "r2 12>0: 7 in 10-14, 5 in 14-15; r1 16>15: 1 in 10-14"},
		"some are back":           {fallen + "1: 20 15 5, 9: 20 15 0, 10: 20 16 6", half + "; r1 16>15: 1 in 10-11, until 21"},
		"accepted":                {fallen + "10: 20 16 0, 10: 20 16 6, heal, 10: 20 16 6", r2 + ", until 31 less 6"},
		"accepted at once":        {fallen + "1: 20 16 0, heal, 10: 20 16 0", r2 + ", until 12 less 12"},
		"begun before the label":  {whole + ", 1: 18 16 12, fall 48, 5: 18 16 6", "r2 12>6: 6 in 11-12; r0 20>18: 2 in 10-11"},
		"each fall has its time":  {fallen + "10: 20 16 6, 10: 19 16 6, 10: 19 16 4", "r2 12>4: 6 in 10-11, 2 in 30-31; r0 20>19: 1 in 20-21"},
		"and keeps it":            {fallen + "10: 20 16 11, 2: 20 16 0, heal, 1: 20 16 12", "r2 12>0: 1 in 10-11, 11 in 20-21, until 23"},
		"reboots in an outage":    {fallen + strings.Repeat("5: 20 16 6, 2: 19 16 6, 2: 20 16 5, ", 12) + "1: 20 16 6", half},
		"unlabeled for a day":     {"doubt 0.002, 10: 3995000 5000 0, 1440: 3996000 0 0", "r1 5000>0: 4990 in 10-11"},
		"and no longer":           {"doubt 0.002, 10: 3995000 5000 0, 1500: 3996000 0 0", "r1 5000>0: 4990 in 10-11, until 1452 less 4990"},
		"churn":                   {"2: 100 16 12, 2: 96 16 12, 2: 92 16 12, 2: 88 16 10", ""},
		"doubt":                   {"10: 250 258 0, fall 508, doubt 0.04, 10: 243 258 0", ""},
		"doubt ends nothing":      {fallen + "5: 19 16 6, doubt 0.04, 5: 19 16 6, doubt 0, 1: 19 16 6", half + "; r0 20>19: 1 in 10-11"},
		"a heal beside an outage": {fallen + "10: 20 16 6, 10: 20 10 12", "r1 16>10: 6 in 20-21; " + half + ", until 21"},
		"small falls that end in turn": {
			fallen + "1: 18 16 12, 9: 18 14 10, 10: 20 14 10, 2: 19 14 10, 8: 20 14 10, 10: 20 16 10, heal, 1: 20 16 12",
			"r2 12>10: 2 in 11-12, until 51; r1 16>14: 2 in 11-12, until 41; r0 20>18: 2 in 10-11, until 21",
		},
		"a latecomer":             {latecome + "10: 20 16 0", "12 unplaced, late true; none in [r2]"},
		"a latecomer sees a fall": {latecome + "10: 20 16 1, 10: 20 16 0", "r2 1>0: 1 in 20-21, partial; 11 unplaced, late true"},
		"and a heal":              {latecome + "10: 20 16 1, 10: 20 16 0, heal, 10: 20 16 12, fall 48, 1: 20 16 0", "r2 12>0: 12 in 40-41"},
		"alone":                   {fallen + "10: 20 16 6, 3: 1 0 0", "on a side of 1 since 21"},
		"alone and back":          {fallen + "10: 20 16 6, 3: 1 0 0, 10: 20 10 6", "r1 16>10: 6 in 20-24; " + half + "; on a side of 1 since 21 until 24"},
		"an unseen return":        {fallen + "5: 20 16 0, 30: 1 0 0, heal, 1: 20 16 12", r2 + ", until 46 or from 15; on a side of 1 since 16 until 46"},
		"a minority":              {fallen + "10: 20 0 0", "r1 16>0: 16 in 10-11; " + r2 + "; on a side of 20 since 11"},
		"a minority is back": {
			fallen + "10: 20 0 0, heal, 1: 20 16 12, restart, 1: 20 16 12",
			"on a side of 20 since 11 until 21; from there r1 16>0: 16 in 10-11, until 21; from there " + r2 + ", until 21",
		},
		"a side that climbs back over half keeps its times": {
			fallen + "5: 20 5 6, 10: 8 5 0, 5: 20 5 0",
			"r2 12>0: 6 in 10-11, 6 in 15-16; r1 16>5: 11 in 10-11; on a side of 13 since 16 until 26; from there r0 20>8: 12 in 15-16, until 26",
		},
		"but not one that joins a larger": {
			fallen + "10: 3 0 0, 5: 20 16 0",
			"r2 12>0: 12 in 10-21, undated; on a side of 3 since 11 until 21; from there r0 20>3: 17 in 10-11, until 21; from there r1 16>0: 16 in 10-11, until 21",
		},
		"80: churn has its own time":                   {"10: 50 55 0, fall 105, 10: 50 20 0, 10: 48 20 0", "r1 55>20: 35 in 10-11; r0 50>48: 2 in 20-21"},
		"257: missed falls span the gap":               {whole + ", skip 60, fall 48, 1: 20 14 0", "r2 12>0: 12 in 10-71, undated; r1 16>14: 2 in 10-71, undated"},
		"355: a latecomer's outage and heal":           {latecome + "10: 20 16 0, 10: 20 4 12", "r1 16>4: 12 in 20-21, partial"},
		"355: moves are falls like any other":          {fallen + "10: 20 16 9, 10: 17 16 12", "r0 20>17: 3 in 20-21; r2 12>9: 3 in 10-11, until 21"},
		"371: a later label shows no return":           {fallen + "10: 20 16 0, skip 30, fall 48, 10: 32 12 0", r2 + ", undated; r1 16>12: 4 in 20-51, undated"},
		"774: an outage ends during a restart":         {fallen + "10: 20 16 0, restart, skip 3, heal, 1: 20 16 12", r2 + ", until 24"},
		"810: a leave just before an outage":           {whole + ", 2: 19 16 12, fall 47, 5: 19 16 0", "r2 12>0: 12 in 12-13"},
		"811: a restart in an outage":                  {fallen + "10: 20 16 0, restart, skip 7, 1: 20 16 0", r2},
		"772: also if it is listed only after the gap": {whole + ", 1: 18 16 12, skip 30, fall 48, 1: 18 16 12", "r0 20>18: 2 in 10-11, undated"},
		"772: it may have been back in a longer gap":   {fallen + "10: 20 16 0, skip 8, 1: 20 16 0", r2 + ", undated"},
	} {
		t.Run(name, func(t *testing.T) { played(t, c.script).expect(c.want) })
	}
}

func TestARevisionThatDropsARegionEndsItsLossWithNoReturn(t *testing.T) {
	f := played(t, whole+", fall 48, 10: 20 16 0")
	f.ask(2)
	f.play("1: 20 16")
	if past := f.Losses().Past; len(past) != 1 || minutes(past[0].Until) != 21 || past[0].StillMissing == nil {
		t.Errorf("the past losses are %+v", past)
	}
}

func TestAnEarlierProgramsLossesStayListedAfterLaterOnes(t *testing.T) {
	f := newFeed(t, 2*time.Minute, 3)
	f.restart(Saved{At: start, Past: []tidepool.Loss{{Group: "r0", Until: start}}})
	f.play(whole + ", 1: 20 16 0, 1: 20 16 12, restart")
	if past := f.Losses().Past; len(past) != 2 || past[0].Group != "r2" || past[1].Group != "r0" {
		t.Errorf("the past losses are %+v", past)
	}
}
