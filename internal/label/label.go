// Package label is how a folder's labels are shown, to members and to administrators.
package label

import (
	"time"

	"vouch/internal/wire"
)

// Row is one label.
type Row struct {
	Name   string    `json:"name"`
	Time   time.Time `json:"time"`
	Device string    `json:"device"`
	User   string    `json:"user"`
}

// Headings are those of Cells.
var Headings = []string{"NAME", "ADDED", "BY"}

// Cells is the row in a table.
func (r Row) Cells() []string {
	return []string{r.Name, r.Time.Local().Format(time.DateTime), wire.Author(r.User, r.Device)}
}

// Rows keeps their order.
func Rows(labels *wire.Labels) (rows []Row) {
	for _, l := range labels.GetAll() {
		rows = append(rows, Row{l.Name, time.Unix(0, l.TimeNs).UTC(), l.Device, l.User})
	}
	return rows
}
