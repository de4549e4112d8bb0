package rounds

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
)

// Tracked is a version that the content store's journal still holds.
type Tracked struct {
	Version *content.Version
	Holders []tree.Key // The entries that name it.
	Synced  bool       // For a reader, with the index, ahead of its round.

	next     *Tracked // Until it is applied.
	users    int      // Ops and errands.
	overlay  bool     // It came without a body of its own.
	isAlong  bool     // Some reader's sync has taken it along.
	applied  bool
	retired  bool
	unhashed error
}

// IsApplied reports whether its body has it.
func (t *Tracked) IsApplied() bool { return t.applied }

// Unhashed is why it still has stand-ins for hashes, or nil.
func (t *Tracked) Unhashed() error { return t.unhashed }

func (t *Tracked) id() uint64 { return uint64(t.Version.ID()) }

// Track takes in a new version, and describes it for an entry.
func (r *Rounds) Track(version *content.Version) *entry.Stored {
	manifest := version.Manifest()
	t := &Tracked{Version: version, overlay: manifest.Body != version.ID()}
	if last := len(r.unapplied) - 1; last >= 0 {
		r.unapplied[last].next = t
	}
	r.backlog.Add(1)
	r.tracked[t.id()], r.unapplied = t, append(r.unapplied, t)
	if t.overlay && !version.OnRemovedBody() {
		r.cfg.Bodies.Join(uint64(manifest.Body))
	}
	if r.cfg.Wanted.Raise(); content.Unhashed(manifest.Content) {
		r.AwaitHashes(t)
	}
	return &entry.Stored{Content: manifest.Content, Body: uint64(manifest.Body), Record: manifest.Record, Partial: manifest.Partial, Version: t.id(), Fresh: true}
}

// Len counts those that are tracked.
func (r *Rounds) Len() int { return len(r.tracked) }

// Get returns one by its id, or nil.
func (r *Rounds) Get(id uint64) *Tracked { return r.tracked[id] }

// Live is Get, but leaves out one that can no longer be opened.
func (r *Rounds) Live(id uint64) *Tracked {
	if t := r.tracked[id]; t != nil && !t.retired {
		return t
	}
	return nil
}

// StrikeUsed takes from some bodies those whose versions an op or an errand keeps.
func (r *Rounds) StrikeUsed(bodies map[uint64]struct{}) {
	for id, t := range r.tracked {
		if t.users > 0 {
			delete(bodies, id)
			delete(bodies, uint64(t.Version.Manifest().Body))
		}
	}
}

// Use keeps a version for an op or an errand, until Release. Both take nil.
func (r *Rounds) Use(t *Tracked) {
	if t != nil {
		t.users++
	}
}

// Release undoes Use.
func (r *Rounds) Release(t *Tracked) {
	if t != nil {
		t.users--
		r.review(t)
	}
}

func (r *Rounds) review(t *Tracked) {
	if t.applied && t.users == 0 && !t.retired {
		r.spent[t] = struct{}{}
	}
}

// Changed keeps each version's holders.
func (r *Rounds) Changed(change tree.Change) {
	e := change.After
	for _, stored := range change.Before.Copies() {
		if t := r.tracked[stored.Version]; t != nil {
			t.Holders = slices.DeleteFunc(t.Holders, func(k tree.Key) bool { return k == e.Key })
		}
	}
	for _, stored := range e.Copies() {
		if t := r.tracked[stored.Version]; t != nil && !slices.Contains(t.Holders, e.Key) {
			t.Holders = append(t.Holders, e.Key)
		}
	}
}

// Order runs at the start, so that versions are applied in the order in which they were made.
func (r *Rounds) Order(made map[content.ID]int) {
	slices.SortFunc(r.unapplied, func(a, b *Tracked) int { return cmp.Compare(made[a.Version.ID()], made[b.Version.ID()]) })
}

// AppliedTo lists those that have been applied to one of some bodies.
func (r *Rounds) AppliedTo(bodies map[uint64]bool) []*Tracked {
	return slices.DeleteFunc(slices.Collect(maps.Values(r.tracked)), func(t *Tracked) bool {
		return !t.applied || !bodies[uint64(t.Version.Manifest().Body)]
	})
}

func (r *Rounds) editHolders(t *Tracked, edit func(*entry.Stored)) {
	for _, k := range t.Holders {
		r.core.EditSaves(k, t.id(), edit)
	}
}
