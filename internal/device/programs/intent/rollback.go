package intent

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/tree"
)

// NoteLostSaves follows Load, with the last op of each file that the state has lost unsent.
func (j *Judge) NoteLostSaves(ops map[tree.Key][]byte) {
	for k, op := range ops {
		var id seen.ID
		copy(id[:], op)
		j.seen.LoseUnsent(k.ID, id)
		if e := j.core.Get(k); e.Exists() && e.InAgreement() {
			j.seen.ShowRevision(e.ID, entry.SumOf(e.Saved.Content), false)
		}
	}
}
