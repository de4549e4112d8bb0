package folder

import (
	"bytes"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A retained block has one of two rows, and never both. A stored one is in table b. A layered one is in table j, and
// holds one reference to each of its sources, which are stored. So collection, repair, backups and the vault, which
// read only table b, see just what the block servers have to keep.
//
// A commit is taken only if it has confirmed each block in the form in which that will be retained.

// layeredPerPage bounds the rows that one request reads.
const layeredPerPage = 4096

func (v view) layeredKey(hash wire.Hash) kv.Key { return v.table(layeredTag).Raw(hash[:]) }

// layered returns nil for a block that is stored, or not retained. That is nearly always so, which GetAll finds cheaply.
func (v view) layered(hash wire.Hash) *wire.Layered {
	key := v.layeredKey(hash)
	if value := kv.GetAll(v, []kv.Key{key})[0]; value != nil {
		return kv.Decode[wire.Layered](key, value)
	}
	return nil
}

// layeredIn is layered at no cost to a folder that has none.
func (v view) layeredIn(usage *wire.Usage, hash wire.Hash) *wire.Layered {
	if usage.GetLayered() == 0 {
		return nil
	}
	return v.layered(hash)
}

// retains reports whether a block is retained in either form.
func (v view) retains(hash wire.Hash) bool { return v.references(hash) > 0 || v.layered(hash) != nil }

// forms is what a commit says of the forms of its blocks.
type forms map[wire.Hash]*wire.Layered

// formsIn leaves out any that is malformed, whose block is then merely unstamped.
func (s shard) formsIn(commit *wire.ShardCommit) (offered forms) {
	if s.format < formats.Layers || len(commit.Layered) == 0 {
		return nil
	}
	offered = forms{}
	for _, l := range commit.Layered {
		if l.IsSound() {
			offered[wire.Hash(l.Hash)] = l
		}
	}
	return offered
}

// misformed returns the blocks of a commit whose confirmed copies would not be the ones retained.
func (v view) misformed(usage *wire.Usage, commit *wire.ShardCommit, offered forms) (hashes []byte) {
	for _, l := range commit.Layered {
		if l.IsSound() && !offered[wire.Hash(l.Hash)].IsWhole() && v.references(wire.Hash(l.Hash)) > 0 {
			hashes = append(hashes, l.Hash...)
		}
	}
	if usage.GetLayered() == 0 {
		return hashes
	}
	unstamped := hashSet(commit.Unstamped)
	for _, op := range commit.Ops {
		if len(op.GetContent().GetHashes()) == 0 || v.memo(op.Id) != nil {
			continue
		}
		for _, hash := range subtract(op.Content.Hashes, v.head(op.File).GetContent().GetHashes()) {
			if offered[hash] == nil && !unstamped[hash] && v.layered(hash) != nil {
				hashes = append(hashes, hash[:]...)
			}
		}
	}
	return hashes
}

// newBytes is what a block would add to its folder's usage, beside the stored ones that have been seen. offered may be nil.
func (v view) newBytes(hash wire.Hash, length uint64, offered *wire.Layered, seen map[wire.Hash]bool) (bytes uint64) {
	add := func(hash wire.Hash, length uint64) {
		if !seen[hash] && v.references(hash) == 0 {
			bytes += length
		}
		seen[hash] = true
	}
	for i, length := range offered.GetLengths() {
		add(offered.Source(i), uint64(length))
	}
	if offered.IsWhole() && (offered != nil || !v.retains(hash)) {
		add(hash, length)
	}
	return bytes
}

// reform gives each block that is retained in layers the form that the commit has confirmed, since its old sources may be lost.
func (w *writer) reform(commit *wire.ShardCommit) {
	for _, l := range commit.Layered {
		if !l.IsSound() || w.offered[wire.Hash(l.Hash)] != l {
			continue
		}
		hash := wire.Hash(l.Hash)
		switch old := w.layeredIn(w.folder.Usage, hash); {
		case old == nil, bytes.Equal(old.Sources, l.Sources):
			continue
		case l.IsWhole():
			w.store(hash, 0, 0)
		default:
			w.holdSources(l)
			w.releaseSources(old)
			old.Sources, old.Lengths = l.Sources, l.Lengths
			kv.Save(w.tx, w.layeredKey(hash), old)
		}
		kv.Save(w.tx, w.table(folderTag), w.folder)
	}
}

// reference counts one more run of a file's revisions that names a block, and returns how many references that then has.
func (w *writer) reference(hash wire.Hash, length, file uint64) uint64 {
	b, usage := w.block(hash), w.folder.Usage
	if b.references > 0 || usage == nil {
		b.references++
		w.tx.Set(w.blockKey(hash), b.encode())
		return b.references
	}
	l := w.layeredIn(usage, hash)
	if offered := w.offered[hash]; l == nil && offered.IsWhole() {
		w.begin(hash, block{references: 1, length: length})
		return 1
	} else if l == nil {
		l = &wire.Layered{Sources: offered.Sources, Lengths: offered.Lengths, Size: uint32(length), File: file}
		w.holdSources(l)
		usage.Layered++
	}
	w.endUpload(usage, hash)
	l.References, l.File, l.Shared = l.References+1, file, l.Shared || l.File != file
	kv.Save(w.tx, w.layeredKey(hash), l)
	return l.References
}

// begin writes the row of a stored block that had none.
func (w *writer) begin(hash wire.Hash, b block) {
	w.folder.Usage.StoredBytes += b.length
	w.endUpload(w.folder.Usage, hash)
	w.result.noteRetained(wire.BlockKey{Folder: w.id, Hash: hash}, b.length)
	w.tx.Set(w.blockKey(hash), b.encode())
}

// store adds references to a block whose own copies the commit has stamped. If it was layered, it no longer is.
func (w *writer) store(hash wire.Hash, length, references uint64) {
	if b := w.block(hash); b.references > 0 {
		b.references += references
		w.tx.Set(w.blockKey(hash), b.encode())
	} else if l := w.layeredIn(w.folder.Usage, hash); l == nil {
		w.begin(hash, block{references: references, length: length})
	} else {
		w.begin(hash, block{references: references + l.References, length: uint64(l.Size)})
		w.tx.Delete(w.layeredKey(hash))
		w.folder.Usage.Layered--
		w.releaseSources(l)
	}
}

func (w *writer) holdSources(l *wire.Layered) {
	for i, length := range l.Lengths {
		w.store(l.Source(i), uint64(length), 1)
	}
}

func (w *writer) releaseSources(l *wire.Layered) {
	e := &expiry{shard: shard{Result: w.result, tx: w.tx, format: w.format}}
	for _, source := range wire.SplitHashes(l.Sources) {
		e.unreference(w.view, w.folder.Usage, source)
	}
	e.release()
	kv.Save(w.tx, kv.Table(shardTag), e.State)
}

// unreference takes one reference from a block.
func (e *expiry) unreference(v view, usage *wire.Usage, hash wire.Hash) {
	e.budget--
	switch b := v.block(hash); b.references {
	case 0:
		e.unreferenceLayered(v, usage, hash)
	case 1:
		e.tx.Delete(v.blockKey(hash))
		e.catalog().Release(v.id, b.location)
		e.released = wire.BlockKey{Folder: v.id, Hash: hash}.Append(e.released)
		if usage != nil {
			usage.StoredBytes -= b.length
		}
	default:
		b.references--
		e.tx.Set(v.blockKey(hash), b.encode())
	}
}

func (e *expiry) unreferenceLayered(v view, usage *wire.Usage, hash wire.Hash) {
	l := v.layeredIn(usage, hash)
	if l == nil {
		kv.Fail("folder %x has lost its count of block %s", v.id, hash)
	} else if l.References--; l.References > 0 {
		kv.Save(e.tx, v.layeredKey(hash), l)
		return
	}
	e.tx.Delete(v.layeredKey(hash))
	usage.Layered--
	for _, source := range wire.SplitHashes(l.Sources) {
		e.unreference(v, usage, source)
	}
}

// Layered answers all of a request but whether the shard takes layered blocks.
func Layered(r kv.Reader, request *wire.LayeredRequest) (_ *wire.LayeredReply, err error) {
	defer kv.Catch(&err)
	v, reply := view{r, request.Folder}, &wire.LayeredReply{}
	if request.After != nil {
		return v.layeredPage(request), nil
	} else if len(request.Hashes) == 0 {
		reply.Has = exists(r, kv.Table(layeredTag), kv.Table(layeredTag).End())
	}
	usage := v.state().Usage
	for _, hash := range wire.SplitHashes(request.Hashes) {
		if l := v.layeredIn(usage, hash); l != nil {
			l.Hash, reply.Blocks = hash[:], append(reply.Blocks, l)
		}
	}
	return reply, nil
}

func (v view) layeredPage(request *wire.LayeredRequest) *wire.LayeredReply {
	page, table := &wire.LayeredReply{}, v.table(layeredTag)
	kv.Scan(v, kv.After(v.table(layeredTag).Raw(request.After)), table.End(), func(key, value []byte) bool {
		l := kv.Decode[wire.Layered](key, value)
		l.Hash, page.Blocks = bytes.Clone(key[len(table):]), append(page.Blocks, l)
		if len(page.Blocks) == layeredPerPage {
			page.Next = l.Hash
		}
		return page.Next == nil
	})
	if sources := wire.SplitHashes(request.HeldOn); len(sources) > 0 {
		heads := map[uint64]map[wire.Hash]bool{}
		page.Blocks = slices.DeleteFunc(page.Blocks, func(l *wire.Layered) bool {
			if !l.RestsOn(sources...) {
				return true
			} else if heads[l.File] == nil {
				heads[l.File] = hashSet(v.head(l.File).GetContent().GetHashes())
			}
			return !l.Shared && !heads[l.File][wire.Hash(l.Hash)]
		})
	}
	return page
}

// Unnamed returns those of keys that are retained in neither form.
func Unnamed(r kv.Reader, keys []wire.BlockKey) (_ []wire.BlockKey, err error) {
	defer kv.Catch(&err)
	return slices.DeleteFunc(keys, func(key wire.BlockKey) bool { return view{r, key.Folder}.retains(key.Hash) }), nil
}
