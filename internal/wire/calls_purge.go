package wire

import (
	"slices"

	"vouch/internal/identity"
	"vouch/internal/rpc"
)

// WasPurged is why every op that would bring a purged file back is refused.
const WasPurged = "an administrator has purged the file"

// MetaPurge returns once nothing is left of the file's history.
var MetaPurge = rpc.NewCall[PurgeCommand, Empty](275, "meta.purge", identity.Admin)

// purgeAuthor is no device's or administrator's name, since those have no spaces.
const purgeAuthor = "a purge" + AdministratorSuffix

// CreditPurges returns revisions as devices are told them: a purged file's deletions are the purge's, whoever made what they stand for.
// Devices up to the sixth release crash at the deletion of a file that they do not know, if its author has just overwritten another.
func CreditPurges(revisions []*Revision) []*Revision {
	purged := map[uint64]bool{}
	for _, r := range revisions {
		if r.Purge != nil {
			purged[r.File] = true
		}
	}
	if len(purged) == 0 {
		return revisions
	}
	told := slices.Clone(revisions)
	for i, r := range told {
		if r.Deleted && purged[r.File] {
			told[i] = r.CloneVT()
			told[i].Device, told[i].User = purgeAuthor, ""
		}
	}
	return told
}
