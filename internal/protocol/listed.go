package protocol

import "slices"

// listed is the roster in a result. When every node of the pass holds the last one, it carries only the changes, if any.
type listed struct {
	digest uint32 // 0 if the side has none
	roster *roster
	// changed holds the lines that are new or differ, and dropped the names that are no longer listed.
	changed *roster
	dropped []name
	// unfound says that the side may not have found all of itself.
	unfound bool
}

func (m *listed) code(c *codec) {
	code32(c, &m.digest)
	full, patch := m.roster != nil, m.changed != nil
	if codeFlags(c, &full, &m.unfound, &patch); full {
		codeRoster(c, &m.roster)
	}
	if patch {
		codeRoster(c, &m.changed)
		codeNames(c, &m.dropped, maxRoster)
	}
	c.require(m.digest > noRoster && (!full || m.roster.digest == m.digest))
}

// shorten replaces the roster with how it differs from the one before.
func (m *listed) shorten(before *roster) {
	after := m.roster
	m.roster = nil
	if after.digest == before.digest {
		return
	}
	m.changed = &roster{epoch: after.epoch, born: after.born, wholeAt: after.wholeAt}
	for _, line := range after.members {
		if i, listed := before.find(line.name); !listed || before.members[i] != line {
			m.changed.members = append(m.changed.members, line)
		}
	}
	for _, line := range before.members {
		if _, listed := after.find(line.name); !listed {
			m.dropped = append(m.dropped, line.name)
		}
	}
}

// after returns the roster of a pass, or nil if it cannot be had from the one that the node holds.
func (m *listed) after(held *roster, e EpochID, whole bool) *roster {
	switch {
	case m.roster != nil || held == nil:
		return m.roster
	case held.digest == m.digest:
		return held.carriedTo(e, whole)
	case m.changed == nil:
		return nil
	}
	next := *m.changed
	next.members = slices.Concat(next.members, slices.DeleteFunc(slices.Clone(held.members), func(line member) bool {
		_, changed := m.changed.find(line.name)
		return changed || includes(m.dropped, line.name)
	}))
	if slices.SortFunc(next.members, byName); next.sealed().digest != m.digest || len(next.members) > maxRoster {
		return nil
	}
	return &next
}
