package setaside

import "strings"

// CopyReason is that of a file which was made from a held one, and never fsynced.
const CopyReason = "replaced: it was made from a held file, and was then replaced or deleted"

// A job that makes such copies again and again must not fill the disk.
const (
	maxCopies   = 256 << 20
	minCopyCost = 256 << 10
)

const tooManyCopies = "it was made from a held file with no fsync, and was replaced or deleted. It was not kept, since quarantine is full of such copies"

// isOneCopyTooMany runs with the core unlocked.
func (l *List) isOneCopyTooMany(job *Errand) bool {
	if job.Reason != CopyReason {
		return false
	}
	items, _ := l.Quarantine.List() // In doubt it is kept.
	used := int64(0)
	for _, item := range items {
		if strings.HasPrefix(item.Reason, CopyReason) {
			used += max(item.Size, minCopyCost)
		}
	}
	return used >= maxCopies
}
