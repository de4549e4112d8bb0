package losthistory

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/tree"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// maxQuestions is how many files' histories are asked for at once.
const maxQuestions = 8

// workAgainst returns this device's work that a snapshot's revision may undo, or none.
func (c *Crossing) workAgainst(revision *wire.Revision) resend.Work {
	last := c.known(revision.File)
	if !revision.Deleted && bytes.Equal(last.GetId(), revision.Id) {
		return resend.Work{}
	} else if last.GetDeleted() {
		last = nil
	}
	work, taker := c.answeredFor(c.Folder.Key(revision.File)), c.core.At(c.Folder, revision.Place)
	if taker.Entry != nil && taker.ID != revision.File && !revision.Deleted && taker.Alive() && taker.Remote.Place.EqualVT(revision.Place) {
		if taken := c.answeredFor(taker.Key); taken.Took(revision.Place) && (last != nil || work.Deleted || c.wasDeletedByMember(revision.File)) {
			return work.Displacing(revision.File, last, taken)
		}
	}
	return work
}

// wasDeletedByMember takes a file that the lost history ended without. No device repeats
// an administrator's deletion, since the restore may have been made to undo that.
func (c *Crossing) wasDeletedByMember(file uint64) bool {
	unseen := tree.DecodeCount(c.cfg.Index.Get(c.unseenKey(c.Folder)))
	return !c.rewindsOf(c.Folder.Key(file)).Deleted && (c.Parting == 0 || unseen < c.Parting)
}

// split sets apart the revisions that may undo this device's work, or bear on its deletions and moves.
func (c *Crossing) split(revisions []*wire.Revision) (own, others []*wire.Revision) {
	tree.InChunks(c.core, revisions, func(revision *wire.Revision) {
		if c.noteGap(c.Folder, revision); c.workAgainst(revision).Seq != 0 || c.movesDirectoryUnseen(revision) || c.queuedDeletion(c.Folder.Key(revision.File)) != nil {
			own = append(own, revision)
		} else {
			others = append(others, revision)
		}
	})
	return own, others
}

// Page takes a page's revisions, and returns those that can be taken at once. The core is not locked.
func (c *Crossing) Page(revisions []*wire.Revision) ([]*wire.Revision, error) {
	if !c.Diverged {
		return revisions, c.rescue(c.inDoubt(revisions))
	}
	own, others := c.split(revisions)
	c.own = append(c.own, own...)
	return others, c.rescue(others)
}

// End takes the snapshot's deletions, and queues this device's work that the servers have lost.
// It returns the revisions that are still to be taken. The core is not locked.
func (c *Crossing) End(deletions []*wire.Revision) ([]*wire.Revision, error) {
	noteUnseen := func() { c.cfg.Index.Put(c.unseenKey(c.Folder), tree.EncodeCount(c.to)) }
	if !c.Diverged {
		if c.core.Locked(noteUnseen); len(deletions) > 0 {
			c.placeMoves()
		}
		return deletions, c.rescue(c.inDoubt(deletions))
	}
	gone, others := c.split(deletions)
	gone = append(gone, c.beneathOwnMoves(others, slices.Concat(c.own, gone))...)
	files, err := c.askAbout(slices.Concat(c.own, gone))
	if err != nil {
		return nil, err
	}
	onServers := c.survivingBlocks(files)
	c.core.QueueNow()
	c.core.Locked(func() {
		if !c.Folder.Rebuilding { // Its index cannot say what is this device's.
			c.sendAgain(files, deletions, onServers)
		}
		noteUnseen()
		deletions = slices.DeleteFunc(deletions, func(d *wire.Revision) bool { return c.living(d.File) == nil })
	})
	left := slices.Concat(c.own, deletions)
	return left, c.rescue(left)
}

// askAbout learns what the present history has of some files.
func (c *Crossing) askAbout(heads []*wire.Revision) (files []*resend.File, _ error) {
	group, ctx := errgroup.WithContext(c.core.Context())
	group.SetLimit(maxQuestions)
	for _, head := range heads {
		file := &resend.File{ID: head.File, Device: c.cfg.Device, Parting: c.Parting, Expired: c.first.Expired.GetSeq()}
		c.core.Locked(func() {
			k := c.Folder.Key(file.ID)
			if file.Work, file.Rewound = c.workAgainst(head), c.rewindsOf(k); !c.gapsIn(k).Before(HistoryOf(c.Folder)) {
				file.Followed = c.followed
			}
		})
		if files = append(files, file); head.Deleted || file.Work.Seq != 0 && !file.SeeOnly(head) {
			group.Go(func() error { return c.readHistory(ctx, file) })
		}
	}
	return files, group.Wait()
}

