package label

import "slices"

const (
	// fallShare lies between the 2% that must be labeled and the 1% that must not.
	fallShare, fallRouters = 0.0175, 3
	// A fall is over once the count is back to within backShare or backRouters, or after fallHours on a side that holds half.
	backShare, backRouters, fallHours = 0.01, 2, 24
	// mostFalls is more than the slowest steady fall to half shows.
	mostFalls = 80
)

// fall is a drop of the count. The zero fall is none.
type fall struct {
	// Routers is the count that it was from, and Base the date from which the side had that. Younger routers are not among the lost.
	Routers uint32 `json:"routers" wire:"count"`
	Base    int64  `json:"base"    wire:"date"`
	// Seen is the date of the first answer to show it.
	Seen int64 `json:"seen" wire:"date"`
}

func (m *memory) highestFall() fall {
	if len(m.Falls) == 0 {
		return fall{}
	}
	return m.Falls[0]
}

// lostIn is the fall of which the side must hold half without new routers.
func (m *memory) lostIn() fall {
	if m.Minority.Routers != 0 {
		return m.Minority
	}
	return m.highestFall()
}

func (p *pass) isOver(f fall) bool {
	count := p.census.Sure
	back := float64(f.Routers)-float64(count) <= max(backRouters, backShare*float64(f.Routers))
	return !underHalf(count, f.Routers) && (back || p.hours(p.date-f.Seen) > fallHours)
}

// noteFalls drops the falls that are over, and adds those that the census shows.
func (p *pass) noteFalls(most size, mostRouters uint32) {
	p.Falls = slices.DeleteFunc(p.Falls, p.isOver)
	count := p.census.atMost()
	if underHalf(count, mostRouters) && p.highestFall().Routers < mostRouters {
		p.addFall(mostRouters, most.From)
	}
	var from size
	for _, k := range p.Sizes {
		if p.recent(k) && k.Count >= from.Count {
			from = k
		}
	}
	if float64(from.Count)-float64(count) >= max(fallRouters, fallShare*float64(from.Count)) {
		p.addFall(from.Count, from.From)
	}
}

// addFall drops the falls that a new one outlasts. A full list dates its last anew, which can only make the label last longer.
func (p *pass) addFall(routers uint32, base int64) {
	if slices.ContainsFunc(p.Falls, func(f fall) bool { return f.Routers == routers && f.Base >= base }) {
		return // every answer for an epoch shows the same fall
	}
	p.Falls = slices.DeleteFunc(p.Falls, func(f fall) bool { return f.Routers <= routers })
	if len(p.Falls) == mostFalls {
		p.Falls[mostFalls-1].Seen = p.date
		return
	}
	p.Falls = append(p.Falls, fall{Routers: routers, Base: base, Seen: p.date})
}

// noteUnseen has a side fall under half if new routers have hidden that, since it has not answered while they were joining.
func (p *pass) noteUnseen(news *News) {
	unseen, began := min(news.told.Unseen, p.census.atMost()), p.date-p.steps()
	// A later answer has had them, though they may not have heard it yet.
	if unseen != 0 && p.memory.date() <= began && p.Minority.Routers == 0 && underHalf(p.census.atMost()-unseen, p.Count) {
		p.Minority = fall{Routers: p.Count, Base: began, Seen: p.date}
	}
}

// noteMinority ends a minority only on the word of half of its routers that they are not new. Silence ends none.
func (p *pass) noteMinority(news *News) {
	if underHalf(news.veteransOf(p.Minority), p.Minority.Routers) {
		return
	}
	if p.Minority = (fall{}); underHalf(p.census.atMost(), p.highestFall().Routers) {
		p.Minority = p.highestFall()
	}
}
