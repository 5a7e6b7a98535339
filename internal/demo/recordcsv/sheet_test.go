package recordcsv

import (
	"strings"
	"testing"
)

func TestAPossibleTitleOverOneColumnIsNotTakenForItsName(t *testing.T) {
	for text, refused := range map[string]bool{
		"Our routers\n\nregion\nnorth\nsouth\n": true,
		"Our routers\n\nspeed\n10\nNA\n25\n":    true,
		"Our routers\n\nspeed\n10\n25\n":        false,
		"region\nnorth\n\nsouth\n":              false,
		"region\n---\nnorth\nsouth\n":           false,
		"speed\n\n10\n25\n":                     false,
		"speed\n\nNA\n25\n":                     false,
	} {
		_, err := readColumns(text, ',')
		if (err != nil) != refused || refused && !strings.HasPrefix(err.Error(), `line 1: "Our routers" may be a title`) {
			t.Errorf("%q: %v", text, err)
		}
	}
}

func TestNoRowIsAddedOrDroppedInSilence(t *testing.T) {
	for text, want := range map[string]string{
		"region\nnorth\nsouth\nnorth\neast\n(4 rows)\n":    `line 6: region: "(4 rows)" looks like a note`,
		" region\n-------\n north\n south\n(2 rows)\n\n":   `line 5: region: "(2 rows)" looks like a note`,
		"uplink,loss\n10,0.1\n--,--\n20,0.2\n":             `line 3: uplink: "--" is not a plain number`,
		"uplink,loss\n--,--\n10,0.1\n20,0.2\n":             "line 2: this row of dashes may belong to the header",
		"uplink,loss\n10,0.1\n---,---\n20,0.2\n":           "line 3: this row may be a line across the table or a router",
		"region\nnorth\nsouth\n---\n":                      "line 4: this row may be a line across the table or a router",
		"region\nnorth\nsouth\nMeasured in January 2027\n": `line 4: region: "Measured in January 2027" looks like a note`,
		"uplink|loss\n-|-\n10|1\n25|2\n":                   "line 2: this row of dashes may belong to the header",
	} {
		if _, _, err := read(text); err == nil || !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestANumberedRowWithoutValuesIsARouterInAnyPlace(t *testing.T) {
	for _, rows := range []string{"0,,\n1,10,north\n2,25,south\n", "0,10,north\n1,,\n2,25,south\n", "0,10,north\n1,25,south\n2,,\n"} {
		if _, records, err := read(",uplink,region\n" + rows); err != nil || len(records) != 3 {
			t.Errorf("%q: got %d records, %v", rows, len(records), err)
		}
	}
}

func TestAMissingFirstNumberAndALongLastNameAreRouters(t *testing.T) {
	for _, text := range []string{
		"up\n-\n10\n25\n", "up,loss\n-,\n10,1\n25,3\n", "up,region\n-,\n10,north\n25,south\n",
		"model\nwr841\nC7\nTP-Link Archer C7 v2\n", "model\nwr841\nC7\nMikroTik hAP ac lite\n",
	} {
		if _, records, err := read(text); err != nil || len(records) != 3 {
			t.Errorf("%q: got %d records, %v", text, len(records), err)
		}
	}
}

func TestRowsThatMayBeNoRoutersAreRefusedWithTheirLines(t *testing.T) {
	const three = "region,uplink,loss\nnorth,5,0.1\nsouth,7,0.2\nnorth,9,0.6\n"
	for text, want := range map[string]string{
		"region,uplink,clients\nnorth,950,4\nnorth,1,200,\nsouth,800,7\n":          "line 3",
		"uplink,loss\n5.12,0.1\n7.33,0.2\n9.41,0.4\n21.87,0.7\n":                   "line 5",
		three + "Insgesamt,21,0.3\n":                                               "line 5",
		"uplink,region\n5,north\n7,south\n9,north\n,Source: survey of 2026\n":      "line 5",
		"region,model\nnorth,a\nsouth,b\n\ufeffregion,model\nnorth,a\n":            "line 4",
		"region,uplink,loss\nnorth,5,0\nsouth,7,0\nnorth,9,0.6\nYht,21,0.6\n":      "line 5",
		"region,uplink,loss\nnorth,5,0.1\nsouth,7,0.2\nnorth,9,0.4\nYht,21,0.23\n": "line 5",
		three + "Yht,21,0.9\nKa,7,0.3\n":                                           "line 5",
		three + "Source: survey,2026,\n":                                           "line 5",
		three + "east,7,0.3\n":                                                     "",
		"region,uplink\nnorth,5,\nsouth,7,\n":                                      "",
		"uplink,region\n5,north\n7,south\n,east\n":                                 "",
	} {
		if _, err := (Types{}).parse(text); (err == nil) != (want == "") || err != nil && !strings.HasPrefix(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}
