package scope

import (
	"testing"
	"time"
)

const (
	length    = time.Minute
	hour, day = 120, 24 * 120 // in ids
	first     = 60_000_000
)

// step is one census, or the same one several times, and the usual count that the last answer must be short of.
type step struct {
	Census
	refused, times int64
	short, leaves  uint32
	forgives       bool
}

func whole(count uint32) step         { return step{Census: Census{Count: count}} }
func short(count, usual uint32) step  { return step{Census: Census{Count: count}, short: usual} }
func (s step) repeat(ids int64) step  { s.times = ids; return s }
func (s step) after(ids int64) step   { s.refused = ids; return s }
func (s step) joining(n uint32) step  { s.Joining = n; return s }
func (s step) newcomer(n uint32) step { s.Newcomers = n; return s }
func (s step) left(n uint32) step     { s.leaves = n; return s }
func (s step) atLeast(n uint32) step  { s.Unproved = s.Count - n; return s }
func (s step) forgiven() step         { s.forgives = true; return s }

func (s step) from(m Memory) Memory {
	s.Epoch = max(m.Epoch, first) + s.refused
	if s.Moves = append(leaves(s.leaves, s.Epoch+1), s.Moves...); s.forgives {
		s.Word = Word{Date: m.Date(), Count: m.Count, Since: m.Since, Newcomers: m.Newcomers}
	}
	for range max(s.times, 1) {
		s.Epoch++
		m = Next(m, s.Census, length)
	}
	return m
}

// leaves are those of routers that have been in every answer.
func leaves(routers uint32, until int64) (moves []Move) {
	for i := range routers {
		moves = append(moves, Move{Tag: TagOf(uint64(until)*MostMoves + uint64(i)), From: 1, Until: until})
	}
	return moves
}

func play(m Memory, steps ...step) Memory {
	for _, s := range steps {
		m = s.from(m)
	}
	return m
}

func settled(count uint32) Memory { return whole(count).repeat(4).from(Memory{}) }

