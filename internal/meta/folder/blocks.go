package folder

import (
	"bytes"
	"encoding/binary"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A block is counted once for each unbroken run of a file's revisions that
// names it: up when a revision adds it to its parent's blocks, down when the
// revision before one that drops it expires. A file's revisions expire oldest
// first, so the two agree, and the cost follows the edit and not the file.

// keysPerPage bounds the pages of retained and released blocks.
const keysPerPage = 4096

// block is stored as two varints, and its location in the vault. Its length is zero or left out until it is in its folder's usage.
type block struct {
	references, length uint64
	location           []byte
}

func (b block) encode() []byte {
	value := binary.AppendUvarint(make([]byte, 0, 8), b.references)
	if b.length != 0 || len(b.location) != 0 {
		value = binary.AppendUvarint(value, b.length)
	}
	return append(value, b.location...)
}

func (v view) block(hash wire.Hash) block { return decodeBlock(kv.Get(v, v.blockKey(hash))) }

func decodeBlock(value []byte) block {
	references, n := binary.Uvarint(value)
	length, m := binary.Uvarint(value[n:])
	return block{references, length, value[n+m:]}
}

func (v view) references(hash wire.Hash) uint64 { return v.block(hash).references }

func hashSet(joined []byte) map[wire.Hash]bool {
	set := make(map[wire.Hash]bool, len(joined)/wire.HashSize)
	for ; len(joined) >= wire.HashSize; joined = joined[wire.HashSize:] {
		set[wire.Hash(joined)] = true
	}
	return set
}

// subtract returns the distinct hashes that are in a and not in b, in a's order.
func subtract(a, b []byte) []wire.Hash {
	switch {
	case bytes.Equal(a, b):
		return nil
	case len(a) <= wire.HashSize && len(b) <= wire.HashSize:
		return wire.SplitHashes(a)
	}
	// Only blocks that differ from their opposite number can be new, and after
	// an edit to a large file they are few.
	var moved []wire.Hash
	for i := 0; i+wire.HashSize <= len(a); i += wire.HashSize {
		if i+wire.HashSize > len(b) || wire.Hash(a[i:]) != wire.Hash(b[i:]) {
			moved = append(moved, wire.Hash(a[i:]))
		}
	}
	fresh := hashSet(wire.JoinHashes(moved))
	for ; len(b) >= wire.HashSize; b = b[wire.HashSize:] {
		delete(fresh, wire.Hash(b))
	}
	distinct := moved[:0]
	for _, hash := range moved {
		if fresh[hash] {
			distinct = append(distinct, hash)
			delete(fresh, hash)
		}
	}
	return distinct
}

// Unreferenced returns those of keys that no retained revision names.
func Unreferenced(r kv.Reader, keys []wire.BlockKey) (unreferenced []wire.BlockKey, err error) {
	defer kv.Catch(&err)
	for _, key := range keys {
		if (view{r, key.Folder}).references(key.Hash) == 0 {
			unreferenced = append(unreferenced, key)
		}
	}
	return unreferenced, nil
}

// Retained returns a page of the blocks that retained revisions name.
func Retained(r kv.Reader, after wire.BlockKey) (_ *wire.KeysReply, err error) {
	defer kv.Catch(&err)
	page := &wire.KeysReply{}
	kv.Scan(r, kv.After(after.Append(kv.Table(blockTag))), kv.Table(blockTag).End(), func(key, _ []byte) bool {
		if page.More = len(page.Keys) == keysPerPage*wire.BlockKeySize; !page.More {
			page.Keys = append(page.Keys, key[1:]...)
		}
		return !page.More
	})
	return page, nil
}

// Released returns the oldest page of blocks whose last reference expired.
func Released(r kv.Reader) (_ *wire.KeysReply, err error) {
	defer kv.Catch(&err)
	page := &wire.KeysReply{}
	first := releasedKey(shardState(r).Forgotten + 1)
	kv.Scan(r, first, kv.Table(releasedTag).End(), func(key, value []byte) bool {
		if page.More = len(page.Keys)+len(value) > keysPerPage*wire.BlockKeySize; !page.More {
			page.Keys, page.Through = append(page.Keys, value...), kv.LastNumber(key)
		}
		return !page.More
	})
	return page, nil
}

func releasedKey(position uint64) kv.Key { return kv.Table(releasedTag).Number(position) }

func (s shard) forgetReleased(through uint64) {
	for s.State.Forgotten < min(through, s.State.Released) {
		s.State.Forgotten++
		s.tx.Delete(releasedKey(s.State.Forgotten))
	}
}
