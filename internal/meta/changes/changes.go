// Package changes lets a group's state be copied while it changes, at the cost of what has changed.
//
// Each replica remembers, in memory, which keys its latest commands wrote. A copy is every key, read a page at a
// time, and then the keys that were written meanwhile, until one page has caught up. Values are always read anew,
// so a key that is sent needlessly does no harm, and no page rests on the last but for its history.
package changes

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

const (
	pageBytes = 4 << 20
	// A log is cut down to its share once a server's logs together are over their budget.
	budget, share = 256 << 20, 8 << 20
	entryBytes    = 48
	keysAtOnce    = 64 // Some values are megabytes.
)

// Log is one replica's memory. It is safe for concurrent use.
type Log struct {
	total *atomic.Int64 // Nil if it may have only its share.

	mu      sync.Mutex
	floor   uint64 // It has every later command.
	entries []entry
	bytes   int
}

// entry has one command's keys, each after its length.
type entry struct {
	index uint64
	keys  []byte
}

// NewLog begins at a replica's state. total counts the bytes of all that share a budget.
func NewLog(state kv.Reader, total *atomic.Int64) (*Log, error) {
	floor, err := history.Highest(state)
	return &Log{floor: floor, total: total}, err
}

// Tx notes the keys that are written through it.
type Tx struct {
	kv.Tx
	keys []byte
}

// Set implements kv.Tx.
func (t *Tx) Set(key, value []byte) {
	t.note(key)
	t.Tx.Set(key, value)
}

// Delete implements kv.Tx.
func (t *Tx) Delete(key []byte) {
	t.note(key)
	t.Tx.Delete(key)
}

func (t *Tx) note(key []byte) {
	t.keys = append(binary.AppendUvarint(t.keys, uint64(len(key))), key...)
}

// Add takes a command's keys, before any view shows them. The Tx can be used again.
func (l *Log) Add(index uint64, t *Tx) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.floor = min(l.floor, index-1) // A restored state has the positions of another log.
	l.entries = append(l.entries, entry{index, bytes.Clone(t.keys)})
	l.count(len(t.keys) + entryBytes)
	if t.keys = t.keys[:0]; cap(t.keys) > share {
		t.keys = nil
	}
	for l.bytes > share && (l.total == nil || l.total.Load() > budget) {
		l.dropFirst()
	}
}

// Forget drops the commands up to a position.
func (l *Log) Forget(through uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.entries) > 0 && l.entries[0].index <= through {
		l.dropFirst()
	}
	l.floor = max(l.floor, through)
}

func (l *Log) dropFirst() {
	l.floor = l.entries[0].index
	l.count(-len(l.entries[0].keys) - entryBytes)
	l.entries[0], l.entries = entry{}, l.entries[1:]
}

func (l *Log) count(bytes int) {
	if l.bytes += bytes; l.total != nil {
		l.total.Add(int64(bytes))
	}
}

// written returns the commands in (since, through]. Unless exact is set, it may stop sooner, at about limit bytes.
func (l *Log) written(since, through uint64, exact bool, limit int) (commands []entry, reached uint64, known bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	first, _ := slices.BinarySearchFunc(l.entries, since+1, func(e entry, index uint64) int { return cmp.Compare(e.index, index) })
	for _, e := range l.entries[first:] {
		if e.index > through {
			break
		} else if limit <= 0 && !exact {
			return commands, reached, since >= l.floor
		}
		commands, reached, limit = append(commands, e), e.index, limit-len(e.keys)
	}
	return commands, through, since >= l.floor
}

// position returns that of a view's last command, which is the last of a reign unless the leader has just changed.
func (l *Log) position(r kv.Reader, reign uint64) (_ *wire.HistoryMark, err error) {
	mark := &wire.HistoryMark{Reign: reign}
	if mark.Index, err = history.Last(r, reign); err != nil || mark.Index == 0 {
		return mark, err
	}
	later, _, _ := l.written(mark.Index, math.MaxUint64, true, 0)
	for _, e := range later {
		length, size := binary.Uvarint(e.keys)
		reign := history.ReignOf(e.keys[size : size+int(length)]) // A command notes that first.
		if last, err := history.Last(r, reign); err != nil || last < e.index {
			return mark, err
		}
		mark.Reign, mark.Index = reign, e.index
	}
	return mark, nil
}

// Read answers from a view of a replica that has led in that reign. The page's index is zero if that has had no command.
func (l *Log) Read(r kv.Reader, reign uint64, request *wire.StateRequest) (page *wire.StatePage, err error) {
	defer kv.Catch(&err)
	page = &wire.StatePage{Entries: &wire.Entries{}}
	if page.Mark, err = l.position(r, reign); err != nil {
		return nil, err
	} else if has, err := history.Has(r, request.Seen); err != nil || !has {
		page.Gap = true
		return page, err
	}
	limit := int(cmp.Or(min(request.Limit, pageBytes), pageBytes))
	room, e := limit, page.Entries
	add := func(key, value []byte) bool {
		if room <= 0 {
			page.After = e.Keys[len(e.Keys)-1]
			return false
		}
		e.Keys, e.Values, e.Absent, room = append(e.Keys, key), append(e.Values, value), append(e.Absent, value == nil), room-len(key)-len(value)
		return true
	}
	if request.Since == 0 {
		kv.Scan(r, kv.After(request.After), kv.Table(0xff), func(key, value []byte) bool { return add(bytes.Clone(key), append([]byte{}, value...)) })
		return page, nil
	}
	commands, through, known := l.written(request.Since, cmp.Or(request.Through, page.Mark.Index), request.Through != 0, limit/2)
	if page.Through, page.Gap = through, !known; page.Gap {
		return page, nil
	}
	for keys := range slices.Chunk(split(commands, request.After), keysAtOnce) {
		for i, value := range kv.GetAll(r, keys) {
			if !add(keys[i], value) {
				return page, nil
			}
		}
	}
	return page, nil
}

// split returns the distinct keys after one, in order.
func split(commands []entry, after []byte) (keys []kv.Key) {
	for _, e := range commands {
		for rest := e.keys; len(rest) > 0; {
			length, size := binary.Uvarint(rest)
			end := size + int(length)
			if key := rest[size:end:end]; bytes.Compare(key, after) > 0 {
				keys = append(keys, key)
			}
			rest = rest[end:]
		}
	}
	slices.SortFunc(keys, func(a, b kv.Key) int { return bytes.Compare(a, b) })
	return slices.CompactFunc(keys, func(a, b kv.Key) bool { return bytes.Equal(a, b) })
}
