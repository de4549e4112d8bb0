package folder

import (
	"bytes"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A joined block holds one reference to each of its segments, for as long as revisions name it. It takes no room itself, so
// collection, repair and backups hear only of the segments. A segment is never joined: whatever a commit has stamped is kept whole.

func (s shard) joinsIn(commit *wire.ShardCommit) []*wire.Join {
	if s.format < formats.Joins {
		return nil
	}
	return commit.Joins
}

// mayTake reports whether the copies that a commit has stamped are the ones that would be retained.
func (v view) mayTake(joins []*wire.Join, stamped bool) bool {
	for _, join := range joins {
		if !join.IsSound() {
			return false
		}
		b := v.block(wire.Hash(join.Hash))
		if !stamped && (join.IsSplit() || b.isJoined()) || join.IsSplit() && b.references > 0 && !bytes.Equal(b.join.GetSegments(), join.Segments) {
			return false
		}
	}
	return true
}

// keepStamped lets go of the segments of any joined block that a commit has stamped whole. They may be lost.
func (s shard) keepStamped(w *writer) {
	e := &expiry{shard: s}
	for _, join := range w.joins {
		stamped := join.Hash
		if join.IsSplit() {
			stamped = join.Segments
		}
		for _, hash := range wire.SplitHashes(stamped) {
			if b := w.block(hash); b.isJoined() {
				e.letGo(w.view, w.folder.Usage, wire.SplitHashes(b.join.Segments))
				b.join = nil
				w.folder.Usage.StoredBytes += b.length
				w.endUpload(w.folder.Usage, hash)
				s.tx.Set(w.blockKey(hash), b.encode())
				kv.Save(s.tx, w.table(folderTag), w.folder)
			}
		}
	}
	if e.release(); len(e.released) > 0 {
		kv.Save(s.tx, kv.Table(shardTag), s.State)
	}
}

func isStampedWhole(joins []*wire.Join, hash wire.Hash) bool {
	return slices.ContainsFunc(joins, func(join *wire.Join) bool { return !join.IsSplit() && wire.Hash(join.Hash) == hash })
}

// joinOf returns nil if a block that is new to the folder is to be kept whole.
func (w *writer) joinOf(hash wire.Hash) *wire.Join {
	join := wire.FindJoin(w.joins, hash)
	for _, other := range w.joins {
		if join != nil && bytes.Contains(other.Segments, hash[:]) {
			return nil
		}
	}
	return join
}

func (w *writer) retainSegments(join *wire.Join) {
	for i, length := range join.Lengths {
		b := w.block(join.Segment(i))
		if b.references++; b.references == 1 {
			b.length = uint64(length)
			w.folder.Usage.StoredBytes += b.length
			w.endUpload(w.folder.Usage, join.Segment(i))
		}
		w.tx.Set(w.blockKey(join.Segment(i)), b.encode())
	}
}

// mostHolders bounds a segment's row.
const mostHolders = 4

// noteHolder has each segment of a block name it, since members have a segment only within a block that they show.
// The block takes the place of its file's last one, so that a busy file does not crowd out the others.
func (w *writer) noteHolder(hash wire.Hash, join *wire.Join, replaced *wire.Content) {
	for _, segment := range wire.SplitHashes(join.GetSegments()) {
		b := w.block(segment)
		others := slices.DeleteFunc(wire.SplitHashes(b.join.GetHash()), func(other wire.Hash) bool {
			return other == hash || bytes.HasSuffix(replaced.GetHashes(), other[:])
		})
		b.join = &wire.Join{Hash: append(hash[:], wire.JoinHashes(others[:min(len(others), mostHolders-1)])...)}
		w.tx.Set(w.blockKey(segment), b.encode())
	}
}

// newSegmentBytes is what a join would add to its folder's usage.
func (v view) newSegmentBytes(join *wire.Join, seen map[wire.Hash]bool) (bytes uint64) {
	for i, length := range join.Lengths {
		if !seen[join.Segment(i)] && !v.block(join.Segment(i)).isStored() {
			bytes += uint64(length)
		}
		seen[join.Segment(i)] = true
	}
	return bytes
}

// Joins answers a request for them.
func Joins(r kv.Reader, request *wire.JoinsRequest) (_ *wire.JoinsReply, err error) {
	defer kv.Catch(&err)
	v, reply := view{r, request.Folder}, &wire.JoinsReply{}
	for _, hash := range wire.SplitHashes(request.Hashes) {
		for _, holder := range append(wire.SplitHashes(v.block(hash).join.GetHash()), hash) {
			if join := v.block(holder).join; join.IsSplit() {
				join.Hash, reply.Joins = holder[:], append(reply.Joins, join)
			}
		}
	}
	return reply, nil
}
