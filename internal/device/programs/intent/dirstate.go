package intent

import (
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// maxDirstate is as much as is read with the core locked.
const maxDirstate = 16 << 20

// OnlyRefreshes reports a file that is about to replace Mercurial's dirstate, and says nothing that another device needs.
func OnlyRefreshes(core tree.Host, next, old tree.File) bool {
	read := func(e tree.File) []byte {
		if e.Kind != wire.Kind_FILE || e.Draft != nil || e.Saved.GetContent().GetSize() > maxDirstate {
			return nil
		}
		version, err := core.Open(e.Key)
		if err != nil {
			return nil
		}
		defer version.Close()
		text := make([]byte, e.Saved.Content.GetSize())
		if n, _ := version.ReadAt(core.LocalContext(), text, 0); n < len(text) {
			return nil
		}
		return text
	}
	return string(old.Place.Name) == "dirstate" && string(tree.Parent(core, old).GetPlace().GetName()) == ".hg" && habits.OnlyRefreshes(read(old), read(next))
}
