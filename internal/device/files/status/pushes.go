package status

import (
	"strings"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
)

const lostPush = "git cannot fetch from this repository here, because a push from this device raced another and is now a conflict copy. " +
	"Rename that copy to a branch name of its own, or delete it, and then merge with git pull --no-rebase"

// LostPush reports a ref that has beaten this device's push, or the pack that it may be in by now.
// Git would take the branch for one that was rewritten, and a rebase would drop the pushed commits in silence.
func (r *Reporter) LostPush(ref tree.File) (_ report.Problem, isLost bool) {
	repository, isPacked := strings.CutSuffix(r.core.Path(ref), "/packed-refs")
	if !isPacked && !strings.Contains(r.core.Path(ref), "/refs/heads/") {
		return report.Problem{}, false
	}
	for _, copied := range r.ConflictCopies(ref.Folder) {
		path := r.core.Path(copied)
		if lost := !isPacked && copied.ConflictOf == ref.ID || isPacked && strings.HasPrefix(path, repository+"/refs/heads/"); lost && r.IsOwnCopy(copied) {
			return report.Problem{Path: path, Message: lostPush}, true
		}
	}
	return report.Problem{}, false
}
