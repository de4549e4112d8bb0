package store

import (
	"bytes"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/wire"
)

// Tx gathers changes to one group's state, and reads them back.
//
// It holds them in a map, and hands Pebble each key once and in order, which
// makes them much cheaper to insert. Only a scan needs Pebble to see them sooner.
type Tx struct {
	*changes
	state   State
	batch   *pebble.Batch // Nil until something has to be in it.
	members *wire.RaftMembers
}

// changes is used again by later transactions, so that a change allocates nothing.
type changes struct {
	list   []change
	places map[uint64]int // In list, by the key's hash. Keys that collide take the next number.
	arena  []byte
}

type change struct{ key, value []byte } // A nil value deletes.

var (
	spareChanges = sync.Pool{New: func() any { return &changes{places: map[uint64]int{}, arena: []byte{}} }}
	changeSeed   = maphash.MakeSeed()
)

// find returns a key's change, or nil and the number to file one under.
func (c *changes) find(key []byte) (*change, uint64) {
	for hash := maphash.Bytes(changeSeed, key); ; hash++ {
		if i, taken := c.places[hash]; !taken {
			return nil, hash
		} else if bytes.Equal(c.list[i].key, key) {
			return &c.list[i], hash
		}
	}
}

func (c *changes) keep(data []byte) []byte {
	c.arena = append(c.arena, data...)
	return c.arena[len(c.arena)-len(data):]
}

func (c *changes) record(key, value []byte) {
	if earlier, hash := c.find(key); earlier != nil {
		earlier.value = value
	} else {
		c.places[hash], c.list = len(c.list), append(c.list, change{c.keep(key), value})
	}
}

func (c *changes) reset() {
	clear(c.list)
	clear(c.places)
	c.list, c.arena = c.list[:0], c.arena[:0]
}

// Begin starts a change. Close it afterwards.
func (s *Store) Begin(group uint32) *Tx {
	return &Tx{changes: spareChanges.Get().(*changes), state: State{s, s.db, group, userStart(group)}}
}

// Close releases the change.
func (t *Tx) Close() {
	const mostSpare = 4096 // Clearing a larger map would slow every small change after it.
	if t.reset(); cap(t.list) <= mostSpare {
		spareChanges.Put(t.changes)
	}
	if t.changes = nil; t.batch != nil {
		_ = t.batch.Close() // Cannot fail.
	}
}

// Set stores a value.
func (t *Tx) Set(key, value []byte) { t.record(key, t.keep(value)) }

// Delete removes a key.
func (t *Tx) Delete(key []byte) { t.record(key, nil) }

// Get is State.Get.
func (t *Tx) Get(key []byte) ([]byte, error) {
	if changed, _ := t.find(key); changed != nil {
		return bytes.Clone(changed.value), nil
	}
	return t.state.Get(key)
}

// GetAll is State.GetAll.
func (t *Tx) GetAll(keys []kv.Key) ([][]byte, error) { return t.merged().GetAll(keys) }

// Scan is State.Scan.
func (t *Tx) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return t.merged().Scan(lower, upper, visit)
}

// ScanBack is State.ScanBack.
func (t *Tx) ScanBack(lower, upper []byte, visit func(key, value []byte) bool) error {
	return t.merged().ScanBack(lower, upper, visit)
}

// merged returns a state that shows the changes so far.
func (t *Tx) merged() *State {
	if t.batch == nil {
		t.batch = t.state.store.db.NewIndexedBatch()
		t.state.from = t.batch
	}
	t.spill()
	return &t.state
}

// spill moves the changes into the batch, which fails only when committed.
func (t *Tx) spill() {
	slices.SortFunc(t.list, func(a, b change) int { return bytes.Compare(a.key, b.key) })
	key := append(make([]byte, 0, 64), t.state.prefix...)
	for _, c := range t.list {
		if key = append(key[:userKeyOffset], c.key...); c.value == nil {
			_ = t.batch.Delete(key, nil)
		} else {
			_ = t.batch.Set(key, c.value, nil)
		}
	}
	t.reset()
}

// SetMembers records an applied change of membership.
func (t *Tx) SetMembers(members *wire.RaftMembers) { t.members = members }

// Commit publishes the changes that applied the entries from first to last.
// They become durable with the next Write; until then the log can redo them.
func (t *Tx) Commit(first uint64, last consensus.Position) error {
	store, group := t.state.store, t.state.group
	if err := store.Err(); err != nil { // A machine may have ignored a failed read.
		return err
	}
	if t.batch == nil {
		t.batch = store.db.NewBatch()
	}
	_ = t.batch.Merge(appliedKey(group), link{first - 1, last.Index, last.Term}.encode(), nil)
	if t.members != nil {
		put(t.batch, membersKey(group), t.members)
	}
	t.spill()
	return store.check(t.batch.Commit(pebble.NoSync))
}
