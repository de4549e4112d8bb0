package rulebook

import (
	"strings"

	"vouch/internal/device/ignore"
	"vouch/internal/device/sharing"
	"vouch/internal/device/tree"
)

// MayKeep reports whether a new file at a path, which need not exist any more, would stay or wait. A backup goes by its original too.
func (b *Book) MayKeep(f *tree.Folder, path string) bool {
	if sharing.LooksSecret(path, false) {
		return true
	}
	for r, directory, start := b.folders[f].top, f.Root().ID, 0; ; r = b.folders[f].nested[directory] {
		if r != nil && (path[start:] != ignore.FileName && b.isUnread(r) || r.rules.At(b.now()).Match(path[start:], false) != sharing.None) {
			return true
		}
		name, _, goesOn := strings.Cut(path[start:], "/")
		next := b.core.At(f, tree.PlaceIn(directory, name))
		if !goesOn || !next.Exists() {
			original := sharing.Original(path)
			return original != "" && !strings.HasSuffix(original, "/") && b.MayKeep(f, original)
		}
		directory, start = next.ID, start+len(name)+1
	}
}
