package losthistory

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"vouch/internal/access"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// WorkMemory is how long a device can send its work again. It outlasts any backup that is worth restoring.
const WorkMemory = 90 * 24 * time.Hour

func (k *Keeper) workKey(file tree.Key) []byte { return k.cfg.Tables.Work.In(file.Folder, file.ID) }

// rewoundKey is where administrators' work on a file is kept, beside this device's.
func (k *Keeper) rewoundKey(file tree.Key) []byte {
	return k.cfg.Tables.Work.In(file.Folder, file.ID, 0)
}

// unseenKey holds the position of a folder's last snapshot, which does not say who deleted what it lacks.
func (k *Keeper) unseenKey(f *tree.Folder) []byte { return k.cfg.Tables.Restore.In(f, 0) }

// WorkOn returns what this device has done to a file.
func (k *Keeper) WorkOn(file tree.Key) resend.Work {
	return resend.Decode(k.cfg.Index.Get(k.workKey(file)))
}

// Worked returns the files that the crossing may send something again for, though the device may have forgotten them.
func (c *Crossing) Worked() (files []uint64) {
	rows := c.cfg.Tables.Work.In(c.Folder)
	for row := range c.cfg.Index.From(rows, rows) {
		files = append(files, binary.BigEndian.Uint64(row[len(rows):]))
	}
	return files
}

// SetWork takes that encoded.
func (k *Keeper) SetWork(file tree.Key, work []byte) { k.cfg.Index.Put(k.workKey(file), work) }

func (k *Keeper) rewindsOf(file tree.Key) resend.Work {
	return resend.Decode(k.cfg.Index.Get(k.rewoundKey(file)))
}

// isOwn tells this device's revisions from those of an earlier holder of its name, which only a snapshot or a listing brings.
// A sound index has a trace of every file that was changed here. Only a lost one goes by the time.
func (k *Keeper) isOwn(e tree.File, revision *wire.Revision) bool {
	f := e.Folder
	return revision.Device == k.cfg.Device &&
		(f.Taking == nil && !k.cfg.Listing.IsQuiet(e.Key) || f.Rebuilding && revision.TimeNs >= k.cfg.EnrolledNs || e.Remote != nil || k.core.IsQueued(e.Key) || k.core.IsQueued(f.Key(revision.ConflictOf)))
}

// Learn runs before an entry takes a revision. If that was sent again, and brings back a file that this device
// had since deleted, it returns the step that deletes that again, and the crossing that the step belongs to.
func (k *Keeper) Learn(e tree.File, revision *wire.Revision) (step resend.Step, across *Crossing) {
	follows := func(o tree.Op) bool { return bytes.Equal(o.Op.Parent, revision.Id) }
	k.noteReverted(e, revision)
	switch k.FillGaps(e.Key, revision); {
	case k.isOwn(e, revision):
		made := k.maker(e.Key, revision)
		k.SetWork(e.Key, k.WorkOn(e.Key).Record(e.Remote, revision, made.GetOp(), made.SendsAgain(), HistoryOf(e.Folder)).Encode())
	case access.IsLogin(revision.Device) && resend.IsUpload(e.Remote, revision):
		k.cfg.Index.Put(k.uploadKey(e.Key), resend.Work{}.Record(e.Remote, revision, nil, false, HistoryOf(e.Folder)).Encode())
	case revision.ByAdministrator():
		k.cfg.Index.Put(k.rewoundKey(e.Key), k.rewindsOf(e.Key).Rewound(e.Remote, revision).Encode())
	case revision.First != nil && e.Place == nil && !k.core.HasOp(e.Key, follows):
		if step, is := k.WorkOn(e.Key).DeleteAgain(revision, k.queuedDeletion(e.Key)); is {
			return step, &Crossing{Keeper: k, Folder: e.Folder, to: revision.Seq}
		}
	}
	return resend.Step{}, nil
}

// maker returns the queued op that one of this device's revisions came of, or else the file's first, or nil.
func (k *Keeper) maker(file tree.Key, revision *wire.Revision) (made *entry.Queued) {
	k.core.HasOp(file, func(o tree.Op) bool {
		is := bytes.Equal(o.Op.Id, revision.Id)
		if is || made == nil {
			made = o.Queued
		}
		return is
	})
	return made
}

func (k *Keeper) queuedDeletion(file tree.Key) *wire.Op {
	if k.core.IsQueued(file) && k.core.LastOp(file).Op.Verb == wire.Op_DELETE {
		return k.core.LastOp(file).Op
	}
	return nil
}

// ForgetOld drops the work that is past WorkMemory. The core is not locked.
func (k *Keeper) ForgetOld() {
	rows := k.cfg.Tables.Work.Key()
	for start := rows; start != nil; {
		k.core.Locked(func() {
			var old [][]byte
			from, seen := start, 0
			start = nil
			for row, value := range k.cfg.Index.From(rows, from) {
				if seen++; seen > 4*tree.Chunk {
					start = slices.Clone(row)
					break
				} else if time.Duration(k.cfg.Clock().UnixNano()-resend.Decode(value).TimeNs) > WorkMemory {
					old = append(old, slices.Clone(row))
				}
			}
			for _, row := range old {
				k.cfg.Index.Delete(row)
			}
		})
	}
}

// ForgetWork drops all that a folder could send again.
func (k *Keeper) ForgetWork(f *tree.Folder) {
	tree.DeleteAll(k.cfg.Index, k.cfg.Tables.Work.In(f))
	tree.DeleteAll(k.cfg.Index, k.lateKey(f))
}
