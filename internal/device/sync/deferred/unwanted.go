package deferred

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// roomPatience is how long a save still waits for room once its file has been deleted.
const roomPatience = time.Minute

// giveUpUnwanted sets aside the saves that a folder has no room for, if their file has been
// deleted since. Only its history would gain by them, and every later change would wait for that.
func (w *Work) giveUpUnwanted(f *tree.Folder) {
	if !w.core.Connected() || !w.core.Deferral(f).Resting() || f.Rebuilding {
		return
	}
	ops := w.unwanted(f)
	if ops == nil || time.Duration(w.cfg.Clock().UnixNano()-ops[len(ops)-1].Op.SavedNs).Abs() < roomPatience || slices.ContainsFunc(ops, isUnderWay) {
		return
	}
	ops = slices.DeleteFunc(ops, func(o tree.Op) bool { return !needsRoom(o) })
	aside := &entry.Aside{Path: tree.PathOfOp(w.core, ops[0]), Reason: noRoomReason + ", and it was deleted"}
	for _, o := range ops {
		w.core.GiveUp(o, aside)
	}
}

// unwanted returns the ops of the first file that waits for room, if it has been deleted and what it held lives on nowhere.
func (w *Work) unwanted(f *tree.Folder) []tree.Op {
	if !w.core.Deferral(f).ShortOfRoom() {
		return nil
	}
	if first, found := w.firstToNeedRoom(f); found && w.isDeleted(w.successor(first)) {
		return w.core.OpsOf(first.Key())
	}
	return nil
}

func (w *Work) isDeleted(o tree.Op) bool {
	ops := w.core.OpsOf(o.Key())
	return ops[len(ops)-1].Op.Verb == wire.Op_DELETE
}

// successor returns the op that carries on a deleted file's last save under another name, as after a save by rename, or else o.
func (w *Work) successor(o tree.Op) tree.Op {
	if !w.isDeleted(o) {
		return o
	}
	var held *wire.Content
	for _, own := range w.core.OpsOf(o.Key()) {
		held = cmp.Or(own.Op.Content, held)
	}
	for later := range w.core.Queue(o.Folder, o.Position) {
		if later.State != outbox.Gone && later.SavesContent() && entry.SameContent(later.Op.Content, held) && !w.isDeleted(later) {
			return later
		}
	}
	return o
}

func (w *Work) firstToNeedRoom(f *tree.Folder) (_ tree.Op, found bool) {
	for o := range w.core.Queue(f, 0) {
		if needsRoom(o) {
			return o, true
		}
	}
	return tree.Op{}, false
}

func needsRoom(o tree.Op) bool { return isUnsent(o) && len(o.Blocks) > 0 }

func isUnderWay(o tree.Op) bool {
	return o.State == outbox.Sent || o.State == outbox.Uploading || o.State == outbox.Unhashed || o.State == outbox.Failing
}

// DiscardDeleted withdraws the new files at or under a path that have been deleted before they could be sent, as after a mistaken import.
// What they saved goes to quarantine.
func (c Commands) DiscardDeleted(ctx context.Context, path string) (done Discarded, _ error) {
	w := c.w
	if err := w.core.AwaitQueued(ctx); err != nil {
		return done, err
	}
	var given []tree.Op
	w.core.Locked(func() {
		f := tree.FolderOf(w.core, path)
		if f == nil || f.Rebuilding {
			return
		}
		w.core.QueueNow(f)
		paths := map[uint64]string{} // Only the queue knows a directory that was made and deleted here.
		for _, first := range w.unsent(f) {
			at := tree.PathOfOp(w.core, first)
			if above, isNew := paths[first.Op.Place.GetDirectory()]; isNew {
				at = above + "/" + string(first.Op.Place.Name)
			}
			if first.Op.Kind == wire.Kind_DIRECTORY {
				paths[first.Entry] = at
			}
			if first.Op.Verb != wire.Op_CREATE || len(first.Blocks) == 0 || !strings.HasPrefix(at+"/", path+"/") || !w.isDeleted(first) || w.successor(first) != first {
				continue
			}
			ops := w.core.OpsOf(first.Key())
			if slices.ContainsFunc(ops, func(o tree.Op) bool { return !isUnsent(o) || isUnderWay(o) && o.State != outbox.Uploading }) {
				continue
			}
			done.Files++
			for _, o := range slices.DeleteFunc(ops, func(o tree.Op) bool { return !o.SavesContent() }) {
				w.core.GiveUp(o, &entry.Aside{Path: at, Reason: "discarded: it was deleted before it had been sent"})
				given = append(given, o)
			}
		}
	})
	return done, w.core.Until(ctx, func() bool {
		given = slices.DeleteFunc(given, func(o tree.Op) bool { return o.State == outbox.Gone })
		return len(given) == 0
	})
}
