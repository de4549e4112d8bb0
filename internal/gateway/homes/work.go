package homes

import (
	"cmp"
	"slices"

	"vouch/internal/wire"
)

const (
	// messageBytes is as dear to a gateway as one message.
	messageBytes = 16 << 10
	// storeCopies is how often a save crosses its author's gateway, apart from deliveries.
	storeCopies = 4
	// reported is how many folders a gateway names. The rest are light enough for hashing to spread.
	reported = 64
)

// Cost is what one copy of these revisions costs a gateway, in bytes. A large file
// counts for little, since it is over before any folder could move.
func Cost(revisions []*wire.Revision) (bytes int) {
	for _, revision := range revisions {
		if bytes += messageBytes; revision.WroteContent() {
			bytes += int(min(revision.Content.GetSize(), wire.MaxInlineBlockBytes))
		}
	}
	return bytes
}

// Work is a gateway's part in saves of that cost. Summed over gateways, it does not depend on where members are.
func Work(cost float64, subscribers, members int) float64 {
	return cost * float64(subscribers) * (1 + storeCopies/float64(max(members, subscribers)))
}

// Summarize returns the work of all the folders, and the busiest of them.
func Summarize(folders []*wire.FolderWork) (total float64, busiest []*wire.FolderWork) {
	for _, folder := range folders {
		total += folder.Work
	}
	slices.SortFunc(folders, busiestFirst)
	return total, folders[:min(len(folders), reported)]
}

func busiestFirst(a, b *wire.FolderWork) int {
	return cmp.Or(cmp.Compare(b.Work, a.Work), cmp.Compare(a.Folder, b.Folder))
}

// IsHeavy reports whether so much work may be what keeps a gateway's machine busy.
func IsHeavy(work float64) bool { return work >= easyWork }
