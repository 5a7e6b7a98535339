package recordcsv

import (
	"fmt"
	"strings"
	"text/tabwriter"

	"tidepool.example/tidepool/internal/mesh"
)

// Summary shows how each column was read, since no rule tells every label from an amount.
func (t Table) Summary() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "Column\tRead as\tIn the whole file\tTo change that")
	for _, f := range t.Questions.Fields {
		content, other := listValues(f.Values), mesh.KindNumber
		if f.Kind == mesh.KindNumber {
			content, other = t.describeMean(f.Name), mesh.KindCategory
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t--%s %[1]s\n", f.Name, f.Kind, content, other)
	}
	w.Flush()
	return text.String()
}

func listValues(values []string) string {
	const mostListed = 3
	switch {
	case len(values) == 1:
		return "only " + values[0]
	case len(values) > mostListed:
		return fmt.Sprintf("%d values: %s, ...", len(values), strings.Join(values[:mostListed], ", "))
	}
	return fmt.Sprintf("%d values: %s", len(values), strings.Join(values, ", "))
}

func (t Table) describeMean(field string) string {
	sum, rows := 0.0, 0
	for _, r := range t.Records {
		if v, ok := r.Get(field); ok {
			x, _ := v.Number()
			sum, rows = sum+x, rows+1
		}
	}
	switch rows {
	case 0:
		return "empty"
	case 1:
		return fmt.Sprintf("%.6g, in one row", sum)
	}
	return fmt.Sprintf("mean %.6g, in %d rows", sum/float64(rows), rows)
}
