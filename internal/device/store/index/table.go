package index

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

// Where pages and chapters split. An insertion scans one page, and shifts one chapter.
const (
	pageBytes    = 2048
	pagePairs    = 48
	chapterPages = 256
	slabBytes    = 64 << 10
)

// table is an ordered map packed into pages of pairs. It has one pointer for
// a dozen or more pairs, so it costs little more than its bytes and the collector
// hardly sees it.
//
// Pages lie end to end in slabs. One that grows moves out, and pack brings it back:
// left among the heap's garbage, such pages would keep twice their size in memory.
type table struct {
	slab     []byte   // What is free of the last one.
	moved    int      // Bytes of pages allocated outside the slabs, since the last pack.
	chapters [][]page // In key order; no chapter or page is empty.
	epoch    uint32
}

// page holds pairs in key order: key length, value length, key, value.
type page struct {
	pairs []byte
	start prefix // Of its first key, which spares most searches a look at the page.
	count uint32
	sum   uint32
	epoch uint32 // A page from before the last freeze is shared, so it is copied on write.
}

func newPage(pairs []byte, epoch uint32) page {
	first, _, _ := readPair(pairs)
	p := page{pairs: pairs, start: startOf(first), sum: sumOf(pairs), epoch: epoch}
	for ; len(pairs) > 0; p.count++ {
		_, _, size := readPair(pairs)
		pairs = pairs[size:]
	}
	return p
}

// prefix orders keys as far as their first bytes do. Those of one directory's names share ten.
type prefix struct{ high, low uint64 }