func (c *Crossing) readHistory(ctx context.Context, file *resend.File) error {
	for request := (&wire.HistoryRequest{Folder: c.Folder.Id, File: file.ID}); ; c.cfg.Progress() {
		reply, err := c.cfg.Remote.History(ctx, request)
		if rpc.CodeOf(err) == rpc.NotFound {
			return nil
		} else if err = cmp.Or(err, wire.CheckRevisions(reply.GetRevisions())); err != nil {
			return err
		}
		for _, revision := range reply.Revisions {
			file.See(revision)
			request = &wire.HistoryRequest{Folder: c.Folder.Id, File: file.ID, AfterSeq: revision.Seq}
		}
		if !reply.More {
			return nil
		}
	}
}

func (c *Crossing) sendAgain(files []*resend.File, deletions []*wire.Revision, onServers map[wire.Hash]bool) {
	c.findMissedMoves(files)
	worked := slices.DeleteFunc(slices.Clone(files), func(file *resend.File) bool { return file.Work.Seq == 0 })
	plan := c.plan(worked, deletions, onServers)
	c.keepLate(worked)
	c.core.SendFirst(c, plan, worked)
	for _, head := range c.own { // A deletion of a colleague's lost revision is one of what that replaced.
		if ops := c.core.OpsOf(c.Folder.Key(head.File)); len(ops) == 1 && c.core.Get(ops[0].Key()).Entry != nil && resend.Supersedes(ops[0].Op, head, c.Parting) {
			c.core.Follow(ops[0], head)
		}
	}
	c.forgetUndoneDeletions()
	for _, file := range worked {
		k := c.Folder.Key(file.ID)
		c.cfg.Index.Delete(c.rewoundKey(k))
		c.SetWork(k, file.Remaining(c.WorkOn(k)).Encode())
	}
	for _, file := range files { // What the servers never had is its author's to send.
		if k := c.Folder.Key(file.ID); c.core.Get(k).Entry != nil && file.DeletedThere() && !c.core.HasOp(k, tree.Op.SavesContent) {
			c.core.Carry(k, file.First())
		}
	}
}

// forgetUndoneDeletions looks at all of the folder's work, since a file that neither history has may yet be sent again.
func (c *Crossing) forgetUndoneDeletions() {
	if len(c.undoings) == 0 {
		return
	}
	rows, left := c.cfg.Tables.Work.In(c.Folder), map[uint64]resend.Work{}
	for row, value := range c.cfg.Index.From(rows, rows) {
		file := binary.BigEndian.Uint64(row[len(rows):])
		if work, undone := c.undoings.Undelete(file, resend.Decode(value)); undone {
			left[file] = work
		}
	}
	for file, work := range left {
		c.SetWork(c.Folder.Key(file), work.Encode())
	}
}

// living returns a file's last revision, unless that is a deletion.
func (c *Crossing) living(id uint64) *wire.Revision {
	if e := c.core.Get(c.Folder.Key(id)); e.Entry != nil && e.Alive() {
		return e.Remote
	}
	return nil
}

const sparedOriginal = "a deletion was not sent again after the servers went back, because a file that was saved before it is lost, and may have been its copy. Delete it again if you mean to"

const replacedOriginal = "the servers went back, and a file that was saved before this one was replaced is lost. If that was its copy, `vouch log` has the original"

func (c *Crossing) plan(files []*resend.File, deletions []*wire.Revision, onServers map[wire.Hash]bool) resend.Plan {
	f := c.Folder
	for _, file := range files {
		e := c.core.Get(f.Key(file.ID))
		if file.Last = c.living(file.ID); file.Last != nil && e.Saved != nil && entry.SameContent(e.Saved.Content, file.Last.Content) {
			file.HasBytes = file.Origin() != nil && entry.SameContent(file.Origin(), file.Last.Content) || c.hasChanges(e, file.Base(), onServers)
			file.Evicted = !file.HasBytes
		}
	}
	here := resend.Tree{Directory: c.living, Absent: map[uint64]bool{}, Undoings: c.undoings, Work: func(id uint64) resend.Work { return c.WorkOn(f.Key(id)) }}
	here.Holder = func(place *wire.Place) uint64 {
		if e := c.core.At(f, place); e.Entry != nil && e.Alive() && e.Remote.Place.EqualVT(place) {
			return cmp.Or(c.core.Claimant(f, place), e.ID)
		}
		return c.core.Claimant(f, place)
	}
	for _, deletion := range deletions {
		here.Absent[deletion.File] = true
	}
	for o := range c.core.Queue(f, 0) {
		here.Queued = append(here.Queued, o.Op)
	}
	plan := resend.Make(files, here)
	for _, place := range plan.Spared {
		c.core.Notify(tree.PathAt(c.core, f, place), sparedOriginal)
	}
	for _, place := range plan.Replaced {
		c.core.Notify(tree.PathAt(c.core, f, place), replacedOriginal)
	}
	for _, op := range plan.Withdrawn {
		if last := c.core.LastOp(f.Key(op.File)); last.Op == op {
			c.core.Withdraw(last)
		}
	}
	return plan
}
