package rounds

import (
	"errors"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/rpc"
)

// A save that shares a block with bytes which cannot be read for now is sealed
// with stand-ins for hashes (content.Unhashed). Here it is a save like any other:
// it has its own op, and can be edited, renamed and deleted. Only sending and
// applying it wait, until the block has been repaired.

// hasher is the versions whose stand-ins may still be in an entry or an op.
type hasher struct {
	unhashed []*Tracked // Oldest first.
	hashing  bool
	rehash   bool // Another pass follows this one at once.
}

// AwaitHashes has a version hashed as soon as it can be.
func (r *Rounds) AwaitHashes(t *Tracked) {
	if t.unhashed == nil {
		t.unhashed, r.unhashed = content.ErrUnhashed, append(r.unhashed, t)
		r.core.WantRetry()
	}
}

// Hurry is RetryHashing, but a pass that is under way does not count.
func (r *Rounds) Hurry() {
	r.rehash = r.hashing
	r.RetryHashing()
}

// RetryHashing has another go at them all, in the background.
func (r *Rounds) RetryHashing() {
	if r.hashing || len(r.unhashed) == 0 {
		return
	}
	r.hashing = true
	waiting := slices.Clone(r.unhashed)
	r.core.Spawn(func() {
		for _, t := range waiting {
			r.hash(t)
		}
		r.core.Locked(func() {
			if r.hashing = false; r.rehash {
				r.rehash = false
				r.RetryHashing()
			}
		})
	})
}

func (r *Rounds) hash(t *Tracked) {
	var version *content.Version
	var absenceIsFinal bool
	r.core.Locked(func() {
		if t.retired {
			r.forgetUnhashed(t)
		} else if r.core.Connected() || errors.Is(t.unhashed, content.ErrUnhashed) { // Offline, one try reports the damage.
			version, absenceIsFinal = t.Version.Retain(), !r.core.SavesAhead(t)
		}
	})
	if version == nil {
		return
	}
	defer version.Close()
	err := version.Hash(r.core.Context(), func(err error) bool {
		return absenceIsFinal && content.MayBeDamage(err) && (errors.Is(err, content.ErrDamaged) || rpc.CodeOf(err) == rpc.NotFound)
	})
	r.core.Locked(func() {
		if t.unhashed = err; err == nil {
			r.noteHashes(t)
		}
	})
}

func (r *Rounds) forgetUnhashed(t *Tracked) {
	t.unhashed, r.unhashed = nil, slices.DeleteFunc(r.unhashed, func(other *Tracked) bool { return other == t })
	r.core.Announce()
}

// noteHashes replaces the stand-ins. A save that turned out to be lost then fails its upload, like any other.
func (r *Rounds) noteHashes(t *Tracked) {
	manifest := t.Version.Manifest()
	r.forgetUnhashed(t)
	r.editHolders(t, func(stored *entry.Stored) { stored.Content, stored.Record = manifest.Content, manifest.Record })
	r.core.SendHashed(t)
	r.cfg.Wanted.Raise()
}

// Unhashed counts the versions that wait.
func (r *Rounds) Unhashed() int { return len(r.unhashed) }
