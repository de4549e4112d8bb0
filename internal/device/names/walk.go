package names

import (
	"bytes"
	"slices"
	"strings"
	"syscall"

	"vouch/internal/device/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// PathWithin returns the path of a place from its folder's root.
func (n *Names) PathWithin(f *tree.Folder, place *wire.Place) string {
	names := make([][]byte, 0, 16)
	for place != nil && len(names) <= 2*wire.MaxDepth {
		names = append(names, place.Name)
		directory := n.Core.Get(f.Key(place.Directory))
		if directory.Entry == nil {
			break
		}
		place = directory.Whereabouts()
	}
	slices.Reverse(names)
	return string(bytes.Join(names, []byte("/")))
}

// EachBeneath visits an entry and all that is under it, a chunk to each
// transaction. The core must not be locked.
func (n *Names) EachBeneath(top tree.Key, visit func(e tree.File)) {
	for level := []tree.Key{top}; len(level) > 0; {
		var next []tree.Key
		tree.InChunks(n.Core, level, func(k tree.Key) {
			if e := n.Core.Get(k); e.Exists() {
				visit(e)
				for _, id := range tree.LastParts(n.Index, n.Tables.Name.In(k.Folder, k.ID)) {
					next = append(next, k.Folder.Key(id))
				}
			}
		})
		level = next
	}
}

// Skim is as in tree.Host.
func (n *Names) Skim(f *tree.Folder, skim func(id uint64, p entry.Plain) bool, visit func(e tree.File)) {
	prefix := n.Tables.Entry.In(f)
	for start, more := prefix, true; more; {
		n.Core.Locked(func() {
			var ids []uint64
			more = false
			seen, bytes := 0, 0
			for key, value := range n.Index.From(prefix, start) {
				if more = len(ids) == tree.Chunk || seen == 16*tree.Chunk || bytes > tree.MaxDecoded; more {
					start = slices.Clone(key)
					break
				}
				seen++
				if p, plain := entry.Skim(value); !plain || skim(tree.LastPart(key), p) {
					ids, bytes = append(ids, tree.LastPart(key)), bytes+len(value)
				}
			}
			for _, id := range ids {
				if e := n.Core.Get(f.Key(id)); e.Entry != nil {
					visit(e)
				}
			}
		})
	}
}

// Find walks a path without following links.
func Find(r tree.Reader, path string) (tree.File, error) {
	return Walk(r, path, func(f *tree.Folder, place *wire.Place) (tree.File, error) {
		if e := r.At(f, place); e.Entry != nil {
			return e, nil
		}
		return tree.File{}, syscall.ENOENT
	})
}

// Walk does so by a step of the caller's.
func Walk(r tree.Reader, path string, step func(*tree.Folder, *wire.Place) (tree.File, error)) (e tree.File, err error) {
	names := strings.FieldsFunc(path, func(r rune) bool { return r == '/' })
	if len(names) == 0 {
		return e, syscall.EISDIR
	}
	f := tree.FolderOf(r, names[0])
	if f == nil {
		return e, syscall.ENOENT
	}
	e = r.Get(f.Root())
	for _, name := range names[1:] {
		if !e.IsDir() {
			return tree.File{}, syscall.ENOTDIR
		}
		if e, err = step(f, tree.PlaceIn(e.ID, name)); err != nil {
			return tree.File{}, err
		}
	}
	return e, nil
}