func TestLabels(t *testing.T) {
	for name, c := range map[string]struct {
		was   Memory
		steps []step
	}{
		"four cut in two":          {settled(4), []step{short(2, 4), short(2, 4).repeat(2 * hour), whole(4)}},
		"three of five":            {settled(5), []step{short(3, 5).repeat(hour), whole(3).repeat(4 * hour)}},
		"ten cut one at a time":    {settled(10), []step{short(9, 10).repeat(6), short(8, 10).repeat(6), short(7, 10).repeat(6), short(6, 10).repeat(6), short(5, 10)}},
		"one of twenty":            {settled(20), []step{short(19, 20), short(19, 20).repeat(hour / 3), whole(19).repeat(hour / 3)}},
		"one of twenty-five":       {settled(25), []step{whole(24)}},
		"cut amid joiners":         {settled(10), []step{whole(10).joining(10), whole(10).joining(10), short(10, 20), whole(20)}},
		"growth":                   {settled(10), []step{whole(10).joining(90), whole(10).joining(90), whole(100), whole(100)}},
		"an estimate too high":     {settled(290), []step{whole(298).atLeast(287), whole(290), whole(290)}},
		"one far too high":         {settled(20), []step{whole(21).atLeast(20), whole(20), whole(20)}},
		"one too low":              {settled(290), []step{short(283, 290).atLeast(276), whole(290)}},
		"one that ends no fall":    {settled(1000), []step{short(975, 1000).repeat(3), short(991, 1000).atLeast(965), short(975, 1000)}},
		"nor a minority":           {settled(1000), []step{short(495, 1000).repeat(2 * day), short(505, 1000).atLeast(490), short(495, 1000)}},
		"a fall lasts a day":       {settled(1000), []step{short(980, 1000), short(980, 1000).repeat(day), whole(980).repeat(2)}},
		"a fall over two ids":      {settled(1000), []step{whole(990), short(980, 1000)}},
		"a loss of 1% an epoch":    {settled(1000), []step{whole(995), whole(990), whole(985), whole(980), whole(970).after(1), whole(965), whole(960), whole(955), short(950, 992)}},
		"back to within 1%":        {settled(1000), []step{short(900, 1000), short(989, 1000), whole(990)}},
		"back to within two":       {settled(100), []step{short(97, 100), short(97, 100), whole(98)}},
		"a refusal hides no fall":  {settled(1000), []step{short(980, 1000).after(5)}},
		"each fall has its day":    {settled(1000), []step{short(900, 1000).repeat(day / 2), short(800, 1000).repeat(day / 2), short(800, 900).repeat(day / 4), whole(895)}},
		"a dip renews no day":      {settled(1000), []step{short(900, 1000).repeat(day / 2), short(800, 1000), short(900, 1000), whole(900).repeat(day/2 + 2)}},
		"under half has no limit":  {settled(3), []step{short(1, 3).repeat(3 * day), whole(2)}},
		"half has one":             {settled(10), []step{short(5, 10).repeat(day), whole(5).repeat(3)}},
		"slowly to under half":     {settled(5), []step{short(4, 5).repeat(6), short(3, 5).repeat(6), short(2, 5).repeat(2 * day)}},
		"newcomers on a majority":  {settled(100), []step{short(60, 100), whole(100).newcomer(40)}},
		"newcomers on a minority":  {settled(100), []step{short(40, 100), short(900, 100).newcomer(860).repeat(2 * day), whole(960).newcomer(860)}},
		"replaced amid refusals":   {settled(7), []step{short(7, 7).after(6).newcomer(4), short(7, 7).newcomer(4).repeat(2 * day), whole(8).newcomer(4)}},
		"half of them replaced":    {settled(8), []step{whole(8).after(6).newcomer(4)}},
		"too soon to be replaced":  {settled(7), []step{whole(7).after(1).newcomer(4)}},
		"replaced after a fall":    {settled(8), []step{short(5, 8), short(8, 8).after(3).newcomer(5), short(8, 8).newcomer(5).repeat(2 * day)}},
		"replaced in plain sight":  {settled(100), []step{short(80, 100), short(80, 100).newcomer(60).repeat(hour), whole(100).after(3).newcomer(80)}},
		"a minority's second fall": {settled(10), []step{short(4, 10), short(30, 10).newcomer(26).repeat(3), short(12, 30).newcomer(8), short(30, 30).newcomer(26), whole(36).newcomer(26)}},
		"the operator's word":      {settled(100), []step{short(10, 100), whole(10).forgiven(), whole(10).repeat(3), short(9, 10)}},
		"a polite leave":           {settled(4), []step{whole(3).left(1), whole(3).repeat(3), short(2, 3)}},
		"a leave and a crash":      {settled(10), []step{short(8, 9).left(1)}},
		"three leaves are a fall":  {settled(10), []step{short(7, 10).left(3)}},
		"a disk from last month":   {settled(4), []step{short(2, 4).after(30 * day), short(2, 4)}},
		"heard of":                 {Heard(Exactly(100), first+1), []step{short(30, 100).newcomer(30).repeat(2 * day), short(50, 100).newcomer(50), whole(51).newcomer(51)}},
		"heard of, and joining":    {Heard(Exactly(100), first+1), []step{whole(5).joining(95)}},
		"heard of none":            {Heard(Exactly(0), first+1), []step{whole(1)}},
		"a fall on a guessed side": {Heard(Exactly(100), first+1), []step{short(50, 100), short(20, 100), whole(100).newcomer(100)}},
	} {
		m := c.was
		for i, s := range c.steps {
			m = s.from(m)
			if l := m.Label(); l.Partition != (s.short != 0) || l.Partition && l.UsualCount != s.short || !l.Partition && (l.UsualCount != s.Count || l.Since != 0) {
				t.Errorf("%s, step %d: %+v, want short of %d", name, i, l, s.short)
			}
		}
	}
}

