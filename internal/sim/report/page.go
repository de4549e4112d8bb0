package report

import (
	"embed"
	"html/template"
	"io"
	"strings"
)

//go:embed page.html plot.svg
var sources embed.FS

// render parses on each call, since every simulated device would otherwise keep the templates.
func render(out io.Writer, name string, data any) error {
	return template.Must(template.ParseFS(sources, "*")).ExecuteTemplate(out, name, data)
}

// WriteHTML writes the plot and the text as one page.
func (r *Report) WriteHTML(out io.Writer) error {
	var text strings.Builder
	if err := r.WriteText(&text); err != nil {
		return err
	}
	return render(out, "page.html", map[string]any{"Report": r, "Text": text.String(), "Plot": r.plot()})
}
