package names

import (
	"iter"
	"slices"

	"vouch/internal/device/tree"
)

// A name's cookie is a hash, so two may share one. A listing that ends between them must go on from the
// very name that it ended with, even if that is gone. So all but the last of them get a cookie that stands for their key.

// firstTie is above the cookies of folders, and below those of names.
const firstTie = 1 << 32

// Ties is those keys. It only grows, by a few for each ten thousand names that are not UTF-8.
type Ties struct {
	tiedKeys   []string
	tieCookies map[string]uint64
}

func (t *Ties) cookieFor(key []byte) uint64 {
	if t.tieCookies == nil {
		t.tieCookies = map[string]uint64{}
	}
	if _, known := t.tieCookies[string(key)]; !known {
		t.tieCookies[string(key)] = firstTie + uint64(len(t.tiedKeys))
		t.tiedKeys = append(t.tiedKeys, string(key))
	}
	return t.tieCookies[string(key)]
}

// ListAfter yields the id and the cookie of each of a directory's entries that follow a cookie.
func (t Table) ListAfter(directory tree.Key, after uint64, ties *Ties) iter.Seq2[uint64, uint64] {
	prefix := t.Rows.In(directory.Folder, directory.ID)
	start := t.Rows.In(directory.Folder, directory.ID, after+1)
	if tie := after - firstTie; tie < uint64(len(ties.tiedKeys)) {
		start = append([]byte(ties.tiedKeys[tie]), 0)
	}
	return func(yield func(id, cookie uint64) bool) {
		var last []byte
		for next := range t.Index.From(prefix, start) {
			if last != nil {
				cookie := cookieIn(last)
				if cookie == cookieIn(next) {
					cookie = ties.cookieFor(last)
				}
				if !yield(tree.LastPart(last), cookie) {
					return
				}
			}
			last = append(slices.Grow(last[:0], len(next)), next...)
		}
		if last != nil {
			yield(tree.LastPart(last), cookieIn(last))
		}
	}
}
