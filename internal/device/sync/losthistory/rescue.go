package losthistory

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/safe"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/tree"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const lostRevision = "the servers went back to an earlier state that lacks this revision"

// RescuedReason is that of content which is in quarantine because the servers lost it.
const RescuedReason = "lost: " + lostRevision

// stake is local content that a revision from another history would replace.
type stake struct {
	revision *wire.Revision
	basis    []byte // The revision that the content came with.
	content  *wire.Content
	held     bool
}

func (c *Crossing) stakeIn(revision *wire.Revision) *stake {
	e := c.core.Get(c.Folder.Key(revision.File))
	if e.GetPlace() == nil || e.IsDir() || e.Agreed == nil || e.Saved == nil || e.Unsent != nil || c.core.NamesUnknown(c.Folder) {
		return nil // A rebuild judges the disk itself.
	}
	stored := atStake(e)
	switch {
	case !revision.Deleted && entry.SameContent(stored.Content, revision.Content):
		return nil
	case !revision.Deleted && e.Remote != nil && SameRevision(e.Remote, revision) && stored.Foreign: // A save that lost a race to it may still show.
		return nil
	case c.core.HasOp(e.Key, tree.Op.SavesContent): // It is on its way to them.
		return nil
	}
	return &stake{revision: revision, basis: c.basisOf(e), content: stored.Content}
}

// basisOf returns the revision that the content at stake came with.
func (k *Keeper) basisOf(e tree.File) []byte {
	if stored := atStake(e); stored != e.Saved {
		return stored.Parent
	} else if k.core.IsQueued(e.Key) {
		return k.core.OpsOf(e.Key)[0].Op.Parent
	}
	return e.Agreed.Parent
}

// Claimed returns what the servers must account for before a synced entry is dropped, or nil for any other.
func (k *Keeper) Claimed(e tree.File) *wire.Revision {
	if e.Place == nil || e.Agreed == nil || e.Saved == nil {
		return nil
	}
	return wire.Claimed(e.ID, k.basisOf(e), atStake(e).Content)
}

// inDoubt picks the revisions that replace saves of this device's which the servers cannot be shown to have had.
func (c *Crossing) inDoubt(revisions []*wire.Revision) (picked []*wire.Revision) {
	if c.unproven {
		tree.InChunks(c.core, revisions, func(revision *wire.Revision) {
			if c.WorkOn(c.Folder.Key(revision.File)).Seq > c.shared {
				picked = append(picked, revision)
			}
		})
	}
	return picked
}

// atStake is what a file shows, or the whole revision that it keeps while those bytes are coming.
func atStake(e tree.File) *entry.Stored { return cmp.Or(e.LastWhole(), e.Saved) }

func revisionOf(id []byte, c *wire.Content) safe.Revision {
	return safe.Revision{ID: string(id), Content: string(c.GetHashes()) + string(c.GetLinkTarget())}
}

// rescue takes those revisions that would replace content which the servers have lost, each once that is in quarantine, or bound for it.
func (c *Crossing) rescue(revisions []*wire.Revision) error {
	var stakes []*stake
	tree.InChunks(c.core, revisions, func(revision *wire.Revision) {
		if s := c.stakeIn(revision); s != nil {
			stakes = append(stakes, s)
		}
	})
	group, ctx := errgroup.WithContext(c.core.Context())
	group.SetLimit(maxQuestions)
	for _, s := range stakes {
		group.Go(func() error {
			reply, err := c.cfg.Remote.History(ctx, &wire.HistoryRequest{Folder: c.Folder.Id, Revision: s.basis})
			if rpc.CodeOf(err) == rpc.NotFound {
				return nil
			}
			for _, answer := range reply.GetRevisions() {
				s.held = safe.Holds(revisionOf(answer.Id, answer.Content), revisionOf(s.basis, s.content))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, s := range slices.DeleteFunc(stakes, func(s *stake) bool { return s.held }) {
		if err := c.keep(s); err != nil {
			return err
		}
	}
	return nil
}

func (c *Crossing) keep(s *stake) (err error) {
	var version *content.Version
	var isAlone bool
	k := c.Folder.Key(s.revision.File)
	isAtStake := func() bool {
		e := c.core.Get(k)
		return e.Exists() && entry.SameContent(atStake(e).GetContent(), s.content)
	}
	c.core.Locked(func() {
		switch e := c.core.Get(k); {
		case !isAtStake(): // It has been saved or deleted here since.
		case e.Kind == wire.Kind_SYMLINK:
			c.core.Notify(c.core.Path(e), lostRevision+". It was a link to "+string(s.content.LinkTarget))
		case atStake(e).Partial && c.cfg.Store.BytesOnDisk(e.Saved.Body) == 0:
			c.core.Notify(c.core.Path(e), lostRevision+", and it was not stored on this device")
		default:
			version, isAlone, err = c.core.OpenCopy(k, atStake(e))
		}
	})
	if version != nil {
		var item quarantine.Item
		if item, err = version.SetAside(RescuedReason); isAlone && errors.Is(err, syscall.ENOSPC) {
			if item, err = version.LinkAside(RescuedReason); err == nil {
				c.core.Locked(func() { c.core.GiveUpBody(k, uint64(version.Manifest().Body)) })
			}
		}
		if err == nil && item.Size >= wire.BlockSize && !item.IsFragment() { // Its author may need to borrow some blocks.
			version.KeepRecipe(item)
		}
		version.Close()
	}
	c.core.Locked(func() {
		if err != nil && isAtStake() { // No trouble with quarantine keeps a folder from its snapshot.
			err = c.core.QuarantineLater(k, atStake(c.core.Get(k)), RescuedReason)
		}
		if err == nil { // At once, so that a snapshot which is taken again keeps no second copy.
			c.core.Replace(c.Folder, s.revision)
		}
	})
	return err
}
