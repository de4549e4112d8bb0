package losthistory

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/tree"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// An edit whose other blocks no member lends in time goes to quarantine, so that it holds up nothing. Its op is kept, and is
// committed past the queue once one does. Its own blocks come from that item, so whatever drops the item ends that too.

// longestPause is the most between two searches for those blocks.
const longestPause = 2 * time.Minute

// lateKey holds the hash of one such block, and then the op. That has the position of its snapshot for SavedAfter, and the servers' time for SavedNs.
func (k *Keeper) lateKey(f *tree.Folder, file ...uint64) []byte {
	return k.cfg.Tables.Restore.In(f, append([]uint64{2}, file...)...)
}

// keepLate runs for a plan that has been made, and before it is queued.
func (c *Crossing) keepLate(files []*resend.File) {
	for _, file := range files {
		absent, isStranded := c.stranded[file.ID]
		if !isStranded {
			continue
		}
		if step := file.Late(c.undoings); step.Op != nil {
			step.Op.SavedAfter, step.Op.SavedNs, step.Op.Lost = c.to, step.TimeNs, file.Work.In(c.Lost)
			encoded, _ := step.Op.MarshalVT() // It cannot fail.
			c.cfg.Index.Put(c.lateKey(c.Folder, file.ID), slices.Concat(absent[:], encoded))
		}
	}
	c.sendLate(c.Folder)
}

// sendLate tries a folder's in the background, until none is left.
func (k *Keeper) sendLate(f *tree.Folder) {
	files := func() []uint64 { return tree.LastParts(k.cfg.Index, k.lateKey(f)) }
	if k.sendingLate[f] || len(files()) == 0 {
		return
	}
	k.sendingLate[f] = true
	k.core.Spawn(func() {
		for pause := retryDelay; clock.Sleep(k.core.Context(), pause); pause = min(pause+pause/2, longestPause) {
			var left []uint64
			k.core.Locked(func() {
				if left = files(); len(left) == 0 {
					delete(k.sendingLate, f)
				}
			})
			if len(left) == 0 {
				return
			}
			items, err := k.cfg.Store.Quarantined()
			for _, id := range left {
				if err == nil && k.tryLate(f.Key(id), items) {
					k.core.Locked(func() { k.cfg.Index.Delete(k.lateKey(f, id)) })
				}
			}
		}
	})
}

// tryLate reports whether a file's op is done with. The core is not locked.
func (k *Keeper) tryLate(file tree.Key, items []quarantine.Item) (isOver bool) {
	f, op := file.Folder, new(wire.Op)
	var absent []byte
	var isReady bool
	k.core.Locked(func() {
		row := slices.Clone(k.cfg.Index.Get(k.lateKey(f, file.ID)))
		if isOver = len(row) < wire.HashSize || op.UnmarshalVT(row[wire.HashSize:]) != nil; isOver {
			return
		}
		now := k.cfg.Clock().UnixNano()
		age := cmp.Or(k.cfg.Contact(), now) - op.SavedNs
		isOver = time.Duration(age) > WorkMemory || k.WorkOn(file).WroteSeq > op.SavedAfter // Its person has gone on without it.
		absent, op.SavedAfter, op.SavedNs = row[:wire.HashSize], 0, now-max(age, 0)
		directory := k.core.Get(f.Key(op.Place.Directory))
		isReady = k.core.Connected() && f.Writer && f.Cursor != nil && !f.Rebuilding && !k.core.IsHeld(f) && !k.core.IsQueued(file) &&
			(op.Verb != wire.Op_CREATE || directory.Exists() && (directory.IsRoot() || directory.Alive()))
	})
	if isOver || !isReady {
		return isOver
	} else if !slices.ContainsFunc(items, func(item quarantine.Item) bool {
		return item.Folder == f.Id && item.Source == file.ID && strings.HasPrefix(item.Reason, RescuedReason)
	}) {
		return true
	}
	ctx, cancel := context.WithTimeout(k.core.Context(), blocksPatience)
	defer cancel()
	if _, err := k.cfg.Remote.Block(ctx, &wire.GetBlockRequest{Folder: f.Id, Hash: absent}); err != nil {
		return false
	}
	outcomes, err := k.cfg.Remote.Recommit(k.core.Context(), f.Id, []*wire.Op{op})
	return err == nil && len(outcomes) == 1 || rpc.CodeOf(err) == rpc.Invalid
}
