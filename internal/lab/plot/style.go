package plot

import (
	"bytes"
	"fmt"
	"image/color"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
)

const (
	width  = 24 * vg.Centimeter
	height = 11 * vg.Centimeter
	// legendWidth is kept free to the right of the axes, so that no label covers a line.
	legendWidth = 6 * vg.Centimeter
	margin      = 3 * vg.Millimeter
)

// palette is from Okabe and Ito's, which colour-blind readers can tell apart.
var palette = [...]color.RGBA{{0, 114, 178, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}, {230, 159, 0, 255}}

// chart is a plot's content, with one horizontal line for the limit that applies.
type chart struct {
	file, title string
	x, y        axis
	lines       []line
	limit       float64
	limitLabel  string
}

// axis starts at zero unless it is logarithmic.
type axis struct {
	label string
	log   bool
}

type line struct {
	label          string
	points         plotter.XYs
	colour         int
	dashed, marked bool
	thin, unjoined bool
}

func newPlot() *plot.Plot {
	p, grid := plot.New(), plotter.NewGrid()
	p.Title.Padding = vg.Points(8)
	p.Legend.Top, p.Legend.Left, p.Legend.Padding = true, true, vg.Points(4)
	grid.Horizontal.Color, grid.Vertical.Color = color.Gray{225}, color.Gray{225}
	p.Add(grid)
	return p
}

func (c chart) save(path string) error {
	p := newPlot()
	p.Title.Text = c.title
	for _, l := range c.lines {
		if err := l.addTo(p); err != nil {
			return err
		}
	}
	limit := plotter.NewFunction(func(float64) float64 { return c.limit })
	limit.Samples, limit.Dashes = 2, []vg.Length{1, 3}
	p.Add(limit)
	p.Legend.Add(c.limitLabel, limit)
	p.Y.Min, p.Y.Max = min(p.Y.Min, c.limit), 1.1*max(p.Y.Max, c.limit)
	c.x.apply(&p.X)
	c.y.apply(&p.Y)
	return render(p, path)
}

func (l line) addTo(p *plot.Plot) error {
	stroke, marks, err := plotter.NewLinePoints(l.points)
	if err != nil {
		return err
	}
	stroke.Color, stroke.Width = palette[l.colour%len(palette)], vg.Points(1.5)
	if l.dashed {
		stroke.Dashes = []vg.Length{5, 3}
	}
	if l.thin {
		stroke.Width /= 2
	}
	if l.unjoined {
		p.Legend.Add(l.label, marks)
	} else {
		p.Add(stroke)
		p.Legend.Add(l.label, stroke)
	}
	if l.marked {
		marks.Color, marks.Shape = stroke.Color, draw.CircleGlyph{}
		p.Add(marks)
	}
	return nil
}

func (a axis) apply(to *plot.Axis) {
	to.Label.Text = a.label
	if a.log {
		to.Min, to.Max = math.Pow(10, math.Floor(math.Log10(to.Min))), 1.2*to.Max
		to.Scale, to.Tick.Marker = plot.LogScale{}, plot.TickerFunc(logTicks)
	} else {
		to.Min, to.Tick.Marker = 0, plot.TickerFunc(evenTicks)
	}
}

// logTicks marks each power of ten, and on a short axis its double and fivefold too.
func logTicks(least, most float64) (ticks []plot.Tick) {
	for decade := least; decade <= most; decade *= 10 {
		for _, times := range []float64{1, 2, 5} {
			if v := times * decade; v <= most && (times == 1 || most/least < 1000) {
				ticks = append(ticks, plot.Tick{Value: v, Label: shortNumber(v)})
			}
		}
	}
	return ticks
}

// evenTicks marks multiples of a power of ten, from zero.
func evenTicks(_, most float64) (ticks []plot.Tick) {
	step := math.Pow(10, math.Floor(math.Log10(most/2)))
	for v := 0.0; v <= most; v += step {
		ticks = append(ticks, plot.Tick{Value: v, Label: shortNumber(v)})
	}
	return ticks
}

// shortNumber writes 0.01, 100, 10k or 4M.
func shortNumber(v float64) string {
	unit := ""
	switch {
	case v >= 1e6:
		v, unit = v/1e6, "M"
	case v >= 1e3:
		v, unit = v/1e3, "k"
	}
	return strconv.FormatFloat(v, 'f', -1, 32) + unit
}

func render(p *plot.Plot, path string) error {
	legend := p.Legend
	p.Legend = plot.NewLegend()
	return paint(path, height, func(canvas draw.Canvas) {
		p.Draw(draw.Crop(canvas, margin, -legendWidth, margin, -margin))
		legend.Draw(draw.Crop(canvas, width-legendWidth+margin, 0, 0, -4*margin))
	})
}

// paint writes a picture in the format that its name ends with.
func paint(path string, height vg.Length, content func(draw.Canvas)) error {
	image, err := draw.NewFormattedCanvas(width, height, strings.ToLower(strings.TrimPrefix(filepath.Ext(path), ".")))
	if err != nil {
		return fmt.Errorf("%s must end in .svg, .png or .pdf: %w", path, err)
	}
	canvas := draw.New(image)
	canvas.SetColor(color.White)
	canvas.Fill(canvas.Path())
	content(canvas)
	var picture bytes.Buffer
	if _, err := image.WriteTo(&picture); err != nil {
		return err
	}
	return os.WriteFile(path, picture.Bytes(), 0o644)
}
