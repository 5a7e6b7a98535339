package cli

import (
	"io"
	"strings"
)

// writeCSV writes rows for a spreadsheet. Package csv quotes only for commas, and many spreadsheets split at semicolons too.
func writeCSV(w io.Writer, rows [][]string) error {
	var text strings.Builder
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = csvCell(cell)
		}
		text.WriteString(strings.Join(cells, ",") + "\n")
	}
	_, err := io.WriteString(w, text.String())
	return err
}

// csvCell quotes text that holds any separator. To a spreadsheet that splits only at semicolons the quotes stand in
// mid-cell and mean nothing, so a formula after a semicolon also gets the apostrophe that marks text.
func csvCell(text string) string {
	if !strings.ContainsAny(text, ",;|\t\n\"") {
		return text
	}
	pieces := strings.Split(text, ";")
	for i, piece := range pieces {
		if i > 0 && strings.IndexAny(strings.TrimLeft(piece, ` "`), "=+-@") == 0 {
			pieces[i] = "'" + piece
		}
	}
	return `"` + strings.ReplaceAll(strings.Join(pieces, ";"), `"`, `""`) + `"`
}
