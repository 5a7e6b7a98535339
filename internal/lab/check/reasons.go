package check

import (
	"math"
	"slices"
	"sort"
	"time"
)

// The two reasons for the label. Between each pair of thresholds either label is right.
const (
	// A fall, from one answer to another at most an epoch later, or to the next however late.
	fallShare, allowedFallShare = 0.02, 0.01
	fallNodes                   = 3
	// It is over when the count is back within backShare or backNodes, and on a side of half or more after fallLasts.
	backShare, backNodes = 0.01, 2
	fallLasts            = 24 * time.Hour
	// A shortfall from the recent most, of which keptPerHour is left after an hour.
	shortShare, allowedShortShare = 0.05, 0.025
	keptPerHour                   = 0.9
)

// below reports whether a count is at least a share below another.
func below(count, other, share float64) bool {
	return count < other && other-count >= share*other*(1-1e-12)
}

func isFall(from, to float64) bool { return from-to >= fallNodes && below(to, from, fallShare) }

func mayBeFall(from, to float64) bool {
	return from-to >= fallNodes && below(to, from, allowedFallShare)
}

func isBack(usual, count float64) bool { return usual-count <= max(backNodes, backShare*usual) }

// showing is what one answer showed of its side's size.
type showing struct {
	end     time.Duration
	count   interval
	joining float64
	// hearsay marks the routers that a side had heard of by the pass of its first answer, an epoch after end.
	hearsay bool
	// stayed holds, in a dip, the routers that the first answer after it surely had.
	stayed *nodeSet
}

// most is the range of what it adds to the recent most of a later answer. Its age is known to within an epoch.
func (s showing) most(v *view) interval {
	f := v.fadingSince(s.end)
	return interval{math.Ceil(float64((s.count.low+s.joining)*f.kept.low) - f.left), math.Ceil((s.count.high + s.joining) * f.kept.high)}
}

// fading is what has become of the size of an earlier answer: the share that is kept, and the routers that may be taken off.
type fading struct {
	kept interval
	left float64
}

func (v *view) fadingSince(end time.Duration) fading {
	return v.fadings.of(end, func() fading {
		kept := func(age time.Duration) float64 { return math.Pow(keptPerHour, age.Hours()) }
		return fading{interval{kept(v.To - end + v.Epoch), kept(v.To - end - v.Epoch)}, float64(v.leftSince(end))}
	})
}

// showings holds a side's answers, oldest first, without those that can no longer matter.
type showings []showing

// firstEnd is that of the oldest, or never.
func (all showings) firstEnd() time.Duration {
	if len(all) == 0 {
		return always.To
	}
	return all[0].end
}

// insert puts a showing after the others of its end, unless one of those makes it needless.
func (all *showings) insert(s showing, covers func(showing) bool) {
	list := *all
	i := sort.Search(len(list), func(i int) bool { return list[i].end >= s.end })
	for ; i < len(list) && list[i].end == s.end; i++ {
		if covers(list[i]) {
			return
		}
	}
	*all = slices.Insert(list, i, s)
}

// split parts those that are at least an epoch older than an end from the rest.
func (all showings) split(h *History, end time.Duration) (old, young showings) {
	first := slices.IndexFunc(all, func(s showing) bool { return s.end > end-h.Epoch })
	if first < 0 {
		return all, nil
	}
	return all[:first], all[first:]
}

func (all showings) with(h *History, now showing) showings {
	old, young := all.split(h, now.end)
	next := make(showings, 0, len(all)+1)
	for _, s := range old {
		if !old[len(old)-1].outweighs(s) {
			next = append(next, s)
		}
	}
	return append(append(next, young...), now)
}

// outweighs reports whether a showing is later than another, and no smaller.
func (s showing) outweighs(other showing) bool {
	return other.end < s.end && other.count.low+other.joining <= s.count.low+s.joining && other.count.high+other.joining <= s.count.high+s.joining
}

