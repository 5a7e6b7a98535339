package recordcsv

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidepool.example/tidepool/internal/mesh"
	"tidepool.example/tidepool/internal/plaintext"
)

const (
	sample = "uplink_mbps,loss,region\n18.5,0.002,north\n,0,south\n940.25,0.01,north\n7,,\n"

	sampleRecords = `[{"loss":0.002,"region":"north","uplink_mbps":18.5},{"loss":0,"region":"south"},` +
		`{"loss":0.01,"region":"north","uplink_mbps":940.25},{"uplink_mbps":7}]`
	sampleQuestions = `
[fields.loss]
type = "number"
min = 0
by = ["region"]
histogram = [0.002, 0.01]

[fields.region]
type = "category"
values = ["north", "south"]

[fields.uplink_mbps]
type = "number"
min = 0
by = ["region"]
histogram = [18, 940]

[models.region]
type = "naive_bayes"
class = "region"
bins.loss = [0.002, 0.01]
bins.uplink_mbps = [18, 940]
`
)

func replaced(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(sample) }

// read is Load without the file.
func read(text string) (*mesh.Questions, []mesh.Record, error) {
	text, err := plaintext.Read(strings.NewReader(text), MaxBytes)
	if err != nil {
		return nil, nil, err
	}
	table, err := Types{}.parse(text)
	return table.Questions, table.Records, err
}

func TestTheRegionGroupsFromAnyColumn(t *testing.T) {
	q, _, err := read("line,speed,region\ndsl,1,north\nfibre,9,south\n")
	if err != nil || len(q.Models) != 1 || q.Models[0].Class != "region" {
		t.Errorf("got %+v, %v", q, err)
	}
}

func TestSameTableWrittenDifferently(t *testing.T) {
	for name, text := range map[string]string{
		"plain":            sample,
		"Windows":          "\ufeff" + replaced("\n", "\r\n"),
		"tabs":             replaced(",", "\t"),
		"bars":             replaced(",", " | "),
		"decimal commas":   replaced(",", ";", ".", ","),
		"quoted commas":    replaced("18.5", `"18,5"`, "940.25", `"940,25"`),
		"declared":         "sep=:\n" + replaced(",", ":"),
		"spaces":           replaced(",", " ,\u00a0", "\n", " \n"),
		"letter case":      replaced("uplink_mbps", "Uplink (Mbps)", "region", "REGION", "0.01,north", "0.01,North"),
		"wide letters":     replaced("0.01,north", "0.01,ｎｏｒｔｈ"),
		"empty rows":       "\n,,\n" + replaced("\n", "\n\n , ,\n"),
		"ruler":            replaced("region\n", "region\n---,-,\n"),
		"Markdown":         "|" + strings.TrimSuffix(replaced("region\n", "region|\n|--:|:-:|:--|\n|", ",", "|", "\n", "|\n|"), "|"),
		"title":            "Lines, March\n\nMeasured in 2027,,\n" + sample,
		"two titles":       "Exported,2027-01-05\nSite,Lanternmesh\n" + sample,
		"bracketed title":  "[2027] Lines\n" + sample,
		"title with dates": "2027\nExported,2027-01-05\n" + sample,
		"empty columns":    "," + replaced("\n", ",\n,"),
		"long header":      replaced("region", "region"+strings.Repeat(",", 16384)),
		"pandas":           "," + replaced("\n18.5", "\n0,18.5", "\n,0", "\n1,,0", "\n940", "\n5,940", "\n7", "\n2,7"),
		"R":                `"",` + replaced("\n18.5", "\n\"1\",18.5", "\n,0", "\n\"2\",NA,0", "\n940", "\n\"3\",940", "\n7,", "\n\"4\",7,NA"),
		"placeholders":     replaced(",0,", "N/A,0,", "7,,", "7,-,"),
	} {
		q, records, err := read(text)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		if got, _ := json.Marshal(records); string(got) != sampleRecords || q.Text() != sampleQuestions {
			t.Errorf("%s: got %s%s", name, got, q.Text())
		}
	}
}