func startOf(key []byte) prefix {
	var start [16]byte
	copy(start[:], key)
	return prefix{binary.BigEndian.Uint64(start[:]), binary.BigEndian.Uint64(start[8:])}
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

// position is where a key is, or would go. size is zero if it is absent.
type position struct{ chapter, page, offset, size int }

// after reports whether all of a page comes after a key that begins with start.
func (p *page) after(key []byte, start prefix) bool {
	if p.start != start {
		return p.start.high > start.high || p.start.high == start.high && p.start.low > start.low
	}
	first, _, _ := readPair(p.checked())
	return bytes.Compare(first, key) > 0
}

func (t *table) seek(key []byte) (at position) {
	if len(t.chapters) == 0 {
		return at
	}
	start := startOf(key)
	at.chapter = max(0, sort.Search(len(t.chapters), func(i int) bool { return t.chapters[i][0].after(key, start) })-1)
	pages := t.chapters[at.chapter]
	at.page = max(0, sort.Search(len(pages), func(i int) bool { return pages[i].after(key, start) })-1)
	for pairs := pages[at.page].checked(); at.offset < len(pairs); {
		found, _, size := readPair(pairs[at.offset:])
		if len(found) < 8 || binary.BigEndian.Uint64(found) >= start.high {
			switch bytes.Compare(found, key) {
			case 0:
				at.size = size
				return at
			case 1:
				return at
			}
		}
		at.offset += size
	}
	return at
}

func (t *table) get(key []byte) []byte {
	at := t.seek(key)
	if at.size == 0 {
		return nil
	}
	_, value, _ := readPair(t.chapters[at.chapter][at.page].pairs[at.offset:])
	return value
}

// appendPage adds pairs that come after all the others.
func (t *table) appendPage(pairs []byte) {
	if len(t.chapters) == 0 || len(t.chapters[len(t.chapters)-1]) == chapterPages {
		t.chapters = append(t.chapters, nil)
	}
	last := &t.chapters[len(t.chapters)-1]
	*last = append(*last, newPage(t.place(pairs), t.epoch))
}

// place copies pairs into a slab.
func (t *table) place(pairs []byte) []byte {
	if len(pairs) > slabBytes/16 {
		return slices.Clone(pairs)
	}
	if len(pairs) > len(t.slab) {
		t.slab = make([]byte, slabBytes)
	}
	placed := t.slab[:len(pairs):len(pairs)]
	t.slab = t.slab[copy(placed, pairs):]
	return placed
}

// pack moves a chapter's pages into new slabs, and reports whether there was such a chapter.
func (t *table) pack(chapter int) bool {
	if chapter >= len(t.chapters) {
		return false
	}
	pages := slices.Clone(t.chapters[chapter])
	for i := range pages {
		pages[i].pairs, pages[i].epoch = t.place(pages[i].pairs), t.epoch
	}
	t.chapters[chapter] = pages
	return true
}

// set replaces key's pair with an encoded one, or removes it if pair is empty.
// It reports whether anything changed.
func (t *table) set(key, pair []byte) bool {
	if len(t.chapters) == 0 {
		if len(pair) > 0 {
			t.appendPage(pair)
		}
		return len(pair) > 0
	}
	at := t.seek(key)
	p, end := &t.chapters[at.chapter][at.page], at.offset+at.size
	if bytes.Equal(p.pairs[at.offset:end], pair) {
		return false
	}
	if length := len(p.pairs) - at.size + len(pair); p.epoch != t.epoch || length > cap(p.pairs) || length < cap(p.pairs)/2 {
		// A page that has grown will grow again. Not by append's doubling, since not every page gets packed.
		room := make([]byte, 0, length+length/4)
		p.pairs, p.epoch = append(append(append(room, p.pairs[:at.offset]...), pair...), p.pairs[end:]...), t.epoch
		t.moved += cap(room)
	} else {
		p.pairs = slices.Replace(p.pairs, at.offset, end, pair...)
	}
	p.count += uint32(min(len(pair), 1)) - uint32(min(at.size, 1))
	if p.sum = sumOf(p.pairs); len(p.pairs) > 0 {
		first, _, _ := readPair(p.pairs)
		p.start = startOf(first)
	}
	if p.count == 0 || p.overfull() {
		t.replacePage(at, p.split())
	}
	return true
}

func (p *page) overfull() bool { return p.count > pagePairs || p.count > 1 && len(p.pairs) > pageBytes }

// split halves a page until no part is overfull. An empty one has no parts.
func (p *page) split() []page {
	if !p.overfull() {
		return []page{*p}[:min(p.count, 1)]
	}
	_, _, cut := readPair(p.pairs)
	for cut < len(p.pairs)/2 {
		_, _, size := readPair(p.pairs[cut:])
		if cut+size == len(p.pairs) {
			break
		}
		cut += size
	}
	left, right := newPage(p.pairs[:cut:cut], p.epoch), newPage(p.pairs[cut:], p.epoch)
	return append(left.split(), right.split()...)
}

func (t *table) replacePage(at position, with []page) {
	pages := slices.Replace(t.chapters[at.chapter], at.page, at.page+1, with...)
	switch half := len(pages) / 2; {
	case len(pages) == 0:
		t.chapters = slices.Delete(t.chapters, at.chapter, at.chapter+1)
	case len(pages) > chapterPages:
		t.chapters = slices.Replace(t.chapters, at.chapter, at.chapter+1, slices.Clone(pages[:half]), slices.Clone(pages[half:]))
	default:
		t.chapters[at.chapter] = pages
	}
}

// from yields the pairs at and after key. The table must not change meanwhile.
func (t *table) from(key []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for at := t.seek(key); at.chapter < len(t.chapters); at = (position{chapter: at.chapter + 1}) {
			for pages := t.chapters[at.chapter][at.page:]; len(pages) > 0; pages = pages[1:] {
				for pairs := pages[0].checked()[at.offset:]; len(pairs) > 0; {
					key, value, size := readPair(pairs)
					if !yield(key, value) {
						return
					}
					pairs = pairs[size:]
				}
				at.offset = 0
			}
		}
	}
}

// freeze returns the pages as they are now, safe to read while the table changes.
func (t *table) freeze() []page {
	t.epoch++
	return slices.Concat(t.chapters...)
}
