package content

import (
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// Version is frozen content. It is usable while it is open or not yet retired,
// and holds file descriptors only while it is open.
//
// Inside this package it is also the storage of a draft, before it has content.
// It is layered (read through its layout, its sides and its base) until it is
// flat (read from its body).
type Version struct {
	store   *Store
	state   *record.Draft // Nil if it came from Open. Only the journal changes it.
	sides   [2]*lazyFile
	hasSide [2]bool // Sides that may exist as files of their own.
	content *wire.Content
	sums    []byte // Manifest.Record.

	applyMu sync.Mutex

	syncMu  sync.Mutex
	written [2]bool // Sides with unsynced pages.
	named   [2]bool // Sides whose names are durable.
	suspect bool    // A sync may have failed, so unsynced pages must be written again.
	heeded  uint64  // The store's failures that suspect accounts for.
	durable atomic.Bool

	writeOut writeOut
	madeOf   atomic.Pointer[recipe] // Set if it was applied with a stand-in, which says nothing of its block.

	mu sync.RWMutex
	// Changed only under both mu and the store's lock.
	flat bool
	base *Version
	body *body

	// Under the store's lock.
	name         Name
	manifest     Manifest
	opens        int
	children     map[*Version]struct{} // Overlays that read through it.
	journaled    bool
	retired      bool
	retireLogged bool
	unsettled    bool

	unreadableSince atomic.Pointer[time.Time] // When SetAside first met an error.

	onDemand onDemand
}

// ID returns the id of the draft or download that it came from; zero if it came from Open.
func (v *Version) ID() ID { return ID(v.state.GetId()) }

// Manifest describes the version. The caller must not change it.
func (v *Version) Manifest() Manifest {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	return v.manifest
}

func (v *Version) currentName() Name {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	return v.name
}

// Rename is like Draft.Rename; Store.Sync makes it durable. A version from Open is in no journal.
func (v *Version) Rename(name Name) {
	v.RenameSoon(name)
	v.store.Flush()
}

// RenameSoon is Rename for a caller that many wait for, and that then calls Store.Flush.
func (v *Version) RenameSoon(name Name) {
	v.store.mu.Lock()
	v.name = name
	v.store.mu.Unlock()
	v.store.journal.InsistSoon(&record.Entry{Id: uint64(v.ID()), Label: name.label()})
}

func (v *Version) log(entry *record.Entry) error {
	entry.Id = uint64(v.ID())
	return v.store.journal.Append(entry)
}

// Retain opens the version once more, and returns it.
func (v *Version) Retain() *Version {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	v.retain()
	return v
}

// Close undoes one Retain, or the call that returned the version.
func (v *Version) Close() {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	v.release()
}

// Retire says that the version need not survive a restart, except in its
// body. It may be recovered again until the next Tidy.
func (v *Version) Retire() {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	if v.journaled {
		v.retired = true
		v.store.untidy[v] = struct{}{}
	}
}

// The methods from here to ReadAt need the store's lock.

func (v *Version) retain() {
	if v.opens++; v.opens > 1 {
		return
	}
	v.body.opens++
	if v.base != nil {
		v.base.retain()
	}
}

func (v *Version) release() {
	if v.opens <= 0 {
		panic("content: a version was closed more often than it was opened")
	}
	if v.opens--; v.opens > 0 {
		return
	}
	v.closeSides()
	v.body.release()
	if v.base != nil {
		v.base.release()
	}
	if _, swept := v.store.swept[v.body]; swept || v.journaled && v.retired {
		v.store.callForTidy()
	}
	v.dropIfDone()
}

func (v *Version) closeSides() {
	for _, side := range v.sides {
		if side != nil && side != v.body.file {
			side.close()
		}
	}
}

func (v *Version) queued() bool { return v.journaled && !v.retired }

func (v *Version) needed() bool { return v.opens > 0 || len(v.children) > 0 || v.queued() }

func (v *Version) join(b *body) {
	v.body = b
	b.versions[v] = struct{}{}
	if v.opens > 0 {
		b.opens++
	}
}

func (v *Version) leave() {
	b := v.body
	delete(b.versions, v)
	if v.opens > 0 {
		b.release()
	}
	if _, swept := v.store.swept[b]; len(b.versions) == 0 && !swept && v.store.bodies[b.id] == b {
		delete(v.store.bodies, b.id)
	}
}

func (v *Version) stackOn(base *Version) {
	if base.children == nil {
		base.children = map[*Version]struct{}{}
	}
	v.base, base.children[v] = base, struct{}{}
	v.join(base.body)
}

func (v *Version) unstack() {
	base := v.base
	if base == nil {
		return
	}
	v.base = nil
	delete(base.children, v)
	if v.opens > 0 {
		base.release()
	} else {
		base.dropIfDone()
	}
}

func (v *Version) dropIfDone() {
	if !v.needed() && !v.journaled {
		v.unstack()
		v.leave()
	}
}
