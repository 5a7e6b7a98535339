package wire

// Run is an unbroken stretch of one mesh time. A leap ends it, and so does a moment at which no router keeps it.
type Run struct {
	// Since is what that time showed when the run began, in seconds.
	Since uint64
	// Before is the same for a run that routers left by a leap back to this one, or 0.
	Before uint64
	// Lead is the size of that leap in seconds, rounded up.
	Lead uint64
}

func (r *Run) code(c *codec) {
	varint(c, &r.Since)
	if varint(c, &r.Before); r.Before != 0 {
		varint(c, &r.Lead)
	}
}
