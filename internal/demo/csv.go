//go:build !nocsv

package demo

import (
	"fmt"
	"math/rand/v2"

	"tidepool.example/tidepool/internal/demo/recordcsv"
	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/plaintext"
)

func openCSV(o Options) (_ source, err error) {
	types := recordcsv.Types{Numbers: o.Numbers, Categories: o.Categories, EveryRow: o.EveryRow}
	if o.Mesh != "" {
		types.Questions, err = plaintext.Load(o.Mesh, mesh.MaxFileBytes, func(text string) (*mesh.Questions, error) {
			return mesh.ParseQuestions([]byte(text))
		})
		if err != nil {
			return source{}, err
		}
	}
	table, err := recordcsv.Load(o.Records, types)
	if err != nil {
		return source{}, err
	}
	rows := table.Records
	return source{
		questions: table.Questions,
		count:     len(rows),
		record:    draw(rows, o.Nodes == 0 || o.Nodes >= len(rows)),
		introduce: func(nodes int) string { return table.Summary() + describeDraw(nodes, len(rows)) + "\n\n" },
	}, nil
}

// draw gives out rows at random, since files are often sorted. If all are used, the first nodes are numbered as the rows are.
func draw(rows []mesh.Record, all bool) func(node int) mesh.Record {
	order := rand.Perm(len(rows))
	return func(node int) mesh.Record {
		if all && node < len(rows) {
			return rows[node]
		}
		return rows[order[node%len(rows)]]
	}
}

func describeDraw(nodes, rows int) string {
	switch {
	case nodes < rows:
		return fmt.Sprintf("The nodes hold %d of the %d rows, drawn at random, so their figures will differ from the whole file's.", nodes, rows)
	case nodes > rows:
		return fmt.Sprintf("The %d nodes share the %d rows, so rows drawn at random count more than once.", nodes, rows)
	}
	return fmt.Sprintf("Each row gets a node, %d in all.", rows)
}
