package live

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tidepool.example/tidepool"
	"tidepool.example/tidepool/internal/mesh"
)

// Board holds the last Report of each source, and says what they mean under the mesh's questions. The zero Board has no sources.
type Board struct {
	sources []mesh.Source
	reports []*Report // nil until a source is read
}

// NewBoard has no reports yet.
func NewBoard(sources []mesh.Source) Board { return Board{sources, make([]*Report, len(sources))} }

// Post replaces all that the i-th source has said.
func (b Board) Post(i int, r Report) { b.reports[i] = &r }

// Withdraw forgets it.
func (b Board) Withdraw(i int) { b.reports[i] = nil }

// SourceOf names the source that fills a field, or is empty.
func (b Board) SourceOf(field string) string {
	for _, s := range b.sources {
		if slices.ContainsFunc(s.Fields, func(f mesh.LiveField) bool { return strings.EqualFold(f.Name, field) }) {
			return s.Name
		}
	}
	return ""
}

// Wanted reports whether any of the questions has one of the i-th source's fields.
func (b Board) Wanted(i int, questions ...*mesh.Questions) bool {
	return slices.ContainsFunc(b.sources[i].Fields, func(f mesh.LiveField) bool { return len(fieldsNamed(f.Name, questions)) > 0 })
}

func fieldsNamed(name string, questions []*mesh.Questions) (fields []*mesh.Field) {
	for _, q := range questions {
		if i := slices.IndexFunc(q.Fields, func(f *mesh.Field) bool { return strings.EqualFold(f.Name, name) }); i >= 0 {
			fields = append(fields, q.Fields[i])
		}
	}
	return fields
}

// Over returns a stored record with the live values in it. What the disk has for a live field never stands in for it.
// The questions are those in force, and then any that are to come.
func (b Board) Over(r mesh.Record, questions ...*mesh.Questions) mesh.Record {
	for name := range r.All() {
		if b.SourceOf(name) != "" {
			r = r.Without(name)
		}
	}
	for i, s := range b.sources {
		for j, f := range s.Fields {
			if field, v, err := b.value(i, j, fieldsNamed(f.Name, questions)); field != nil && err == nil {
				r = r.WithLive(field, v, b.reports[i].At)
			}
		}
	}
	return r
}

// value is that of the i-th source's j-th field, under the first of its definitions that allows it.
func (b Board) value(i, j int, definitions []*mesh.Field) (field *mesh.Field, v mesh.Value, err error) {
	if b.reports[i] == nil {
		return nil, v, errUnread
	}
	reading := b.reports[i].Reading(j)
	if reading.Err != nil {
		return nil, v, reading.Err
	}
	for _, field = range definitions {
		if err = field.CheckUnit(b.sources[i].Fields[j].Unit); err == nil {
			v, err = field.FromReply(reading.Text)
		}
		if err == nil {
			break
		}
	}
	return field, v, err
}

// Status describes each live field, and gives the problems among them: one for a source that has failed, and one for each other fault.
func (b Board) Status(now time.Duration, questions ...*mesh.Questions) (fields []tidepool.LiveField, problems []tidepool.Problem) {
	for i, s := range b.sources {
		var lost []string
		for j := range s.Fields {
			f := b.describe(i, j, now, questions)
			switch fields = append(fields, f); {
			case f.State != tidepool.LiveFailed:
			case b.reports[i].Err != nil:
				lost = append(lost, f.Field)
			default:
				problems = append(problems, tidepool.Problem{Kind: "value_missing", Detail: fmt.Sprintf("%s counts as missing: source %s: %s", f.Field, s.Name, f.Why)})
			}
		}
		if lost != nil {
			detail := fmt.Sprintf("source %s: %v. Missing meanwhile: %s", s.Name, b.reports[i].Err, strings.Join(lost, ", "))
			problems = append(problems, tidepool.Problem{Kind: "source_failed", Detail: detail})
		}
	}
	return fields, problems
}

func (b Board) describe(i, j int, now time.Duration, questions []*mesh.Questions) tidepool.LiveField {
	f := tidepool.LiveField{Field: b.sources[i].Fields[j].Name, Source: b.sources[i].Name}
	definitions := fieldsNamed(f.Field, questions)
	if len(definitions) == 0 {
		f.State, f.Why = tidepool.LiveUnused, "the mesh has no such field"
		if guess, ok := questions[0].FieldLike(f.Field); ok {
			f.Why += fmt.Sprintf("; did you mean %q?", guess)
		}
		return f
	}
	f.Field = definitions[0].Name
	switch _, v, err := b.value(i, j, definitions); {
	case err == nil:
		f.State, f.Value, f.AgeSeconds = tidepool.LiveRead, v, (now - b.reports[i].At).Seconds()
	case isLull(err):
		f.State, f.Why = tidepool.LiveWaiting, err.Error()
	default:
		f.State, f.Why = tidepool.LiveFailed, strings.TrimPrefix(err.Error(), f.Field+": ")
	}
	return f
}
