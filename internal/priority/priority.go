// Package priority lets a program go before the others that want its cores.
package priority

// A Niceness is a thread's claim on a core. Each step down gives it a quarter more.
type Niceness int

const (
	// Punctual gives a thread the share of 28 others.
	Punctual Niceness = -15
	// Foremost is the least niceness. It gives a thread the share of 87 others.
	Foremost Niceness = -20
)
