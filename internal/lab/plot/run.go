package plot

import (
	"cmp"
	"errors"
	"fmt"
	"image/color"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"

	"tidepool.example/tidepool/internal/lab/check"
	"tidepool.example/tidepool/internal/lab/rig"
)

const panelHeight = 4.2 * vg.Centimeter

// panel is one row of a run's chart. Its times are in epoch lengths.
type panel struct {
	label    string
	fromZero bool
	lines    []line
	bars     []bars
}

// bars are intervals around points.
type bars struct {
	label  string
	colour color.Color
	width  vg.Length
	plotter.XYs
	plotter.YErrors
}

func (b *bars) add(at, low, high float64) {
	b.XYs, b.YErrors = append(b.XYs, plotter.XY{X: at, Y: low}), append(b.YErrors, struct{ Low, High float64 }{0, high - low})
}

func (l *line) add(x, y float64) { l.points = append(l.points, plotter.XY{X: x, Y: y}) }

// DrawRun writes the chart of a run on real processes.
func DrawRun(s *rig.Summary, path string) error {
	largest, others := bySide(s.Showings)
	count := func(s check.Showing) check.Compared { return s.Count }
	panels := []panel{
		figurePanel("count, largest side", largest, count),
		figurePanel("its mean uplink", largest, func(s check.Showing) check.Compared { return s.Mean }),
	}
	if len(others) > 0 {
		panels = append(panels, figurePanel("count, other sides", others, count))
	}
	cpu := loadPanel("CPU, %", s.Load, func(l rig.LoadSample) rig.Spread { return l.Busy })
	panels = append(panels, answeredPanel(s), loadPanel("packets sent a second", s.Load, func(l rig.LoadSample) rig.Spread { return l.Sent }), cpu)

	plots, legends := make([][]*plot.Plot, len(panels)), make([]plot.Legend, len(panels))
	for i, panel := range panels {
		p, err := panel.plot(s, i == 0)
		if err != nil {
			return err
		}
		plots[i], legends[i], p.Legend = []*plot.Plot{p}, p.Legend, plot.NewLegend()
	}
	plots[0][0].Title.Text = fmt.Sprintf("%s: %d processes on %d machines, %d of %d answers wrong", s.Scenario, s.Nodes, s.Machines, s.Wrong, s.AnswersChecked)
	plots[len(plots)-1][0].X.Label.Text = fmt.Sprintf("epochs of %g s", s.EpochSeconds)
	return paint(path, vg.Length(len(panels))*panelHeight, func(canvas draw.Canvas) {
		tiles := draw.Tiles{Rows: len(plots), Cols: 1, PadY: margin, PadTop: margin, PadBottom: margin, PadLeft: margin, PadRight: legendWidth}
		for i, row := range plot.Align(plots, tiles, canvas) {
			plots[i][0].Draw(row[0])
			row[0].Min.X, row[0].Max.X = width-legendWidth+margin, width
			legends[i].Draw(row[0])
		}
	})
}

// bySide takes an answer for the largest side's if it has over half of the run's highest count, and keeps one of those for each epoch.
func bySide(all []check.Showing) (largest, others []check.Showing) {
	order := func(a, b check.Showing) int { return cmp.Or(cmp.Compare(a.End, b.End), b.Nodes-a.Nodes) }
	most := 0.0
	for _, s := range all {
		most = max(most, s.Count.Value)
	}
	for _, s := range slices.SortedFunc(slices.Values(all), order) {
		if 2*s.Count.Value <= most {
			others = append(others, s)
		} else if len(largest) == 0 || largest[len(largest)-1].End < s.End {
			largest = append(largest, s)
		}
	}
	return largest, others
}

func figurePanel(label string, showings []check.Showing, of func(check.Showing) check.Compared) panel {
	truth := bars{label: "truth, with its blurs", colour: color.Gray{190}, width: 7}
	bounds, served := bars{label: "bounds", colour: palette[0], width: 1}, line{label: "served", marked: true, unjoined: true}
	for _, s := range showings {
		if f := of(s); f.Served && f.TrueLow <= f.TrueHigh {
			truth.add(s.End, f.TrueLow, f.TrueHigh)
			bounds.add(s.End, f.Low, f.High)
			served.add(s.End, f.Value)
		}
	}
	return panel{label: label, lines: []line{served}, bars: []bars{truth, bounds}}
}

func answeredPanel(s *rig.Summary) panel {
	answered, overflowing := line{label: "routers that answered", marked: true}, line{label: "machines with a full socket", colour: 1, thin: true}
	for _, e := range s.Epochs {
		answered.add(e.End, 100*float64(e.Answered)/float64(max(e.Eligible, 1)))
	}
	for _, l := range s.Load {
		overflowing.add(l.At, 100*float64(l.Overflowing)/float64(s.Machines))
	}
	return panel{label: "%", fromZero: true, lines: []line{answered, overflowing}}
}

func loadPanel(label string, samples []rig.LoadSample, of func(rig.LoadSample) rig.Spread) panel {
	most, median := line{label: "highest machine", colour: 4, thin: true}, line{label: "median machine", thin: true}
	for _, l := range samples {
		most.add(l.At, of(l).Most)
		median.add(l.At, of(l).Median)
	}
	return panel{label: label, fromZero: true, lines: []line{most, median}}
}

func (n panel) plot(s *rig.Summary, nameFaults bool) (*plot.Plot, error) {
	p := newPlot()
	p.Y.Label.Text = n.label
	var errs []error
	for _, b := range n.bars {
		errs = append(errs, b.addTo(p))
	}
	for _, l := range n.lines {
		errs = append(errs, l.addTo(p))
	}
	if p.Y.Min > p.Y.Max { // nothing was served
		p.Y.Min, p.Y.Max = 0, 1
	}
	room := cmp.Or((p.Y.Max-p.Y.Min)/10, 1)
	if p.Y.Min, p.Y.Max = p.Y.Min-room, p.Y.Max+room; n.fromZero {
		p.Y.Min = 0
	}
	errs = append(errs, markFaults(p, s.Costs, nameFaults))
	if p.X.Min, p.X.Max = 0, 2+float64(s.EpochsChecked-1)/float64(cmp.Or(s.IDsPerEpoch, 2)); len(s.Load) > 0 {
		p.X.Min = s.Load[0].At
	}
	return p, errors.Join(errs...)
}

func (b bars) addTo(p *plot.Plot) error {
	drawn, err := plotter.NewYErrorBars(b)
	if err != nil {
		return err
	}
	drawn.Color, drawn.Width, drawn.CapWidth = b.colour, b.width, max(b.width, 4)
	p.Add(drawn)
	p.Legend.Add(b.label, &plotter.Line{LineStyle: drawn.LineStyle})
	return nil
}

// markFaults draws a line at each fault. Their names take turns at four heights, so that near ones can be read.
func markFaults(p *plot.Plot, faults []rig.Cost, named bool) error {
	var names plotter.XYLabels
	low, high := p.Y.Min, p.Y.Max
	for i, f := range faults {
		mark := &plotter.Line{XYs: plotter.XYs{{X: f.At, Y: low}, {X: f.At, Y: high}}, LineStyle: plotter.DefaultLineStyle}
		mark.Color, mark.Dashes = palette[1], []vg.Length{2, 2}
		p.Add(mark)
		names.XYs = append(names.XYs, plotter.XY{X: f.At, Y: low + (high-low)*float64(i%4)/6})
		names.Labels = append(names.Labels, " "+string(f.Kind))
	}
	labels, err := plotter.NewLabels(names)
	if err == nil && named {
		p.Add(labels)
	}
	return err
}
