package folder

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"strings"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// History returns a page of retained revisions: one revision, one file's chain,
// or everything at and below a directory's path.
func History(r kv.Reader, request *wire.HistoryRequest) (_ *wire.HistoryReply, err error) {
	defer kv.Catch(&err)
	v := view{r, request.Folder}
	names, reply := newPaths(v.head), &wire.HistoryReply{}
	if len(request.Claim.GetRevisions()) > wire.MaxClaimed {
		return nil, rpc.Errorf(rpc.Invalid, "a claim has at most %d revisions", wire.MaxClaimed)
	} else if request.Claim != nil {
		reply.Proof = v.prove(request.Claim)
	}
	var p page
	add := func(r *wire.Revision) bool {
		if reply.More = p.full(); !reply.More && (r.Purge == nil || request.WithPurged) {
			path := names.of(r)
			p.add(r)
			p.bytes += len(path)
			reply.Paths = append(reply.Paths, path)
			if request.OnlySizes {
				if reply.Sizes = append(reply.Sizes, r.Content.GetSize()); r.Kind == wire.Kind_FILE {
					r.Content = nil
				}
			}
		}
		return !reply.More
	}
	path := cleanPath(request.Path)
	switch {
	case len(request.Sought) > 0 && !slices.ContainsFunc(request.Sought, v.retainsAll):
	case len(request.Revision) != 0:
		memo := v.memo(request.Revision)
		if memo == nil || memo.Dropped || !bytes.Equal(memo.Revision, request.Revision) {
			return nil, rpc.Errorf(rpc.NotFound, "the folder retains no revision %x", request.Revision)
		}
		add(v.entry(memo.Seq).Revision)
	case request.File != 0:
		file, node := v.node(request.File)
		if node == nil {
			return nil, rpc.Errorf(rpc.NotFound, "the folder has no record of that file")
		}
		v.scanChains([]uint64{file}, request, add)
	default:
		found, err := v.lookup(path)
		if err != nil {
			return nil, err
		}
		if len(found) != 0 && !request.WithEarlierFiles && !isDirectory(found[0]) {
			found = found[:1]
		}
		if len(found) != 0 && !slices.ContainsFunc(found, isDirectory) {
			files := make([]uint64, len(found))
			for i, r := range found {
				files[i] = r.File
			}
			v.scanChains(files, request, add)
			break
		}
		tree := subtree{v, path, found, names}
		if named, known := v.withIDPrefix(request); known {
			v.visitAt(named, func(r *wire.Revision) bool { return !tree.holds(r) || add(r) })
			break
		}
		after := request.AfterSeq
		if left := request.Last; after == 0 && left > 0 {
			tree.history(0, true, false, func(r *wire.Revision) bool {
				if r.Purge == nil {
					after, left = r.Seq-1, left-1
				}
				return left > 0
			})
		}
		tree.history(after, false, request.WithPurged, add)
	}
	reply.Revisions = p.revisions
	return reply, nil
}

func (v view) retainsAll(hashes []byte) bool {
	return !slices.ContainsFunc(wire.SplitHashes(hashes), func(hash wire.Hash) bool { return !v.retains(hash) })
}

// mostLikeIDs bounds the lookups for one prefix. A shorter one than that allows is sought in the history.
const mostLikeIDs = 256

// withIDPrefix returns the positions of the revisions whose ids begin as a request asks, if it does and they are few.
func (v view) withIDPrefix(request *wire.HistoryRequest) (positions []uint64, known bool) {
	rest := 2*wire.IDSize - len(request.IdPrefix)
	if request.IdPrefix == "" || rest < 0 || request.WithPurged {
		return nil, false
	}
	first, err := hex.DecodeString(request.IdPrefix + strings.Repeat("0", rest))
	if err != nil {
		return nil, true
	}
	last, _ := hex.DecodeString(request.IdPrefix + strings.Repeat("f", rest))
	like := 0
	kv.Scan(v, v.memoKey(first), kv.After(v.memoKey(last)), func(key, _ []byte) bool {
		id := key[len(key)-wire.IDSize:]
		if memo := v.memo(id); !memo.Dropped && bytes.Equal(memo.Revision, id) && memo.Seq > request.AfterSeq {
			positions = append(positions, memo.Seq)
		}
		like++
		return like <= mostLikeIDs
	})
	return positions, like <= mostLikeIDs
}

