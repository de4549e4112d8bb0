package sending

import (
	"sync"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// Reports holds what the content store says of its bytes: which are damaged, and which could be sent early.
// It may call with the core locked, so these have a lock of their own.
type Reports struct {
	mu     sync.Mutex
	damage []content.Damage
	hashed []Hashed
}

// Hashed is a full block of a draft.
type Hashed struct {
	outbox.Block
	Draft *content.Draft
}

// AddDamage keeps a report of damage.
func (r *Reports) AddDamage(damage content.Damage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.damage = append(r.damage, damage)
}

// TakeDamage returns those that have come since it last ran.
func (r *Reports) TakeDamage() (damage []content.Damage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	damage, r.damage = r.damage, nil
	return damage
}

// AddHashed keeps a full block of a draft.
func (r *Reports) AddHashed(draft *content.Draft, block int, hash wire.Hash) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.hashed = append(r.hashed, Hashed{outbox.Block{Index: block, Hash: hash, Size: wire.BlockSize}, draft})
}

// TakeHashed returns the oldest.
func (r *Reports) TakeHashed() (block Hashed, ok bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if ok = len(r.hashed) > 0; ok {
		block, r.hashed = r.hashed[0], r.hashed[1:]
	}
	return block, ok
}
