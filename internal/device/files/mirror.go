package files

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/device/upkeep/setaside"
	"vouch/internal/disk"
)

// forMirror is the core as a mirror.Core.
type forMirror struct{ view }

func (c *Core) newMirror() *mirror.Mirror {
	return mirror.New(mirror.Config{Core: forMirror{view{c}}, Disk: c.cfg.Disk, Index: c.index, Store: c.store, Quarantine: c.quarantine, Marks: tree.Table(mirrorTable)})
}

func (v view) WantRound()      { v.c.unsettled.raise() }
func (v forMirror) WantRetry() { v.c.attend.raise() }

func (v forMirror) NoteRelinked(path string) {
	v.c.repaired++
	v.c.noteIncident(path, verdict.Missing)
}

func (v forMirror) NoteStray(path string, inPlace bool) {
	if v.c.strays++; inPlace {
		v.c.repaired++
	}
	v.c.noteIncident(path, verdict.OfFound(verdict.Found{}))
}

// keepIfTampered runs before sync replaces or removes a file. If someone edited it
// behind the mount, that is somebody's work, and nothing would read it again. The
// time on the disk proves nothing: it only says whether the bytes are worth checking.
func (c *Core) keepIfTampered(e *file) {
	whole := e.LastWhole()
	if whole.Version != 0 || e.folder.Rebuilding {
		return
	}
	info, err := c.cfg.Disk.Lstat(content.Path(content.ID(whole.Body)))
	if disk.IsAbsence(err) || err == nil && info.ModTime().UnixNano() == whole.Attributes.GetMtimeNs() {
		return
	}
	if version := c.openWhole(e); version != nil {
		reason := string(verdict.OfFound(verdict.Found{})) + ": it had been changed on the disk behind the mount when a newer revision replaced it"
		c.errands.Add(&setaside.Errand{Aside: &entry.Aside{Path: c.path(e), Reason: reason}, Version: version, IfDamaged: true})
	}
}
