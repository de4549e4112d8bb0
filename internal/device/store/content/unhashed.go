package content

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// A save may share a block with bytes that cannot be read for now: rot or an
// unfetched page while offline, or a disk that gives errors. It is sealed all the
// same, so that nothing done to the file later can overtake it, with a stand-in
// for the hash of each such block:
//
//	version (8) | block (8) | one of the marks below (16)
//
// No data hashes to that, so a stand-in that reaches the servers is a missing block.
const (
	notYetMark = "not hashed yet.."
	neverMark  = "never to be had."
)

// ErrUnhashed means that a version, or one that it edits, needs Hash first.
var ErrUnhashed = errors.New("a block of it has no hash yet")

func standIn(id ID, block int, mark string) wire.Hash {
	hash := binary.BigEndian.AppendUint64(nil, uint64(id))
	return wire.Hash(append(binary.BigEndian.AppendUint64(hash, uint64(block)), mark...))
}

func markOf(hash wire.Hash) string { return string(hash[wire.HashSize-len(notYetMark):]) }

func awaited(hash wire.Hash) bool { return markOf(hash) == notYetMark }

func isStandIn(hash wire.Hash) bool { return awaited(hash) || markOf(hash) == neverMark }

// Unhashed reports whether some block's hash is still to be found.
func Unhashed(content *wire.Content) bool {
	for block := range blockCount(content) {
		if awaited(content.BlockHash(block)) {
			return true
		}
	}
	return false
}

// Incomplete reports whether some block has no hash, whether or not one is still to be found.
func Incomplete(content *wire.Content) bool {
	for block := range blockCount(content) {
		if isStandIn(content.BlockHash(block)) {
			return true
		}
	}
	return false
}

// Differ reports whether two contents are known to, whatever their stand-ins hide.
func Differ(a, b *wire.Content) bool {
	if a.GetSize() != b.GetSize() {
		return true
	}
	for block := range blockCount(a) {
		if x, y := a.BlockHash(block), b.BlockHash(block); x != y && !isStandIn(x) && !isStandIn(y) {
			return true
		}
	}
	return false
}

// Unhashed reports whether the version needs Hash. Until then it can be read,
// edited, synced and set aside, but neither uploaded nor applied.
func (v *Version) Unhashed() bool { return Unhashed(v.Manifest().Content) }

// Hash finds the hashes that Seal could not, and puts them in the manifest. A
// block whose error is hopeless keeps a stand-in for good, and so counts as damaged.
func (v *Version) Hash(ctx context.Context, hopeless func(error) bool) error {
	defer v.Retain().Close()
	v.applyMu.Lock()
	defer v.applyMu.Unlock()
	manifest := v.Manifest()
	if !Unhashed(manifest.Content) {
		return nil
	}
	content, flipped := manifest.Content.CloneVT(), v.checkLayout()
	err := eachBlock(ctx, blockCount(content), parallelism, func(ctx context.Context, block int) error {
		if !awaited(content.BlockHash(block)) {
			return nil
		}
		hash, err := v.hashBlock(ctx, v.state.Current, block)
		if err = cmp.Or(flipped, err); err != nil && hopeless(err) {
			hash, err = standIn(v.ID(), block, neverMark), nil
		}
		copy(content.Hashes[block*wire.HashSize:], hash[:])
		return err
	})
	if err != nil {
		return err
	}
	manifest, children := v.takeHashes(content)
	for _, child := range children {
		child.mu.Lock()
		base := manifest.frozen()
		base.Body, base.Partial = child.state.Base.Body, child.state.Base.Partial
		v.store.journal.Insist(&record.Entry{Id: child.state.Id, Base: base})
		child.mu.Unlock()
	}
	_ = v.store.journal.Sync() // At worst it is hashed again after a power cut.
	return nil
}

// takeHashes also returns the overlays that know v by its stand-ins.
func (v *Version) takeHashes(content *wire.Content) (Manifest, []*Version) {
	v.mu.Lock()
	defer v.mu.Unlock()
	manifest, s := v.describe(content), v.store
	s.journal.Insist(&record.Entry{Id: v.state.Id, Sealed: manifest.frozen()})
	// The rest of v.content is read with no lock, but a stand-in only through the manifest.
	for block := range blockCount(content) {
		if hash := content.BlockHash(block); awaited(v.content.BlockHash(block)) {
			copy(v.content.Hashes[block*wire.HashSize:], hash[:])
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	v.manifest, v.sums = manifest, manifest.Record
	return manifest, slices.Collect(maps.Keys(v.children))
}

// setManifest needs the store's lock.
func (v *Version) setManifest(manifest Manifest) {
	v.manifest, v.content, v.sums = manifest, manifest.Content, manifest.Record
	if Unhashed(v.content) {
		v.content = v.content.CloneVT() // takeHashes changes it in place.
	}
}
