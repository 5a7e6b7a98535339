package tidepool

// Ranks is the reply to GET /v1/ranks: where this router's record stands in an answer.
type Ranks struct {
	Heading
	Ranks []Rank `json:"ranks,omitempty"`
	// Lapses names the record's values that count as missing, and so have no rank.
	Lapses []Lapse `json:"lapses,omitempty"`
}

// Rank is where one record's value stands among those of its group.
type Rank struct {
	Field string  `json:"field"`
	Value float64 `json:"value"`
	// By is a category field and Group the record's value of it. Both are empty for a rank among all that the answer covers.
	By    string `json:"by,omitempty"`
	Group string `json:"group,omitempty"`
	// Higher is the fraction of the group with a greater value. Its width is that of the record's own bin, plus doubt.
	Higher Span `json:"higher"`
	// Median is the group's median, from the same bins.
	Median Span `json:"median"`
	// Text says the same in words, such as "slower than 70–80% of routers in north".
	Text string `json:"text"`
	// Verdict sums it up, such as "slower than most in north".
	Verdict string `json:"verdict"`
}

// Lapse says why one of a record's values counts as missing.
type Lapse struct {
	Field string `json:"field"`
	Why   string `json:"why"`
	// Unit is the one that the value was set in, if the field now has another.
	Unit string `json:"unit,omitempty"`
}