func TestAmbiguityNamesTheLineAndTheCause(t *testing.T) {
	var ids strings.Builder
	for i := range maxValues + 2 {
		fmt.Fprintf(&ids, "router%d\n", i)
	}
	for text, want := range map[string]string{
		"": "needs a row of column names and at least one record",
		strings.Repeat("a,", MaxColumns) + "b\n1": "line 1: there are more than the limit of 1000 columns",
		sampleRecords:                                              "this is JSON; save it as CSV",
		"[\n  {\n    \"a\": 1\n  }\n]\n":                           "this is JSON; save it as CSV",
		"{\"a\": 1}\n{\"a\": 2}\n":                                 "this is JSON; save it as CSV",
		"region,model\nnorth,a\nsouth,b,moved\neast,c\n":           `line 3: "moved" is in column 3, which has no name`,
		"region,up,\nsouth,n/a,off\nnorth,1,on\n":                  `line 2: "off" is in column 3, which has no name`,
		"region,model\nsouth,a,off\nnorth,a,on\n":                  `line 2: "off" is in column 3, which has no name`,
		",region,model\nr,north,a\ns,south,b\n":                    `line 2: "r" is in column 1, which has no name on line 1; name or remove that column`,
		",region,up\n5,north,1\n5,south,2\n":                       `line 2: "5" is in column 1, which has no name`,
		"region,model\nnorth,a,moved\nsouth,b,new\neast,c,old\n":   `line 2: "moved" is in column 3, which has no name`,
		replaced("region\n", "region\n-,-,\n"):                     "line 2: this row of dashes may belong to the header",
		"region,isp\nnorth,a\nsouth,b\neast,c,moved\nwest,d,new\n": `line 4: "moved" is in column 3`,
		"Site,Mesh\nregion,up,note\nnorth,1,\nsouth,2,\n":          "if line 1 is a title, remove it",
		"a,b\n":                 "needs a row of column names and at least one record",
		"18.5,north\n7,south\n": `line 1: "18.5" is not a column name`,
		"region,2026\nnorth,1\nsouth,n/a\nwest,2\n": `line 1: "2026" is not a column name`,
		"Lines\nregion,2026\nsouth,n/a\nwest,2\n":   `line 2: "2026" is not a column name`,
		"18.5,north\nn/a,south\n":                   `line 1: "18.5" is not a column name`,
		replaced("loss", "Region"):                  "line 1: two columns are named region",
		replaced("940.25", "940,25"):                `line 4: "north" is in column 4, which has no name`,
		replaced("7,,", "7"):                        "line 5: this row has 1 of the header's 3 cells",
		replaced("940.25", "fast"):                  `line 4: uplink_mbps: "fast" is not a plain number`,
		replaced("940.25", "inf"):                   `line 4: uplink_mbps: "inf" is not a plain number`,
		replaced("940.25", "1e999"):                 "line 4: uplink_mbps: 1e999 is beyond the limit",
		replaced("940.25", `"1,200"`):               `line 4: uplink_mbps: "1,200" has a comma, but "18.5" on line 2 has a point`,
		replaced("south", `"south`):                 "line 3: ",
		sample + "965.75,0.012,Total\n":             `line 6: region: "Total" looks like a summary of the rows above`,
		sample + sample:                             "line 6: this row repeats the header",
		"a;b\n1,200;x\n7;y\n":                       `line 2: a: the comma in "1,200" could mark decimals or thousands; write 1,2000 or 1200`,
		"a;b\n1.200;0,5\n7;0,25\n":                  `line 2: a: the point in "1.200" could mark decimals or thousands`,
		"a,b\n5%,x\n7%,y\n":                         `line 2: a: "5%" is not a plain number`,
		"a,b\n18 Mbit/s,x\n7.5Mbit/s,y\n":           `line 2: a: "18 Mbit/s" is not a plain number`,
		"a,b\n1,K\xf6ln\n":                          "line 2: this is not UTF-8",
		ids.String():                                "line 202: router0: a column of text may have at most 200 different values",
		"a\n" + strings.Repeat("1\n", MaxRecords+1): "more than the limit of 500000 records",
	} {
		if _, _, err := read(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q: got %v, want %s", text, err, want)
		}
	}
}

