package purged

import (
	"path"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A purge names the servers' other files that have its bytes, but cannot know of one that a device has yet to send.
// So no such twin leaves. Only a backup of the very bytes that the servers had is destroyed. Any other goes to quarantine.

const wasCopied = "replaced: it is an unsent copy of a file that an administrator has purged"

// contentsOf returns what the servers had of a file, what it holds, and what its ops save.
func (p Purger) contentsOf(e tree.File) map[entry.ContentKey]bool {
	keys := map[entry.ContentKey]bool{entry.KeyOf(e.Remote.GetContent()): true, entry.KeyOf(e.Saved.GetContent()): true}
	for _, o := range p.Core.OpsOf(e.Key) {
		keys[entry.KeyOf(o.Op.Content)] = true
	}
	return keys
}

// isNew is false for a file that is being sent again, since a purge that is repeated may have left that on the servers.
func (p Purger) isNew(k tree.Key) bool {
	ops := p.Core.OpsOf(k)
	return p.Core.Get(k).GetRemote() == nil && (len(ops) == 0 || ops[0].Op.Verb == wire.Op_CREATE) && !slices.ContainsFunc(ops, func(o tree.Op) bool {
		return o.Op.Lost != nil || o.Op.First != nil && !o.Op.First.Unsent
	})
}

// takeTwins comes before the purged file is dropped. An unsent edit of that may be clean, so only its backup is a twin.
func (p Purger) takeTwins(d doomed, purge *wire.Purge, of tree.File, unsent map[entry.ContentKey][]tree.Key) {
	purged := entry.KeyOf(of.Remote.GetContent())
	for content := range p.contentsOf(of) {
		for _, k := range unsent[content] {
			if twin := p.Core.Get(k); k != of.Key && p.isNew(k) && p.stemOf(twin) != purge.File {
				if isBackup := p.isBackup(purge, of, twin); isBackup || content == purged {
					p.takeTwin(d, k, content, isBackup && content == purged && !purge.Repeated)
				}
			}
		}
	}
}

func (p Purger) takeTwin(d doomed, k tree.Key, content entry.ContentKey, destroys bool) {
	if twin := p.Core.Get(k); twin.GetIgnored() && !destroys {
		return
	} else if twin.Exists() && twin.Draft == nil && entry.KeyOf(twin.Saved.GetContent()) == content {
		if destroys {
			d.files[k.ID] = true
		} else {
			p.Core.SetAsideSince(k, -1, wasCopied)
		}
		p.Core.Drop(k)
		return
	}
	for _, o := range p.Core.OpsOf(k) { // It has since been changed or deleted.
		if o.State < outbox.Sent && o.State != outbox.Uploading && entry.KeyOf(o.Op.Content) == content {
			p.Core.GiveUp(o, &entry.Aside{Path: tree.PathOfOp(p.Core, o), Reason: wasCopied})
		}
	}
}

func (p Purger) isBackup(purge *wire.Purge, of, twin tree.File) bool {
	if !twin.Exists() {
		return false
	}
	_, within, _ := strings.Cut(p.Core.Path(twin), "/")
	_, here, _ := strings.Cut(p.Core.Path(of), "/")
	return slices.ContainsFunc(append(purge.Paths[:len(purge.Paths):len(purge.Paths)], []byte(here)), func(had []byte) bool {
		return path.Dir(string(had)) == path.Dir(within) && settle.NamesBackupOf(path.Base(string(had)), path.Base(within))
	})
}
