package tidepool

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// MonthLayout is how a Report names a month, for package time. Months and days are those of UTC.
const MonthLayout = "2006-01"

// ReportQuery chooses a report. The zero value is the present month, over all routers.
type ReportQuery struct {
	// Month is like "2027-01".
	Month string
	// By names a category field, whose groups are then given instead. Group narrows them to one of its values.
	By, Group string
	// Steps asks for each step of the month too.
	Steps bool
}

// Report is the reply to GET /v1/report: how figures ranged over the answers that one router served in a month.
type Report struct {
	Month string `json:"month"`
	// Months lists those that the router has, oldest first.
	Months []string `json:"months"`
	// Whole is the month. Steps are its parts in which the router had answers: days, or longer if the mesh has many figures.
	Whole  Stretch   `json:"whole"`
	Steps  []Stretch `json:"steps,omitempty"`
	Series []Series  `json:"series"`
	// Omitted names the series that the month has no room for, whatever was asked for.
	Omitted []OmittedSeries `json:"omitted,omitempty"`
}

// Stretch is a run of days, and for how much of it the router had answers. Those of a router alone do not count.
type Stretch struct {
	From            time.Time `json:"from"`
	Until           time.Time `json:"until"`
	AnsweredSeconds float64   `json:"answered_seconds"`
	// PartitionSeconds is the part of that in which they were for one side only.
	PartitionSeconds float64 `json:"partition_seconds,omitzero"`
}

// SeriesName says which figure a series follows.
type SeriesName struct {
	// Figure is "routers", or the "mean" or "sum" of a number Field.
	Figure string `json:"figure"`
	Field  string `json:"field,omitempty"`
	Unit   string `json:"unit,omitempty"`
	// By is the category of a figure within a group.
	By string `json:"by,omitempty"`
}

// Series is one figure through a month.
type Series struct {
	SeriesName
	Group string `json:"group,omitempty"`
	// Whole is nil if no answer had the figure. So is each of Steps, which match the report's.
	Whole *Summary   `json:"whole"`
	Steps []*Summary `json:"steps,omitempty"`
}

// Summary is a figure over a Stretch. In no answer that had it was the truth under Lowest or over Highest.
type Summary struct {
	Lowest float64 `json:"lowest"`
	// Mean weighs the answers by time.
	Mean    Number  `json:"mean"`
	Highest float64 `json:"highest"`
	// Share is the part of the answered time in which answers had the figure.
	Share float64 `json:"share"`
}

// OmittedSeries stands for so many of a figure's groups, from one on.
type OmittedSeries struct {
	SeriesName
	FromGroup string `json:"from_group,omitempty"`
	Count     int    `json:"count"`
}

// Report returns one of the last 13 months.
func (c Client) Report(ctx context.Context, q ReportQuery) (Report, error) {
	query := url.Values{"month": {q.Month}, "by": {q.By}, "group": {q.Group}, "steps": {strconv.FormatBool(q.Steps)}}
	return call[Report](ctx, c, http.MethodGet, "/v1/report?"+query.Encode(), nil)
}
