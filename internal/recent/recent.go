// Package recent holds what is known of peers for a while: a map that forgets, and the rule for doubting an entry.
package recent

import "time"

// Map keeps an entry for at least its span, unless its limit of others are put after it, and for at most twice that.
// Times are readings of one monotonic clock.
type Map[K comparable, V any] struct {
	span, since time.Duration
	limit       int
	young, old  map[K]V
}

// New returns an empty Map.
func New[K comparable, V any](span time.Duration, limit int) Map[K, V] {
	return Map[K, V]{span: span, limit: limit}
}

// Get returns the value last put for a key, if it is still kept.
func (m *Map[K, V]) Get(now time.Duration, key K) (value V, ok bool) {
	m.age(now)
	if value, ok = m.young[key]; !ok {
		value, ok = m.old[key]
	}
	return value, ok
}

// Put sets a key's value, and starts its span again.
func (m *Map[K, V]) Put(now time.Duration, key K, value V) {
	if m.age(now); len(m.young) >= m.limit {
		m.young, m.old, m.since = nil, m.young, now
	}
	if m.young == nil {
		m.young = map[K]V{}
	}
	m.young[key] = value
}

// Delete forgets a key.
func (m *Map[K, V]) Delete(key K) {
	delete(m.young, key)
	delete(m.old, key)
}

func (m *Map[K, V]) age(now time.Duration) {
	switch {
	case now-m.since >= 2*m.span:
		m.young, m.old, m.since = nil, nil, now
	case now-m.since >= m.span:
		m.young, m.old, m.since = nil, m.young, m.since+m.span
	}
}
