// Package plot draws the benchmarks' charts as SVG.
package plot

import (
	"bytes"
	"fmt"
	"html"
	"math"
	"slices"
)

const (
	width     = 900
	lineColor = "#d0d7de"
)

// canvas collects SVG elements.
type canvas struct{ bytes.Buffer }

func (c *canvas) drawText(x, y float64, attributes, text string) {
	fmt.Fprintf(c, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, attributes, html.EscapeString(text))
}

func (c *canvas) drawLine(x1, y1, x2, y2 float64, color string) {
	fmt.Fprintf(c, "<path d=\"M%.1f %.1fL%.1f %.1f\" stroke=\"%s\"/>\n", x1, y1, x2, y2, color)
}

func (c *canvas) renderDocument(height float64, caption string) []byte {
	c.drawText(10, height-10, `fill="#57606a" font-size="11"`, caption)
	return fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %.0f" width="%[1]d" font-family="sans-serif" font-size="12">`+
		"\n<rect width=\"100%%\" height=\"100%%\" fill=\"white\"/>\n%[3]s</svg>\n", width, height, c.Bytes())
}

// Bar shows the median and the range of Values, which is sorted and not empty.
type Bar struct {
	Label       string
	Values      []float64
	Highlighted bool
}

// Panel is a horizontal bar chart.
type Panel struct {
	Title string
	Bars  []Bar
}

// DrawBars lays out panels in two columns.
func DrawBars(panels []Panel, caption string) []byte {
	const labelWidth, barWidth, rowHeight = 165, 225, 19
	var c canvas
	top := 0.0
	for pair := range slices.Chunk(panels, 2) {
		bottom := top
		for column, panel := range pair {
			left, y, largest := float64(column)*width/2+labelWidth, top+24, 1e-9
			c.drawText(left-labelWidth+10, y, `font-weight="bold"`, panel.Title)
			for _, bar := range panel.Bars {
				for _, value := range bar.Values {
					if !math.IsInf(value, 1) {
						largest = max(largest, value)
					}
				}
			}
			scale := func(value float64) float64 { return min(value/largest, 1) * barWidth }
			for _, bar := range panel.Bars {
				y += rowHeight
				color, median, highest := "#afb8c1", bar.Values[len(bar.Values)/2], bar.Values[len(bar.Values)-1]
				if bar.Highlighted {
					color = "#2f81f7"
				}
				c.drawText(left-6, y, `text-anchor="end"`, bar.Label)
				fmt.Fprintf(&c, "<rect x=\"%.1f\" y=\"%.1f\" width=\"%.1f\" height=\"14\" fill=\"%s\"/>\n", left, y-11, scale(median), color)
				c.drawLine(left+scale(bar.Values[0]), y-4, left+scale(highest), y-4, "black")
				c.drawText(left+scale(highest)+5, y, "", fmt.Sprintf("%.0f", median))
			}
			bottom = max(bottom, y+8)
		}
		top = bottom
	}
	return c.renderDocument(top+30, caption)
}

// Point is a delay in milliseconds, possibly infinite, at a time in seconds.
type Point struct{ Second, Milliseconds float64 }

// Series is one line of a timeline.
type Series struct {
	Label, Color string
	Points       []Point
}

// Marker is a labelled vertical line.
type Marker struct {
	Second float64
	Label  string
}

// DrawTimeline draws delay from 1 ms to 10 s on a logarithmic axis. Larger
// values, and infinite ones, are drawn at the top.
func DrawTimeline(title string, series []Series, markers []Marker, caption string) []byte {
	const left, right, top, bottom = 70.0, width - 20.0, 60.0, 400.0
	var c canvas
	duration := 1.0
	for _, line := range series {
		for _, point := range line.Points {
			duration = max(duration, point.Second)
		}
	}
	scaleX := func(second float64) float64 { return left + max(second, 0)/duration*(right-left) }
	scaleY := func(delay float64) float64 { return bottom - math.Log10(min(max(delay, 1), 1e4))/4*(bottom-top) }
	c.drawText(10, 20, `font-weight="bold" font-size="14"`, title)
	for _, delay := range []float64{1, 3, 10, 30, 100, 300, 1000, 3000, 10000} {
		c.drawLine(left, scaleY(delay), right, scaleY(delay), lineColor)
		c.drawText(left-6, scaleY(delay)+4, `text-anchor="end"`, fmt.Sprintf("%.0f ms", delay))
	}
	for second, step := 0.0, 10*math.Ceil(duration/150); second <= duration; second += step {
		c.drawText(scaleX(second), bottom+16, `text-anchor="middle"`, fmt.Sprintf("%.0f s", second))
	}
	for _, marker := range markers {
		x := scaleX(marker.Second)
		c.drawLine(x, top, x, bottom, "#57606a")
		c.drawText(x-4, bottom-4, fmt.Sprintf(`font-size="11" transform="rotate(-90 %.1f %.1f)"`, x-4, bottom-4), marker.Label)
	}
	legendX := left
	for _, line := range series {
		c.drawText(legendX, 44, `fill="`+line.Color+`"`, "— "+line.Label)
		legendX += 6.3*float64(len(line.Label)) + 30
		c.WriteString(`<polyline fill="none" stroke-width="1.5" stroke="` + line.Color + `" points="`)
		for _, point := range line.Points {
			fmt.Fprintf(&c, "%.1f,%.1f ", scaleX(point.Second), scaleY(point.Milliseconds))
		}
		c.WriteString("\"/>\n")
	}
	return c.renderDocument(bottom+48, caption)
}
