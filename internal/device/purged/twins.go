package purged

import (
	"path"
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/device/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A purge names the servers' other files that have its bytes, but cannot know of one that a device has yet to send.
// So no such twin leaves: a backup of the file goes with it, and any other copy goes to quarantine.

const wasCopied = "replaced: it is an unsent copy of a file that an administrator has purged"

func isUnsentFile(e tree.File) bool {
	return e.Exists() && e.Kind == wire.Kind_FILE && e.Remote == nil && e.Draft == nil && e.Saved.GetContent().GetSize() > 0
}

// contentsOf returns all that a file is known here to have held.
func (p Purger) contentsOf(e tree.File) []entry.ContentKey {
	keys := []entry.ContentKey{entry.KeyOf(e.Remote.GetContent()), entry.KeyOf(e.Saved.GetContent())}
	for _, o := range p.Core.OpsOf(e.Key) {
		keys = append(keys, entry.KeyOf(o.Op.Content))
	}
	return keys
}

// takeTwins comes before the purged file is dropped. A repeated purge takes none, since the first may have left them on the servers.
func (p Purger) takeTwins(d doomed, purge *wire.Purge, of tree.File, unsent map[entry.ContentKey][]tree.Key) {
	for _, content := range p.contentsOf(of) {
		for _, k := range unsent[content] {
			twin := p.Core.Get(k)
			switch {
			case k == of.Key || !isUnsentFile(twin) || entry.KeyOf(twin.Saved.Content) != content || p.stemOf(twin) == purge.File:
			case isBackup(purge, twin.Place):
				d.files[k.ID] = true
				p.Core.Drop(k)
			case !twin.Ignored:
				p.Core.SetAsideSince(k, -1, wasCopied)
				p.Core.Drop(k)
			}
		}
	}
}

func isBackup(purge *wire.Purge, place *wire.Place) bool {
	return slices.ContainsFunc(purge.Paths, func(within []byte) bool {
		name := path.Base(string(within))
		return settle.NamesBackupOf(name, string(place.Name)) || settle.OfMove(&wire.Place{Name: []byte(name)}, place) == settle.Backup
	})
}
