package store

import (
	"bytes"
	"fmt"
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
	size    int    // Of all that was written.
	spool   *spool // Nil until that is too much to hold.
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

// keep never grows the arena, since the earlier changes would pin each copy that it outgrew.
func (c *changes) keep(data []byte) []byte {
	const arenaBytes = 64 << 10
	if len(data) > arenaBytes {
		return bytes.Clone(data)
	} else if len(data) > cap(c.arena)-len(c.arena) {
		c.arena = make([]byte, 0, arenaBytes)
	}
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
	if t.spool != nil {
		t.spool.close()
	}
}

// Size returns how many bytes have been written.
func (t *Tx) Size() int { return t.size }

// Set stores a value.
func (t *Tx) Set(key, value []byte) {
	t.spool.forget(key)
	if t.size += len(key) + len(value); t.size > heldBytes && len(value) >= leastSpooled {
		if t.spool == nil {
			t.spool = t.state.store.newSpool()
		}
		t.spool.put(key, value)
		value = nil
	}
	t.record(key, t.keep(value))
}

// Delete removes a key.
func (t *Tx) Delete(key []byte) {
	t.spool.forget(key)
	t.size += len(key)
	t.record(key, nil)
}

// Get is State.Get.
func (t *Tx) Get(key []byte) ([]byte, error) {
	if changed, _ := t.find(key); changed != nil {
		return t.spool.resolve(key, bytes.Clone(changed.value))
	}
	value, err := t.state.Get(key)
	if err != nil {
		return nil, err
	}
	return t.spool.resolve(key, value)
}

// GetAll is State.GetAll.
func (t *Tx) GetAll(keys []kv.Key) ([][]byte, error) {
	values, err := t.merged().GetAll(keys)
	for i := 0; i < len(values) && err == nil; i++ {
		values[i], err = t.spool.resolve(keys[i], values[i])
	}
	return values, err
}

// Scan is State.Scan.
func (t *Tx) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return t.merged().Scan(lower, upper, t.resolving(visit))
}

// ScanBack is State.ScanBack.
func (t *Tx) ScanBack(lower, upper []byte, visit func(key, value []byte) bool) error {
	return t.merged().ScanBack(lower, upper, t.resolving(visit))
}

// resolving shows a scan the spooled values. An error has failed the store, which the scan reports.
func (t *Tx) resolving(visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, held []byte) bool {
		value, err := t.spool.resolve(key, held)
		return err == nil && visit(key, value)
	}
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
	if t.spill(); t.spool != nil {
		if err := t.spool.commit(t.batch); err != nil {
			store.fail(fmt.Errorf("commit a large change to group %d: %w", group, err))
		}
		return store.Err()
	}
	defer store.applied.Store(true)
	return store.check(t.batch.Commit(pebble.NoSync))
}