func TestColumnsThatMayBeLabelsAreNotAveraged(t *testing.T) {
	for _, c := range []struct{ name, cells, why string }{
		{"sw", "23.05 24.10 24.1", `"24.10" and "24.1" are one number but two labels`},
		{"sw", "23.05 23.05.5 24.10", `"23.05.5" has several points`},
		{"where", "10115 01067 80331", `"01067" starts with a zero`},
		{"firmware", "23.05 24.10", "its name suggests labels"},
		{"gluon", "2023.2 2023.1 2022.1", `a year and a release, as "2023.2" does`},
		{"lede", "17.01 19.07 21.02", `a year and a release, as "17.01" does`},
		{"batman", strings.Repeat("1.2 1.3 2.0 ", 4), `a few values like "1.2"`},
		{"post_code", "10115 80331", "its name suggests labels"},
	} {
		cells := strings.Fields(c.cells)
		text := c.name + ",x\n" + strings.Join(cells, ",1\n") + ",1\n"
		if _, _, err := read(text); !strings.Contains(fmt.Sprint(err), c.why) || !strings.Contains(fmt.Sprint(err), "--category "+c.name) {
			t.Errorf("%s: got %v", c.cells, err)
		}
		declared, err := mesh.ParseQuestions([]byte("fields." + strings.ToUpper(c.name) + " = {type = 'category', values = ['other']}"))
		if err != nil {
			t.Fatal(err)
		}
		for _, types := range []Types{{Categories: []string{c.name}}, {Questions: declared}} {
			table, err := types.parse(text)
			if err != nil || !slices.Equal(table.Questions.Field(c.name).Values, slices.Compact(slices.Sorted(slices.Values(cells)))) {
				t.Errorf("%s with %+v: got %+v, %v", c.cells, types, table, err)
			}
		}
	}
	if table, err := (Types{Numbers: []string{"Build"}}).parse("build\n07\n"); err != nil || table.Questions.Field("build").Kind != mesh.KindNumber {
		t.Errorf("got %+v, %v", table, err)
	}
	if _, err := (Types{Numbers: []string{"los"}}).parse(sample); !strings.Contains(fmt.Sprint(err), "no such column") {
		t.Errorf("a misspelled column gave %v", err)
	}
	for _, amounts := range []string{
		"firmware_size_kb\n10\n100\n", "loss\n0.0\n0.00\n0.10\n0.1\n", "mbps\n18.50\n18.5\n7\n", "mbps\n18.05\n21.73\n", "mbps\n2023.2\n940.1\n",
		"mbps\n" + strings.Repeat("10.0\n50.0\n", 9), "loss\n" + strings.Repeat("0.1\n0.2\n", 9),
	} {
		if _, _, err := read(amounts); err != nil {
			t.Errorf("%q: %v", amounts, err)
		}
	}
}

func TestSummaryGivesEachTypeAndTheOptionThatChangesIt(t *testing.T) {
	table, err := Types{Categories: []string{"floor"}}.parse("speed,floor,town,ping\n10,1,Ash,\n,2,Elm,\n25,2,Oak,\n")
	const want = `Column  Read as   In the whole file        To change that
floor   category  2 values: 1, 2           --number floor
ping    number    empty                    --category ping
speed   number    mean 17.5, in 2 rows     --category speed
town    category  3 values: Ash, Elm, Oak  --number town
`
	if err != nil || table.Summary() != want {
		t.Errorf("got %v\n%s", err, table.Summary())
	}
}

