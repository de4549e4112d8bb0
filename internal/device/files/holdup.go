package files

import (
	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
)

func (c *Core) reportHoldup(s *report.Status, f *folder) {
	holdup := f.queue.Holdup()
	if holdup.Behind == 0 || !c.connected.Load() {
		return
	}
	path := tree.PathOfOp(view{c}, holdup.Op.view())
	for k := range c.due {
		if holdup.Turn != 0 && c.get(k).view().GetTurn() == holdup.Turn {
			path = c.path(c.get(k))
		}
	}
	s.Holdups = append(s.Holdups, report.Holdup{Path: path, Reason: holdup.Reason, Bytes: holdup.Bytes, Behind: holdup.Behind})
}
