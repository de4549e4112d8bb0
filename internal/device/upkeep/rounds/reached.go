package rounds

import (
	"strings"

	"vouch/internal/device/store/flagfile"
	"vouch/internal/device/store/index"
	"vouch/internal/disk"
)

// A disk that is too full to sync the index cannot move its witness either, so an index from a backup would pass for
// the one that has shown newer revisions. A rename takes no room: the marker of a well disk becomes the witness.

const reachedPrefix = "index.reached."

const wellWrittenName = "files.current"

// Recall runs at the start, and reports whether the last round surely succeeded.
func (r *Rounds) Recall() (wasWell bool) {
	r.wellWritten, wasWell = flagfile.Load(r.cfg.Disk, wellWrittenName)
	r.reached = FindReached(r.cfg.Disk)
	return wasWell
}

// IsWell reports whether the marker of that is there.
func (r *Rounds) IsWell() bool { return r.wellWritten.Holds() }

// FindReached returns what such witnesses say.
func FindReached(fsys disk.FS) (told []index.Testimony) {
	items, _ := fsys.List(".")
	for _, item := range items {
		if rest, found := strings.CutPrefix(item.Name, reachedPrefix); found {
			told = append(told, index.Testimony(rest))
		}
	}
	return told
}

// Testify follows each sync of the index in a round. It makes the position durable first, so that a power cut is no rollback.
func (r *Rounds) Testify(synced, shownUnsynced bool) {
	switch {
	case synced:
		for _, told := range r.reached {
			_ = r.cfg.Disk.Remove(reachedPrefix + string(told)) // The witness is ahead of one that is left.
		}
		r.reached = nil
	case shownUnsynced && r.wellWritten.Holds():
		if told := r.cfg.Index.Flushed(); told != "" && r.cfg.Store.SyncAll() == nil && r.cfg.Disk.Rename(wellWrittenName, reachedPrefix+string(told)) == nil {
			r.reached = append(r.reached, told)
		}
	}
}