func TestTablesWithoutAModel(t *testing.T) {
	for text, want := range map[string]string{
		"x\n-1.5\n2\n":                         `[{"x":-1.5},{"x":2}]`,
		"re\u0301gion\nZürich\nZu\u0308rich\n": `[{"région":"Zürich"},{"région":"Zürich"}]`,
		"outage,x\nfull,1\nfull,1\n":           `[{"outage":"full","x":1},{"outage":"full","x":1}]`,
		"x\nNA\n-\n10\n":                       `[{},{},{"x":10}]`,
		"a, s;b, s\n18,5;12,5\n":               `[{"a_s":18.5,"b_s":12.5}]`,
		"Title\n\nx\n1\n":                      `[{"x":1}]`,
		"link\n4G\n5G\nNA\n4g\n":               `[{"link":"4G"},{"link":"5G"},{"link":"NA"},{"link":"4G"}]`,
	} {
		q, records, err := read(text)
		if got, _ := json.Marshal(records); err != nil || string(got) != want || len(q.Models) != 0 {
			t.Errorf("%q: got %s, %v", text, got, err)
		}
	}
}

func FuzzRead(f *testing.F) {
	f.Add(sample)
	f.Add("Title\n" + replaced(",", ";", ".", ","))
	f.Fuzz(func(t *testing.T, text string) {
		q, records, err := read(text)
		if err != nil {
			return
		}
		for _, r := range records {
			if err := q.Check(r); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestNothingIsMisreadInSilence(t *testing.T) {
	const head, rows = "region,uplink\n", "north,10\nsouth,20\nnorth,30\n"
	for text, want := range map[string]string{
		head + rows + "Total,60\nSource: survey,\n":             `line 5: region: "Total" looks like a summary`,
		head + "Total,60\n" + rows:                              `line 2: region: "Total" looks like a summary`,
		head + rows + "Total,60\nAverage,20\nMax,30\n":          `line 5: region: "Total" looks like a summary`,
		head + rows + "Max,30\n":                                `line 5: region: "Max" looks like a summary`,
		head + rows + "Total,65\nwest,5\n":                      `line 5: region: "Total" looks like a summary`,
		head + rows + "Average,20\nwest,5\n":                    `line 5: region: "Average" looks like a summary`,
		head + rows + "Subtotal,60\n" + rows + "Subtotal,60\n":  `line 5: region: "Subtotal" looks like a summary`,
		head + "north,10\nTotal,10\nsouth,25\nTotal,25\n":       `line 3: region: "Total" looks like a summary`,
		head + rows + "Total,55\n" + rows + "Total,70\n" + rows: `line 5: region: "Total" looks like a summary`,
		head + rows + "north mean,25\n" + rows:                  `line 5: region: "north mean" looks like a summary`,
		head + rows + ",60\n":                                   `line 5: uplink: "60" looks like a summary`,
		head + rows + "Overall average,20\n":                    `line 5: region: "Overall average" looks like a summary`,
		head + rows + "All regions,20\n":                        `line 5: region: "All regions" looks like a summary`,
		head + rows + ",60.1\n,20\n":                            `line 5: uplink: "60.1" looks like a summary`,
		head + rows + "Measured in January 2027,\n":             `line 5: region: "Measured in January 2027" looks like a note`,
		"kbit;loss\n1.024;0.5\n768;0\n":                         `line 2: kbit: the point in "1.024"`,
		"region\tkbit\nnorth\t16.000\n":                         `line 2: kbit: the point in "16.000"`,
		head + rows + ",5\n,65\n":                               `line 6: uplink: "65" looks like a summary`,
		head + rows + "All regions,21\n":                        `line 5: region: "All regions" looks like a summary`,
		head + rows + "Measured in January,\n":                  `line 5: region: "Measured in January" looks like a note`,
		head + rows + ",20\n":                                   `line 5: uplink: "20" looks like a summary`,
		head + rows + "Yhteensä,60\n":                           `line 5: uplink: "60" looks like a summary`,
		head + rows + "Source: survey,\n":                       `line 5: region: "Source: survey" looks like a note`,
		"region;kbit\nnorth;1.200\nsouth;950\n":                 `line 2: kbit: the point in "1.200"`,
		"region;kbit\nnorth;1.250\nsouth;16.384\n":              `line 2: kbit: the point in "1.250"`,
		"region\tkbit\nnorth\t1.024\nsouth\t950\n":              `line 2: kbit: the point in "1.024"`,
		"kbit,loss\n950,0.5\n16.000,0\n":                        `line 3: kbit: the point in "16.000"`,
		"kbit,bands\n\"1,200\",\"2,5\"\n950,5\n":                `line 2: kbit: the comma in "1,200"`,
		head + "north,10Mbps\nsouth,20Mbps\n":                   `line 2: uplink: "10Mbps" is not a plain number`,
		head + "north,10 °C\nsouth,20 °C\n":                     `line 2: uplink: "10 °C" is not a plain number`,
		"uplink\nabout 18.5\n42\n7\n":                           `line 2: "about 18.5" may be a record or the column's name`,
		"uplink\n#DIV/0!\n42\n7\n":                              `line 2: "#DIV/0!" may be a record or the column's name`,
		"Title\n\nuplink\ninf\n42\n":                            `line 4: "inf" may be a record or the column's name`,
		"Title\nuplink\n42\n":                                   `if line 1 is a title, remove it or put an empty line under it`,
		head + "north,<5\nsouth,~20\n":                          `line 2: uplink: "<5" is not a plain number`,
	} {
		if _, _, err := read(text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestASummaryOfEachGroupIsNoRouter(t *testing.T) {
	const head, north, south = "region,uplink,loss\n", "north,10,0.01\nnorth,25,0.04\nnorth,8,0.02\n", "south,50,0.04\nsouth,18,0.08\n"
	for _, rows := range [][2]string{
		{"Total,43,0.0233", "Total,68,0.06"}, {"Subtotal,43,0.02", "Subtotal,68,0.06"}, {"Average,14,0.02", "Average,34,0.06"},
		{"north mean,14.3,0.02", "south mean,34,0.06"}, {"Max,25,0.04", "Max,50,0.08"}, {"Min,8,", "Min,18,"},
		{"Median,10,0.02", "Median,34,0.06"}, {"Count,3,3", "Count,2,2"},
	} {
		a, b := rows[0]+"\n", rows[1]+"\n"
		for text, line := range map[string]int{north + a + south + b: 5, north + a + south + b + b: 5, a + north + b + south: 2} {
			label, _, _ := strings.Cut(a, ",")
			if _, _, err := read(head + text); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("line %d: region: %q looks like a summary", line, label)) {
				t.Errorf("%q: got %v", text, err)
			}
		}
	}
}

func TestASummaryThatShowsNothingHidesNoOthers(t *testing.T) {
	const groups = "region,uplink\nnorth,10\nnorth,30\nTotal,40\nAverage,20\nsouth,20\nsouth,60\nTotal,80\nAverage,40\n"
	averages := strings.NewReplacer("Total,40\n", "", "Total,80\n", "").Replace(groups)
	for _, text := range []string{averages + "west,0\nAverage,0\n", averages + "west,\nAverage,\n", averages + "Max,60\nAverage,30\nMax,60\n", groups + "Total,120\nAverage,30\n"} {
		if _, _, err := read(text); !strings.Contains(fmt.Sprint(err), "looks like a summary") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestRoutersThatResembleSomethingElseAreKept(t *testing.T) {
	for _, text := range []string{
		"uplink,loss\n10,0.1\n-,-\n20,0.2\n",
		"region,uplink\nnorth,10\nsouth,20\neast,30\n",
		"region,uplink\nnorth,10\nsouth,20\neast,30\nnorth,60\n",
		"region,uplink\nnorth,0\nsouth,0\neast,0\n,0\n",
		"region,uplink\nnorth,1.125\nsouth,2\nwest,\n",
		"gateway,seen\n::,--:--\n::,-\nlan,noon\n",
		"uplink;loss\n1.125;0.5\n2.000;0\n",
	} {
		if _, records, err := read(text); err != nil || len(records) != strings.Count(text, "\n")-1 {
			t.Errorf("%q: got %d records, %v", text, len(records), err)
		}
	}
}

func TestARouterThatMayBeASummaryIsRefusedWithAWayOut(t *testing.T) {
	for _, text := range []string{
		"plan,uplink\nDSL,20\nCable,100\nFiber Max,100\nCable,100\nDSL,20\nFiber Max,100\nDSL,20\n",
		"region,loss\nnorth,0.01\nsouth,0.02\nAll Saints,0.02\nnorth,0.01\nsouth,0\nAll Saints,0.01\nwest,0.03\n",
		"region,uplink\nAll Saints,3\nnorth,20\nsouth,9\nbelow average,90\nNew South Wales,\n",
		"grade,uplink\npoor,1\naverage,20\ngood,90\n",
		"grade,uplink\npoor,10\naverage,20\ngood,30\npoor,10\naverage,20\ngood,30\npoor,10\naverage,20\ngood,30\n",
		"grade,uplink\ngood,50\naverage,50\npoor,10\naverage,10\n",
		"isp,uplink\na,100\nTotal Play,100\nb,100\nTotal Play,100\n",
		"plan,uplink\nbasic,10\nplus,50\nmax,100\nbasic,10\nplus,50\nmax,100\n",
		"outage,x\ntotal,1\ntotal,1\n",
		"uplink\n10\n20\n30\n60\n",
	} {
		if _, _, err := read(text); !strings.HasPrefix(fmt.Sprint(err), "line ") || !strings.Contains(fmt.Sprint(err), "--every-row") {
			t.Errorf("%q: got %v", text, err)
		}
		if table, err := (Types{EveryRow: true}).parse(text); err != nil || len(table.Records) != strings.Count(text, "\n")-1 {
			t.Errorf("%q: got %d records, %v", text, len(table.Records), err)
		}
	}
}

func TestASubtotalInAnotherLanguageIsNoRouter(t *testing.T) {
	for _, text := range []string{
		"region,uplink\nnorth,10\nnorth,25\nYhteensä,35\nsouth,50\nsouth,18\nYhteensä,68\n",
		"region,uplink\nnorth,10\nnorth,10\n小計,20\neast,7\n小計,7\nsouth,50\nsouth,18\n小計,68\n合計,95\n",
		"region,uplink\nnorth,10\nnorth,25\nnorth Ergebnis,35\nsouth,50\nsouth,18\nsouth Ergebnis,68\n",
		"name,region,uplink,loss\na,north,10,0.01\nb,north,25,0.03\n,Итого,35,0.02\nc,south,50,0\nd,south,18,0.02\n,Итого,68,0.01\n,Итого,103,0.015\n",
		"region,uplink\nnorth,10\nnorth,25\nMoyenne,17.5\nsouth,50\nsouth,18\nMoyenne,34\n",
	} {
		if _, _, err := read(text); !strings.HasPrefix(fmt.Sprint(err), "line 4") || !strings.Contains(fmt.Sprint(err), "--every-row") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func TestRoutersSeldomPassForSubtotals(t *testing.T) {
	const files = 2000
	chance, refused := rand.New(rand.NewPCG(2262, 0)), 0
	for range files {
		text := "region,uplink\n"
		for range 6 + chance.IntN(60) {
			text += fmt.Sprintf("r%c,%d\n", 'a'+chance.IntN(8), []int{10, 20, 50, 50, 100, 100}[chance.IntN(6)])
		}
		if _, _, err := read(text + "ra,10\n"); err != nil {
			refused++
		}
	}
	if refused > files/500 {
		t.Errorf("%d files of %d were refused", refused, files)
	}
	t.Log(refused)
}

func TestTheWidestFileIsRead(t *testing.T) {
	var text strings.Builder
	for i := range MaxColumns {
		fmt.Fprintf(&text, "x%d,", i)
	}
	for row := range bins {
		text.WriteString("\n" + strings.Repeat(fmt.Sprint(row, ","), MaxColumns))
	}
	if q, _, err := read(text.String()); err != nil || len(q.Fields) != MaxColumns {
		t.Error(err)
	}
}
