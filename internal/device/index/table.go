package index

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

// A page splits at either limit. They trade the scan within a page against the
// cost of shifting the list of pages.
const (
	pageBytes = 4096
	pagePairs = 48
)

// table is an ordered map packed into pages of pairs. It has one pointer for
// some thirty pairs, so it costs little more than its bytes and the collector
// hardly sees it.
type table struct {
	pages []page // In key order; none is empty.
	epoch uint32
}

// page holds pairs in key order: key length, value length, key, value.
type page struct {
	pairs []byte
	start uint64 // The start of its first key, which spares most searches a cache miss.
	count uint32
	epoch uint32 // A page from before the last freeze is shared, so it is copied on write.
}

func newPage(pairs []byte, epoch uint32) page {
	first, _, _ := readPair(pairs)
	p := page{pairs: slices.Clone(pairs), start: startOf(first), epoch: epoch}
	for ; len(pairs) > 0; p.count++ {
		_, _, size := readPair(pairs)
		pairs = pairs[size:]
	}
	return p
}

// startOf returns a number that orders keys as far as their first bytes do.
func startOf(key []byte) uint64 {
	var start [8]byte
	copy(start[:], key)
	return binary.BigEndian.Uint64(start[:])
}

func appendPair(to, key, value []byte) []byte {
	to = binary.AppendUvarint(to, uint64(len(key)))
	to = binary.AppendUvarint(to, uint64(len(value)))
	return append(append(to, key...), value...)
}

// readPair returns the first pair and the bytes that it takes.
func readPair(pairs []byte) (key, value []byte, size int) {
	keyLength, valueLength, start := uint64(pairs[0]), uint64(pairs[1]), 2
	if keyLength|valueLength >= 0x80 {
		var a, b int
		keyLength, a = binary.Uvarint(pairs)
		valueLength, b = binary.Uvarint(pairs[a:])
		start = a + b
	}
	middle := start + int(keyLength)
	size = middle + int(valueLength)
	return pairs[start:middle:middle], pairs[middle:size:size], size
}

// seek finds where key is or would go. size is zero if it is absent.
func (t *table) seek(key []byte) (number, offset, size int) {
	start := startOf(key)
	number = max(0, sort.Search(len(t.pages), func(i int) bool {
		if t.pages[i].start != start {
			return t.pages[i].start > start
		}
		first, _, _ := readPair(t.pages[i].pairs)
		return bytes.Compare(first, key) > 0
	})-1)
	if len(t.pages) == 0 {
		return 0, 0, 0
	}
	for pairs := t.pages[number].pairs; offset < len(pairs); offset += size {
		var found []byte
		found, _, size = readPair(pairs[offset:])
		if len(found) >= 8 && binary.BigEndian.Uint64(found) < start {
			continue
		}
		switch bytes.Compare(found, key) {
		case 0:
			return number, offset, size
		case 1:
			return number, offset, 0
		}
	}
	return number, offset, 0
}

func (t *table) get(key []byte) ([]byte, bool) {
	number, offset, size := t.seek(key)
	if size == 0 {
		return nil, false
	}
	_, value, _ := readPair(t.pages[number].pairs[offset:])
	return value, true
}

// set replaces key's pair with an encoded one, or removes it if pair is empty.
// It reports whether anything changed.
func (t *table) set(key, pair []byte) bool {
	number, offset, size := t.seek(key)
	if len(t.pages) == 0 {
		if len(pair) > 0 {
			t.pages = append(t.pages, newPage(pair, t.epoch))
		}
		return len(pair) > 0
	}
	p := &t.pages[number]
	if bytes.Equal(p.pairs[offset:offset+size], pair) {
		return false
	}
	if length := len(p.pairs) - size + len(pair); p.epoch != t.epoch || length > cap(p.pairs) || length < cap(p.pairs)/2 {
		// Not append's doubling: slack here is most of an idle device's memory.
		p.pairs, p.epoch = slices.Concat(p.pairs[:offset], pair, p.pairs[offset+size:]), t.epoch
	} else {
		p.pairs = slices.Replace(p.pairs, offset, offset+size, pair...)
	}
	if len(p.pairs) == 0 {
		t.pages = slices.Delete(t.pages, number, number+1)
		return true
	}
	first, _, _ := readPair(p.pairs)
	p.start, p.count = startOf(first), p.count+uint32(min(len(pair), 1))-uint32(min(size, 1))
	t.split(number)
	return true
}

// split halves a page until every part is small or holds a single pair.
func (t *table) split(number int) {
	pairs := t.pages[number].pairs
	if len(pairs) <= pageBytes && t.pages[number].count <= pagePairs {
		return
	}
	_, _, cut := readPair(pairs)
	if cut == len(pairs) {
		return
	}
	for cut < len(pairs)/2 {
		_, _, size := readPair(pairs[cut:])
		if cut+size == len(pairs) {
			break
		}
		cut += size
	}
	t.pages[number] = newPage(pairs[:cut], t.epoch)
	t.pages = slices.Insert(t.pages, number+1, newPage(pairs[cut:], t.epoch))
	t.split(number + 1)
	t.split(number)
}

// from yields the pairs at and after key. The table must not change meanwhile.
func (t *table) from(key []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		number, offset, _ := t.seek(key)
		for ; number < len(t.pages); number, offset = number+1, 0 {
			for pairs := t.pages[number].pairs[offset:]; len(pairs) > 0; {
				key, value, size := readPair(pairs)
				if !yield(key, value) {
					return
				}
				pairs = pairs[size:]
			}
		}
	}
}

// freeze returns the pages as they are now, safe to read while the table changes.
func (t *table) freeze() []page {
	t.epoch++
	return slices.Clone(t.pages)
}
