package files

import (
	"iter"
	"slices"
)

// A name's cookie is a hash, so two may share one. A listing that ends between them must go on from the
// very name that it ended with, even if that is gone. So all but the last of them get a cookie that stands for their key.

// firstTie is above the cookies of folders, and below those of names.
const firstTie = 1 << 32

// ties is those keys. It only grows, by a few for each ten thousand names that are not UTF-8.
type ties struct {
	tiedKeys   []string
	tieCookies map[string]uint64
}

func (t *ties) cookieFor(key []byte) uint64 {
	if t.tieCookies == nil {
		t.tieCookies = map[string]uint64{}
	}
	if _, known := t.tieCookies[string(key)]; !known {
		t.tieCookies[string(key)] = firstTie + uint64(len(t.tiedKeys))
		t.tiedKeys = append(t.tiedKeys, string(key))
	}
	return t.tieCookies[string(key)]
}

// listAfter yields the id and the cookie of each of a directory's entries that follow a cookie.
func (c *Core) listAfter(directory key, after uint64) iter.Seq2[uint64, uint64] {
	prefix := nameTable.in(directory.folder, directory.id)
	start := nameTable.in(directory.folder, directory.id, after+1)
	if tie := after - firstTie; tie < uint64(len(c.tiedKeys)) {
		start = append([]byte(c.tiedKeys[tie]), 0)
	}
	return func(yield func(id, cookie uint64) bool) {
		var last []byte
		for next := range c.index.From(prefix, start) {
			if last != nil {
				cookie := cookieIn(last)
				if cookie == cookieIn(next) {
					cookie = c.cookieFor(last)
				}
				if !yield(lastPart(last), cookie) {
					return
				}
			}
			last = append(slices.Grow(last[:0], len(next)), next...)
		}
		if last != nil {
			yield(lastPart(last), cookieIn(last))
		}
	}
}