// visitAt visits the revisions at some positions, oldest first.
func (v view) visitAt(positions []uint64, visit func(*wire.Revision) bool) {
	slices.Sort(positions)
	for _, seq := range slices.Compact(positions) {
		if !visit(v.entry(seq).Revision) {
			return
		}
	}
}

// startOf returns the position after which a page of a file's chain begins.
func (v view) startOf(request *wire.HistoryRequest, file uint64) uint64 {
	after, left := request.AfterSeq, request.Last
	if after == 0 && left > 0 {
		kv.ScanBack(v, v.chainKey(file), v.chainKey(file).End(), func(key, _ []byte) bool {
			after, left = kv.LastNumber(key)-1, left-1
			return left > 0
		})
	}
	return after
}

func (v view) scanChains(files []uint64, request *wire.HistoryRequest, visit func(*wire.Revision) bool) {
	if request.WithConflictCopies {
		for _, file := range files {
			files = append(files, v.numbers(v.copiesKey(file))...)
		}
	}
	if named, known := v.withIDPrefix(request); known {
		v.visitAt(named, func(r *wire.Revision) bool { return !slices.Contains(files, r.File) || visit(r) })
		return
	}
	var positions []uint64
	for _, file := range files {
		_, node := v.node(file)
		if node.Seq <= request.AfterSeq {
			continue
		}
		positions = append(positions, node.Seq)
		enough := len(positions) + pageRevisions
		after := v.startOf(request, file)
		kv.Scan(v, kv.After(v.chainKey(file).Number(after)), v.chainKey(file).End(), func(key, _ []byte) bool {
			positions = append(positions, kv.LastNumber(key))
			return len(positions) < enough
		})
	}
	v.visitAt(positions, visit)
}

// lookup returns the heads of the files at a path: the living one first, then
// the deleted ones, latest first. The root has none.
func (v view) lookup(path []byte) (found []*wire.Revision, _ error) {
	if len(path) == 0 {
		return nil, nil
	}
	for name := range bytes.SplitSeq(path, []byte("/")) {
		if err := wire.CheckName(name); err != nil {
			return nil, rpc.Errorf(rpc.Invalid, "%v", err)
		}
	}
	for _, file := range v.filesIn(v.placesOf(path)) {
		found = append(found, v.head(file))
	}
	if len(found) == 0 {
		return nil, rpc.Errorf(rpc.NotFound, "the folder has no record of %q", path)
	}
	slices.SortFunc(found, func(a, b *wire.Revision) int { return cmp.Compare(recency(b), recency(a)) })
	return found, nil
}

// placesOf returns a path's last name in each directory, living or deleted, that has the rest of it.
func (v view) placesOf(path []byte) (places []*wire.Place) {
	directories, slash := []uint64{wire.RootDirectory}, bytes.LastIndexByte(path, '/')
	if slash >= 0 {
		directories = v.filesIn(v.placesOf(path[:slash]))
	}
	for _, directory := range directories {
		places = append(places, &wire.Place{Directory: directory, Name: path[slash+1:]})
	}
	return places
}

func (v view) filesIn(places []*wire.Place) (files []uint64) {
	for _, place := range places {
		if file := v.occupant(place); file != 0 {
			files = append(files, file)
		}
		files = append(files, v.numbers(v.gravesKey(place))...)
	}
	return files
}

func recency(r *wire.Revision) uint64 {
	if r.Deleted {
		return r.Seq
	}
	return 1<<63 | r.Seq
}

func cleanPath(path []byte) []byte {
	if path = bytes.Trim(path, "/"); string(path) == "." {
		return nil
	}
	return path
}

// within reports whether path is top or lies below it.
func within(path, top []byte) bool {
	rest, ok := bytes.CutPrefix(path, top)
	return ok && (len(top) == 0 || len(rest) == 0 || rest[0] == '/')
}

// paths names revisions, in the tree that find describes.
type paths struct {
	find        func(file uint64) *wire.Revision
	directories map[uint64][]byte // Each ends in a slash.
}

func newPaths(find func(file uint64) *wire.Revision) paths {
	return paths{find, map[uint64][]byte{wire.RootDirectory: nil}}
}

func (p paths) of(r *wire.Revision) []byte {
	directory := r.Place.Directory
	prefix, known := p.directories[directory]
	if !known {
		p.directories[directory] = nil // A partly rewound tree may hold a cycle.
		prefix = append(p.of(p.find(directory)), '/')
		p.directories[directory] = prefix
	}
	return slices.Concat(prefix, r.Place.Name)
}