func TestSinceIsTheFirstEpochThatMayHaveBeenShort(t *testing.T) {
	was := settled(100)
	for refused, want := range map[int64]int64{0: 1, 2: 1, day: day + 1 - mostRefused} {
		if got := play(was, whole(90).after(refused), whole(50).repeat(hour)).Since - was.Epoch; got != want {
			t.Errorf("after %d refusals it is %d ids on, want %d", refused, got, want)
		}
	}
}

func TestNewcomersAreThoseBornSinceTheFall(t *testing.T) {
	was := settled(100)
	for name, c := range map[string]struct {
		steps []step
		// youngest is the birth of the youngest router that is no newcomer, in ids after was.
		youngest int64
	}{
		"a whole side has none":              {[]step{whole(100).repeat(9)}, 9},
		"a fall, and one to under half":      {[]step{whole(100), whole(60).repeat(hour), whole(30)}, 0},
		"a fall after refusals":              {[]step{whole(40).after(9)}, 0},
		"a fall that is over":                {[]step{whole(60), whole(100).newcomer(40).repeat(5), whole(40)}, 5},
		"joiners that the side has lost":     {[]step{whole(100).joining(200), whole(100).joining(200), whole(100)}, 1},
		"a minority that grows, and falls":   {[]step{whole(100), whole(40), whole(900).newcomer(860).repeat(9), whole(400).newcomer(360)}, 0},
		"a larger fall after a first":        {[]step{whole(100), whole(60).joining(50).repeat(9), whole(40)}, 0},
		"slowly to under half":               {[]step{whole(100), whole(99).repeat(9), whole(98).repeat(9), whole(49)}, 1},
		"the second fall outlasts the first": {[]step{whole(90).repeat(day / 2), whole(80).repeat(day/2 + 9)}, day / 2},
	} {
		m := play(was, c.steps...)
		if born := was.Epoch + c.youngest; m.Newcomer(Origin{Born: born}) || !m.Newcomer(Origin{Born: born + 1}) {
			t.Errorf("%s: the base is %d ids on, want %d", name, m.Base-was.Epoch, c.youngest)
		}
	}
}

func TestAWrongClockDoesNotMakeALabelLast(t *testing.T) {
	m := play(settled(100), whole(100).after(1000*day), whole(60))
	m = Next(m, Census{Epoch: first, Count: 60}, length)
	if !m.Label().Partition || m.Label().Since > first {
		t.Errorf("with the clock set right: %+v", m)
	}
	if m = whole(60).repeat(day + 1).from(m); m.Label().Partition {
		t.Errorf("a day later: %+v", m)
	}
}

func TestASideThatHoldsHalfHasRoomForEveryFall(t *testing.T) {
	m := settled(4_000_000)
	for shown := 0; !m.Minority(); shown++ {
		if m = whole(Routers(float64(m.Count) * 0.9912)).from(m); !m.Minority() && len(m.Falls.list()) != shown {
			t.Fatalf("it keeps %d of %d falls", len(m.Falls.list()), shown)
		}
	}
}

func TestRoutersThatMissedTheAnswerWhichHadThemAreNotTakenForReplacements(t *testing.T) {
	was, missed := whole(3).joining(4).repeat(2).from(settled(3)), whole(7).after(4).newcomer(4)
	was = whole(7).from(was)
	for tag := range uint32(4) {
		missed.Moves = append(missed.Moves, Move{Tag: tag + 1, From: was.Epoch - 2, Starts: true, Unsure: true})
	}
	if err := labeled(missed.from(was), false); err != nil {
		t.Error(err)
	}
}

func TestAWordByTheSilentCoversNoneThatTheNextAnswerFinds(t *testing.T) {
	was, found := settled(15), whole(10).joining(5).after(5)
	found.Word = Word{Date: was.Date() + 1, Count: 13, Knew: 15}
	if l := found.from(was).Label(); l.UsualCount != 15 {
		t.Errorf("all 15 are there, and the side says %+v", l)
	}
}