// duty is what surely binds a side to say partition, by the strictest reading that every interval allows.
type duty struct {
	past  showings
	falls []fall
	// short is the recent most while there is a shortfall, which the answer for shortSince first showed.
	short      float64
	shortSince time.Duration
	// thinned is the least recent most that is a shortfall, where there is one only if some leaves are not taken off.
	thinned float64
}

type fall struct {
	// before is the end of the answer that it is measured from, and seen that of the first to show it.
	before, seen time.Duration
	// The side must come back to half of usual, and near to what it counted.
	usual, counted float64
	underHalf      bool
	// Routers that got their disks after newFrom do not make up the half while the lost are away.
	newFrom time.Duration
	// stayed holds the routers that the first answer to show it surely had.
	stayed *nodeSet
}

func (f fall) equals(other fall) bool {
	stayed := other.stayed
	other.stayed = f.stayed
	return f == other && f.stayed.equals(stayed)
}

// lacksHalf reports whether new routers are needed for a count to be half, and do more than take the places of some that stayed.
func (f fall) lacksHalf(v *view, count float64) bool {
	own := count - v.bornAfter(f.newFrom).low
	return 2*own < f.usual && own+v.goneSince(f.before, f.stayed) < f.usual
}

func (d duty) binds() bool { return len(d.falls) > 0 || d.short > 0 }

// after adds an answer of a view. fast says whether a loss since an answer of over an epoch ago was surely a fall.
func (d duty) after(v *view, now showing, fast func(last showing) bool) duty {
	d = d.forgiven(v)
	next, count := duty{past: d.past.with(v.History, now)}, now.count.high
	for _, f := range d.falls {
		f.underHalf = 2*count < f.usual || f.underHalf && f.lacksHalf(v, count)
		if f.underHalf || !isBack(f.counted, count) && now.end+v.Epoch-f.before < fallLasts {
			next.falls = append(next.falls, f)
		}
	}
	if from, fell := d.fallTo(v, now, fast); fell {
		// Those that the earlier answer may have had as joiners need not be new.
		next.add(fall{from.end, now.end, from.count.low, from.count.low, 2*count < from.count.low, from.end + v.Epoch/2, v.surelyIn()})
	}
	var from showing
	most := 0.0
	old, _ := d.past.split(v.History, now.end)
	for _, s := range old {
		m := s.most(v).low
		if m >= most {
			from, most = s, m
		}
		if !below(count, m, shortShare) && below(count, m+v.fadingSince(s.end).left, shortShare) {
			next.thinned = math.Ceil(now.count.low / (1 - allowedShortShare))
		}
	}
	if 2*count < most && !slices.ContainsFunc(next.falls, func(f fall) bool { return f.underHalf && f.usual >= most }) {
		newFrom := from.end + v.Epoch/2
		if last := d.past[len(d.past)-1]; 2*last.count.low >= most { // nor those that came while the side still held half
			newFrom = max(newFrom, last.end-v.Epoch/2)
		}
		next.add(fall{from.end, now.end, most, min(most, from.count.low), true, newFrom, v.surelyIn()})
	}
	if below(count, most, shortShare) {
		if next.short, next.shortSince = most, now.end; d.short > 0 {
			next.shortSince = d.shortSince
		}
	}
	return next
}

func (d *duty) add(f fall) {
	if !slices.ContainsFunc(d.falls, func(other fall) bool { return other.before == f.before && other.usual >= f.usual }) {
		d.falls = append(d.falls, f)
	}
}

// fallTo finds the lowest count of the last epoch from which an answer's is a fall. After refusals it takes the last answer.
func (d duty) fallTo(v *view, now showing, fast func(last showing) bool) (from showing, fell bool) {
	for i, s := range d.past {
		if !isFall(s.count.low, now.count.high) || fell && s.count.low > from.count.low {
			continue
		}
		if s.end >= now.end-v.Epoch || i == len(d.past)-1 && fast(s) {
			from, fell = s, true
		}
	}
	return from, fell
}

// usual is the least that a bound side may compare itself with, and seen when it must have known itself short. Either reason will do.
func (d duty) usual() (usual float64, seen time.Duration) {
	switch {
	case len(d.falls) == 0:
		return d.short, d.shortSince
	case d.short == 0:
		return d.falls[0].usual, d.falls[0].seen
	default:
		return min(d.short, d.falls[0].usual), max(d.shortSince, d.falls[0].seen)
	}
}

