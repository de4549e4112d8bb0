package past

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// idleTime is how long a cache outlasts its last use.
	idleTime  = 30 * time.Second
	entryCost = 256
)

// cache keeps the latest of what was fetched, up to a weight, and fetches each thing once at a time.
type cache[K comparable, V any] struct {
	most  int
	weigh func(V) int

	mu      sync.Mutex
	entries *simplelru.LRU[K, *fetched[V]]
	weight  int
	idle    *time.Timer
}

type fetched[V any] struct {
	done   chan struct{}
	value  V
	err    error
	weight int
}

func newCache[K comparable, V any](most int, weigh func(V) int) *cache[K, V] {
	c := &cache[K, V]{most: most, weigh: weigh}
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ K, e *fetched[V]) { c.weight -= e.weight }) // It only fails for a bad size.
	c.idle = time.AfterFunc(idleTime, c.clear)
	c.idle.Stop()
	return c
}

func (c *cache[K, V]) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.entries.Purge()
}

// has counts what is on its way.
func (c *cache[K, V]) has(key K) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries.Contains(key)
}

// get remembers no failure.
func (c *cache[K, V]) get(key K, fetch func() (V, error)) (V, error) {
	c.mu.Lock()
	c.idle.Reset(idleTime)
	e, found := c.entries.Get(key)
	if !found {
		e = &fetched[V]{done: make(chan struct{})}
		c.entries.Add(key, e)
	}
	if c.mu.Unlock(); found {
		<-e.done
		return e.value, e.err
	}
	e.value, e.err = fetch()
	close(e.done)

	c.mu.Lock()
	defer c.mu.Unlock()
	c.idle.Reset(idleTime)
	if now, _ := c.entries.Peek(key); now == e && e.err != nil {
		c.entries.Remove(key)
	} else if now == e {
		e.weight = entryCost + c.weigh(e.value)
		for c.weight += e.weight; c.weight > c.most; {
			c.entries.RemoveOldest()
		}
	}
	return e.value, e.err
}
