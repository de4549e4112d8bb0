package device

import (
	"slices"

	"vouch/internal/device/front/socket"
	"vouch/internal/device/rules/report"
)

// CallMatters lists the problems that a person has to see to.
const CallMatters socket.Call[socket.None, []report.Problem] = "matters"

// matters leaves out colleagues' conflicts, and does not wait for the mount, since it is asked again and again.
func (d *Device) matters() []report.Problem {
	status := d.Status()
	all := slices.DeleteFunc(status.Problems, func(p report.Problem) bool { return p.Kind == 0 })
	if status.Conflicts == 0 {
		return all
	}
	for _, c := range d.core.Conflicts() {
		message := "a colleague's save has kept the name"
		if c.IsOvertaken {
			message += ", and it has been saved again since"
		}
		if c.Own && c.Original != "" {
			all = append(all, report.Problem{Kind: report.InConflict, Path: c.Path, Message: message + ". The one that you give up stays in the history", Tag: c.Tag})
		}
	}
	return all
}
