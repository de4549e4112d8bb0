package race

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// maxBetweenHalves is how far apart in the log the two halves of a rename are looked for.
const maxBetweenHalves = 64

// IsRenamedOver reports whether a deletion is the second half of a rename, whose first was its author's last overwrite.
func IsRenamedOver(deleted, overwrite, deletion *wire.Revision) bool {
	return overwrite != nil && deleted != nil && deleted.Kind == wire.Kind_FILE && overwrite.File != deletion.File && overwrite.Seq < deletion.Seq &&
		deletion.Seq-overwrite.Seq <= maxBetweenHalves && entry.SameContent(deleted.Content, overwrite.Content)
}
