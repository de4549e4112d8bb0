package gateway

import (
	"bytes"
	"context"
	"slices"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Servers that have gone back may have forgotten restrictions that a device keeps. It hands them back
// before it is welcomed, so that its work reaches nobody whom it knows to have been removed.

// handedBack is guarded by the session's lock.
type handedBack struct {
	restored uint64 // As in Grant, when the servers last had all that the device keeps.
	asking   bool
}

// takeBackRestrictions takes the `restored` of what the device keeps, or nil if that is nothing, and its signature.
// Any other list than the servers' own is looked at, since they may have gone back without knowing it.
func (c *session) takeBackRestrictions(ctx context.Context, of *uint64, signature []byte) error {
	s := c.server
	a, err := s.authorize(ctx, c.device)
	if err != nil {
		return err
	}
	restored := a.restrictions.GetRestored()
	if of != nil && a.restrictions != nil && (*of != restored || !bytes.Equal(signature, a.restrictions.Signature)) {
		kept, err := wire.DeviceRestrictions.Do(ctx, c.conn, &wire.Empty{})
		if err == nil {
			err = c.reimpose(ctx, kept, *of != restored)
		}
		if err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handedBack = handedBack{restored: restored}
	return nil
}

// reimpose goes from the newest list to the oldest, so that nothing which was lifted holds for a moment.
func (c *session) reimpose(ctx context.Context, kept *wire.SignedRestrictions, earlierToo bool) error {
	const mostLists = 8
	lists := []*wire.SignedRestrictions{kept}
	if earlierToo {
		lists = slices.Concat(kept.Earlier[max(0, len(kept.Earlier)-mostLists):], lists)
	}
	for _, list := range slices.Backward(lists) {
		if list.Keeper, list.Earlier = c.device.peer.Name, nil; len(list.Restrictions) == 0 {
			continue
		} else if err := c.server.meta.Reimpose(ctx, list); err != nil && rpc.CodeOf(err) != rpc.Invalid { // A damaged one will never do.
			return err
		}
	}
	c.device.changes.Add(1) // The watch may be a moment behind.
	c.server.refresh(c.device)
	return nil
}

// owesRestrictions reports that the servers have gone back while the device was connected. Its welcome then follows. The caller holds c.mu.
func (c *session) owesRestrictions(a *access) bool {
	if a.restrictions == nil || a.restrictions.Restored == c.handedBack.restored {
		return false
	}
	if before := c.handedBack; !before.asking {
		c.handedBack.asking = true
		go func() {
			ctx, cancel := context.WithTimeout(c.conn.Context(), workTimeout)
			defer cancel()
			if c.takeBackRestrictions(ctx, &before.restored, nil) != nil {
				c.conn.Close()
			}
			c.welcome()
		}()
	}
	return true
}

// isLike reports whether an access is the one before it, or was read again only for what has befallen a colleague.
func (a *access) isLike(before *access) bool {
	return a == before || before != nil && !a.restrictions.EqualVT(before.restrictions) &&
		a.frozen == before.frozen && slices.EqualFunc(a.grants, before.grants, (*wire.Grant).EqualVT)
}
