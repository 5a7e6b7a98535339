package recordcsv

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tidepool.example/tidepool/internal/mesh"
)

// Types settles what columns and rows hold, where their cells cannot. Columns are named as fields or as in the header.
type Types struct {
	// Questions, if set, gives the type of each column that it has a field for.
	Questions *mesh.Questions
	// Numbers and Categories name columns, and take precedence.
	Numbers, Categories []string
	// EveryRow says that each row under the header is a router, even one that looks like a total or a note.
	EveryRow bool
}

// assign gives each column its kind.
func (t Types) assign(columns []column) error {
	declared := map[string]mesh.Kind{}
	if t.Questions != nil {
		for _, f := range t.Questions.Fields {
			declared[fieldName(f.Name)] = f.Kind
		}
	}
	for kind, names := range map[mesh.Kind][]string{mesh.KindNumber: t.Numbers, mesh.KindCategory: t.Categories} {
		for _, name := range names {
			if !slices.ContainsFunc(columns, func(c column) bool { return c.name == fieldName(name) }) {
				return fmt.Errorf("--%s names %.64q, and there is no such column", kind, name)
			}
			if slices.Contains(t.Numbers, name) && slices.Contains(t.Categories, name) {
				return fmt.Errorf("--number and --category both name %.64q", name)
			}
			declared[fieldName(name)] = kind
		}
	}
	for i := range columns {
		c := &columns[i]
		if c.kind = declared[c.name]; c.kind != "" {
			continue
		}
		if c.kind = mesh.KindCategory; c.mostlyNumeric() {
			if at, why := c.signOfLabels(); why != "" {
				return c.errorAt(at, "this column may hold numbers to average, or labels such as versions or postcodes: %s. "+
					"Say which with --number %[2]s or --category %[2]s, or give the mesh file with --mesh", why, c.name)
			}
			c.kind = mesh.KindNumber
		}
	}
	return nil
}

// mostlyNumeric goes by the majority of the cells, so that one slip is an error and does not change the column's kind.
func (c column) mostlyNumeric() bool {
	lead := 0
	for _, at := range c.cells {
		switch {
		case looksNumeric(at.text) || hasUnit(at.text):
			lead++
		case !isBlank(at.text):
			lead--
		}
	}
	return lead >= 0
}

// labelWords end the names of columns whose numbers are seldom amounts.
var labelWords = strings.Fields("version ver release revision rev build firmware fw kernel openwrt os model " +
	"postcode zipcode zip plz postal code id asn serial phone channel region zone district")

// signOfLabels says why a column of numbers may not be one to average, or returns "".
func (c column) signOfLabels() (cell, string) {
	filled := slices.DeleteFunc(slices.Clone(c.cells), func(at cell) bool { return isBlank(at.text) })
	if len(filled) == 0 {
		return cell{}, ""
	}
	dotted := !slices.ContainsFunc(filled, func(at cell) bool { return !strings.Contains(at.text, ".") })
	spellings := map[string]string{}
	for _, at := range filled {
		if !only(at.text, digits+".") {
			continue
		}
		whole, fraction, _ := strings.Cut(at.text, ".")
		trimmed := strings.TrimRight(at.text, "0")
		switch other := spellings[trimmed]; {
		case strings.Contains(fraction, "."):
			return at, fmt.Sprintf("%.64q has several points", at.text)
		case len(whole) > 1 && whole[0] == '0':
			return at, fmt.Sprintf("%.64q starts with a zero", at.text)
		case dotted && whole != "0" && other != "" && other != at.text:
			return at, fmt.Sprintf("%.64q and %.64q are one number but two labels", other, at.text)
		}
		spellings[trimmed] = at.text
	}
	switch {
	case slices.Contains(labelWords, c.name[strings.LastIndex(c.name, "_")+1:]):
		return filled[0], "its name suggests labels"
	case !slices.ContainsFunc(filled, func(at cell) bool { return !isDatedRelease(at.text) }):
		return filled[0], fmt.Sprintf("every value reads as a year and a release, as %.64q does", filled[0].text)
	case repeatsFewReleases(filled):
		return filled[0], fmt.Sprintf("a few values like %.64q fill all of its rows", filled[0].text)
	}
	return cell{}, ""
}

// splitRelease reads MAJOR.MINOR. Below 1 such a number is more likely a share.
func splitRelease(text string) (major, minor int, ok bool) {
	whole, fraction, _ := strings.Cut(text, ".")
	major, majorErr := strconv.Atoi(whole)
	minor, minorErr := strconv.Atoi(fraction)
	return major, minor, majorErr == nil && minorErr == nil && major > 0 && len(fraction) <= 2
}

// isDatedRelease accepts Gluon's "2023.2" and OpenWrt's "23.05".
func isDatedRelease(text string) bool {
	year, release, ok := splitRelease(text)
	short := len(text) == len("23.05") && year >= 10 && year < 50 && release > 0
	return ok && release <= 12 && (short || year >= 2000 && year < 2050)
}

// repeatsFewReleases tells versions such as "1.2" from measurements, which seldom repeat, and from whole amounts such as "50.0".
func repeatsFewReleases(cells []cell) bool {
	const mostReleases, leastRepeats = 8, 4
	releases, whole := map[string]bool{}, true
	for _, at := range cells {
		_, minor, ok := splitRelease(at.text)
		if releases[at.text] = true; !ok || len(releases) > mostReleases {
			return false
		}
		whole = whole && minor == 0
	}
	return !whole && len(releases) > 1 && len(cells) >= leastRepeats*len(releases)
}
