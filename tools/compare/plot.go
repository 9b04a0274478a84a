package main

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"strings"

	"github.com/homestead-db/homestead/internal/lab/bench/results"
	"github.com/homestead-db/homestead/internal/lab/workload"
)

// The plot's geometry, in pixels.
const (
	panelWidth, panelHeight = 380, 260
	marginLeft, marginTop   = 50, 70
	marginBottom, panelGap  = 50, 70
	gridLines               = 4
)

// colours can be told apart by the colour-blind.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"}

// plot draws write and read p99 against load, side by side.
func plot(trials []trial, limits workload.Pass) []byte {
	var series [][]trial
	topRate := 1.0
	for i, t := range trials {
		if i == 0 || t.store != trials[i-1].store {
			series = append(series, nil)
		}
		series[len(series)-1] = append(series[len(series)-1], t)
		topRate = max(topRate, t.Rate)
	}
	var svg bytes.Buffer
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">
<rect width="100%%" height="100%%" fill="white"/>
`, marginLeft+2*panelWidth+panelGap+30, marginTop+panelHeight+marginBottom)
	for i, s := range series {
		fmt.Fprintf(&svg, `<text x="%d" y="22" fill="%s" font-size="14">● %s</text>`+"\n",
			marginLeft+160*i, colours[i%len(colours)], html.EscapeString(s[0].store))
	}
	step := math.Pow(10, math.Floor(math.Log10(topRate/gridLines)))
	topRate = math.Ceil(topRate/gridLines/step) * step * gridLines
	panel{marginLeft, "Write p99, ms", topRate, *limits.WriteP99Millis, func(t trial) results.Millis { return t.Writes.P99 }}.draw(&svg, series)
	panel{marginLeft + panelWidth + panelGap, "Read p99, ms", topRate, *limits.ReadP99Millis, func(t trial) results.Millis { return t.Reads.P99 }}.draw(&svg, series)
	svg.WriteString("</svg>\n")
	return svg.Bytes()
}

// A panel shows waits up to twice their limit. Longer ones sit, hollow, on its
// top edge.
type panel struct {
	left           int
	title          string
	topRate, limit float64
	p99            func(trial) results.Millis
}

func (p panel) x(rate float64) float64 { return panelWidth * rate / p.topRate }

func (p panel) y(millis float64) float64 { return panelHeight * (1 - min(1, millis/(2*p.limit))) }

func (p panel) draw(svg *bytes.Buffer, series [][]trial) {
	line := func(format string, args ...any) { fmt.Fprintf(svg, format+"\n", args...) }
	line(`<g transform="translate(%d %d)">`, p.left, marginTop)
	line(`<text y="-14" font-weight="bold">%s</text>`, p.title)
	line(`<text x="%d" y="%d" text-anchor="middle">thousand operations a second</text>`, panelWidth/2, panelHeight+38)
	for i := range gridLines + 1 {
		millis, rate := 2*p.limit*float64(i)/gridLines, p.topRate*float64(i)/gridLines
		line(`<path d="M0 %.1fH%dM%.1f 0V%d" stroke="#e4e4e4"/>`, p.y(millis), panelWidth, p.x(rate), panelHeight)
		line(`<text x="-8" y="%.1f" text-anchor="end">%g</text>`, p.y(millis)+4, millis)
		line(`<text x="%.1f" y="%d" text-anchor="middle">%g</text>`, p.x(rate), panelHeight+18, rate/1000)
	}
	line(`<path d="M0 %.1fH%d" stroke="#555" stroke-dasharray="5 4"/>`, p.y(p.limit), panelWidth)
	line(`<text x="%d" y="%.1f" text-anchor="end" fill="#555">limit</text>`, panelWidth-4, p.y(p.limit)-5)
	for i, s := range series {
		var points, marks strings.Builder
		colour := colours[i%len(colours)]
		for _, t := range s {
			x, y, fill := p.x(t.Rate), p.y(float64(p.p99(t))), colour
			if y == 0 {
				fill = "white"
			}
			fmt.Fprintf(&points, "%.1f,%.1f ", x, y)
			fmt.Fprintf(&marks, `<circle cx="%.1f" cy="%.1f" r="3.5" fill="%s"/>`, x, y, fill)
		}
		line(`<g stroke="%s" stroke-width="2"><polyline points="%s" fill="none"/>%s</g>`, colour, &points, &marks)
	}
	line(`</g>`)
}
