package mesh

import (
	"strings"
	"testing"
)

func TestAValueAndASettingOfOneNameAreRemovedApart(t *testing.T) {
	parse := func(settings string) *Questions {
		q, err := ParseQuestions([]byte("[fields.wifi]\ntype = 'category'\n" + settings))
		if err != nil {
			t.Fatal(err)
		}
		return q
	}
	old := parse("values = ['open', 'type', 'wep']\nopen = true")
	for settings, want := range map[string]string{
		"values = ['type', 'wep']\nopen = true": "wifi.open",
		"values = ['open', 'type', 'wep']":      "wifi.open wifi.other",
		"values = ['open', 'wep']\nopen = true": "wifi.type",
	} {
		if got := Removals(old, parse(settings)); strings.Join(got, " ") != want {
			t.Errorf("%q removes %v, want %s", settings, got, want)
		}
	}
}
