package recordcsv

import (
	"errors"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

const digits = "0123456789"

func only(text, allowed string) bool { return strings.Trim(text, allowed) == "" }

// parseNumber takes a point or a comma as the decimal mark.
func parseNumber(text string) (float64, error) {
	return strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
}

// isPlainNumber accepts "-1,5" and "2e999", but not "inf" or "0x10".
func isPlainNumber(text string) bool {
	_, err := parseNumber(text)
	return !errors.Is(err, strconv.ErrSyntax) && only(text, digits+"+-.,eE")
}

// looksNumeric also accepts thousands separators, currencies, percentages, signs in other forms, "<5", dates and times.
func looksNumeric(text string) bool {
	currencyOr := func(others string) func(rune) bool {
		return func(r rune) bool { return unicode.Is(unicode.Sc, r) || strings.ContainsRune(others, r) }
	}
	text = strings.TrimRightFunc(strings.TrimLeftFunc(text, currencyOr("-+−–(' <>≤≥~≈")), currencyOr(" %)-"))
	if text != "" && only(text[:1], ".,") {
		text = text[1:]
	}
	exponent := strings.TrimLeft(text, digits+".,' /:-")
	return strings.IndexAny(text, digits) == 0 && (exponent == "" || only(exponent[:1], "eE") && isPlainNumber("1"+exponent))
}

// hasUnit accepts "18 Mbit/s", "10Mbps" and "21 °C", but not "4G" or "3a".
func hasUnit(text string) bool {
	rest := strings.TrimRightFunc(strings.TrimSuffix(text, "."), func(r rune) bool { return unicode.IsLetter(r) || strings.ContainsRune("/°℃℉‰²³", r) })
	unit := strings.TrimSuffix(text[len(rest):], ".")
	number, spaced := strings.CutSuffix(rest, " ")
	if unit == "" || !looksNumeric(number) || strings.ContainsAny(number, "eE") || !only(number[len(number)-1:], digits) {
		return false
	}
	return spaced || strings.ContainsAny(number, ".,") || len(unit) > 1 || only(unit, "kKMsmhdVW")
}

// mayBeGrouped reports whether a plain number, such as "1,250", reads as well with a thousands separator as with a decimal mark.
func mayBeGrouped(number string) bool {
	whole, fraction, _ := strings.Cut(strings.Replace(strings.TrimLeft(number, "+-"), ",", ".", 1), ".")
	return whole != "" && whole[0] != '0' && len(whole) <= 3 && len(fraction) == 3 && only(fraction, digits)
}

// isBlank reports whether a cell says that a number is unknown.
func isBlank(text string) bool {
	return slices.Contains([]string{"", "-", "–", "—", "?", "na", "n/a", "#n/a", "nan", "null", "none", `\n`}, strings.ToLower(text))
}