// leeway is what may let a side say partition, by the loosest reading that some interval allows.
type leeway struct {
	past showings
	// dips holds the answers from which there may be a fall that is not over.
	dips showings
	// label is nil if the side must say whole.
	label *labelLeeway
}

type labelLeeway struct {
	// The side fell short no sooner than since, of no less than usual, and must say whole after until.
	since, until time.Duration
	usual        float64
	// most is the highest that its recent most can have been under the label.
	most float64
}

// allow widens the label, which no other leeway may share.
func (l *leeway) allow(more labelLeeway) {
	if was := l.label; was != nil {
		*was = labelLeeway{min(was.since, more.since), max(was.until, more.until), min(was.usual, more.usual), max(was.most, more.most)}
		return
	}
	l.label = new(more)
}

// after adds a count of a view.
func (l leeway) after(v *view, now showing) leeway {
	next, count := leeway{past: l.past.with(v.History, now), dips: slices.Clone(l.dips)}, now.count.low
	if l.label != nil {
		next.label = &labelLeeway{l.label.since, min(l.label.until, now.end+2*v.Epoch), l.label.usual, l.label.most}
	}
	allow := func(from showing, usual float64, until time.Duration) {
		next.allow(labelLeeway{since: from.end - v.Epoch, until: until, usual: usual})
	}
	old, _ := l.past.split(v.History, now.end)
	recentMost := 0.0
	for _, s := range old {
		most := s.most(v)
		recentMost = max(recentMost, most.high)
		if below(count, most.high, allowedShortShare) {
			allow(old[len(old)-1], most.low, always.To) // an older shortfall is in the label that is carried on
		}
		if 2*count < most.high {
			next.addDip(showing{end: s.end, count: most, hearsay: s.hearsay, stayed: v.surelyIn()})
		}
	}
	for _, s := range l.past {
		near := s.end >= now.end-v.Epoch || s.end == l.past[len(l.past)-1].end
		if near && mayBeFall(s.count.high, count) {
			s.stayed = v.surelyIn()
			next.addDip(s)
			allow(s, s.count.low, now.end+2*v.Epoch)
		}
	}
	next.dips = slices.DeleteFunc(next.dips, func(from showing) bool {
		known := from.end - v.Epoch - v.blur
		if from.hearsay {
			known = from.end + 3*v.Epoch/2
		}
		own := count - v.bornAfter(known).high
		return 2*own >= from.count.high && (isBack(from.count.high, own) || now.end-from.end > fallLasts+v.Epoch ||
			isBack(from.count.high, count) && isBack(from.count.high, own+v.goneSince(known, from.stayed)))
	})
	for _, from := range next.dips {
		allow(from, from.count.low, always.To)
	}
	if next.label != nil {
		next.label.most = max(next.label.most, recentMost)
	}
	return next
}

func (v *view) surelyIn() *nodeSet {
	v.truth()
	return v.expected.in
}

// goneSince counts those of some routers that ran at a moment, and have stopped before the view's epoch ended.
// New routers that take their places do not stand in for any that were lost in a fall.
func (v *view) goneSince(moment time.Duration, routers *nodeSet) float64 {
	return v.gone.of(goneKey{moment, routers}, func() (gone float64) {
		for _, node := range v.stopped {
			if routers.has(int(node)) && v.nodes[node].ranIn(instant(moment)) {
				gone++
			}
		}
		return gone
	})
}

type goneKey struct {
	moment  time.Duration
	routers *nodeSet
}

func (l *leeway) addDip(from showing) {
	l.dips.insert(from, func(d showing) bool { return d.count.high >= from.count.high })
}

// merge adds what another side may know.
func (l *leeway) merge(other leeway) {
	for _, s := range other.past {
		l.past.insert(s, func(known showing) bool { return known == s })
	}
	for _, d := range other.dips {
		l.addDip(d)
	}
	if other.label != nil {
		l.allow(*other.label)
	}
}
