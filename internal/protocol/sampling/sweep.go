package sampling

// Contacts that were learnt together lie side by side, and fail together: a Welcome lists those of one region first.
// So a sweep strides round sweepPlaces, a prime beyond any table, by their golden section.
const sweepPlaces, sweepStride = MostContacts + 1, 245

// sweep is the last place that a round of the table has come to.
type sweep int

// next moves on, in a table that is not empty.
func (s *sweep) next(contacts int) int {
	for {
		if *s = (*s + sweepStride) % sweepPlaces; int(*s) < contacts {
			return int(*s)
		}
	}
}
