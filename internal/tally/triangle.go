package tally

import "math"

// triangle is the lower half of a small matrix, row by row. The rest is 0, or its mirror image.
type triangle []float64

func (t triangle) rows() int { return int(math.Sqrt(float64(2 * len(t)))) }

func (t triangle) row(i int) []float64 { return t[i*(i+1)/2:][:i+1] }

// dot takes the longer of the two as cut to the other's length.
func dot(a, b []float64) (sum float64) {
	for i := range min(len(a), len(b)) {
		sum += a[i] * b[i]
	}
	return sum
}

func norm(a []float64) float64 { return math.Sqrt(dot(a, a)) }

// between returns a·T·b for the symmetric T.
func (t triangle) between(a, b []float64) (sum float64) {
	for i := range a {
		for j := range b {
			sum += a[i] * t.row(max(i, j))[min(i, j)] * b[j]
		}
	}
	return sum
}

// factor returns Cholesky's L, with L·Lᵀ = scale·T, except that it raises each pivot to a share of T's diagonal.
func (t triangle) factor(scale, leastShare float64) triangle {
	l := make(triangle, len(t))
	for i := range t.rows() {
		from, to := t.row(i), l.row(i)
		for j := range i {
			to[j] = (scale*from[j] - dot(to[:j], l.row(j))) / l.row(j)[j]
		}
		to[i] = math.Sqrt(max(scale*from[i]-dot(to[:i], to), leastShare*scale*from[i]))
	}
	return l
}

// inverse returns that of the triangular T.
func (t triangle) inverse() triangle {
	w := make(triangle, len(t))
	for i := range t.rows() {
		from, to := t.row(i), w.row(i)
		for k := range i {
			for j, x := range w.row(k) {
				to[j] -= from[k] / from[i] * x
			}
		}
		to[i] = 1 / from[i]
	}
	return w
}
