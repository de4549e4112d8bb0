package intent

import "vouch/internal/device/rules/finished"

// IsClear reports a program against whose next files nothing counts that a restart would forget. Only an open can change that.
func (j *Judge) IsClear(p Process) bool {
	for n := range j.core.Drafts() {
		if anyOf(n.Handles(), func(h *Handle) bool { return h.Use == nil && (h.Opener == p || n.Draft().StaysHeld()) }) {
			return false
		}
	}
	return j.ledger.Intake(finished.ID(p)) == nil && !j.cfg.Aftermath.HasReader(finished.ID(p))
}
