//go:build linux

package audit

// memo keeps what has been worked out about a side. Hundreds of routers serve each answer, and each has the judge ask the same.
type memo[K comparable, V any] map[K]V

func (m *memo[K, V]) of(key K, work func() V) V {
	value, known := (*m)[key]
	if !known {
		if value = work(); *m == nil {
			*m = memo[K, V]{}
		}
		(*m)[key] = value
	}
	return value
}
