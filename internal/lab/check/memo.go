package check

// memo keeps what has been worked out, by its question. The zero value is ready for use.
type memo[K comparable, V any] map[K]V

func (m *memo[K, V]) of(key K, workOut func() V) V {
	value, known := (*m)[key]
	if !known {
		if value = workOut(); *m == nil {
			*m = memo[K, V]{}
		}
		(*m)[key] = value
	}
	return value
}

// lazy keeps one value that is worked out when it is first needed.
type lazy[V any] struct{ value *V }

func (l *lazy[V]) of(workOut func() V) V {
	if l.value == nil {
		l.value = new(workOut())
	}
	return *l.value
}
