package wire

import (
	"encoding/hex"
	"fmt"
	"iter"
	"slices"
	"time"
)

const (
	// MaxObjectRecords also bounds a command that shelves objects, so that commits keep flowing.
	MaxObjectRecords = 512
	// ObjectBytes is the most content that small blocks share an object with.
	ObjectBytes = BlockSize
	// SaltSize is that of a VaultTerm's salt.
	SaltSize = 16

	slotFormat = "%010x-%07x/%03x"
	// SlotSize is the length of the part of an object's name that precedes its salt.
	SlotSize = 10 + 1 + 7 + 1 + 3
)

// Slot sorts as terms and numbers do. It has a slash so that no directory gets over 4,096 objects.
func Slot(term, number uint64) string { return fmt.Sprintf(slotFormat, term, number>>12, number&0xfff) }

// Name is the object's, among its shard's.
func (id *ObjectID) Name() string {
	return Slot(id.GetTerm().GetNumber(), id.GetNumber()) + "-" + hex.EncodeToString(id.GetTerm().GetSalt())
}

// ParseObjectID returns nil unless name is an ObjectID's.
func ParseObjectID(name string) *ObjectID {
	id := &ObjectID{Term: &VaultTerm{}}
	var high uint64
	_, err := fmt.Sscanf(name, slotFormat+"-%x", &id.Term.Number, &high, &id.Number, &id.Term.Salt)
	if id.Number |= high << 12; err != nil || len(id.Term.Salt) != SaltSize || id.Name() != name {
		return nil
	}
	return id
}

// ByShard keeps the order of each shard's keys.
func ByShard(keys []BlockKey) map[uint32][]BlockKey {
	byShard := map[uint32][]BlockKey{}
	for _, key := range keys {
		byShard[ShardOf(key.Folder)] = append(byShard[ShardOf(key.Folder)], key)
	}
	return byShard
}

// Without returns the keys that are not among some others.
func Without(keys, others []BlockKey) []BlockKey {
	out := make(map[BlockKey]bool, len(others))
	for _, key := range others {
		out[key] = true
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key BlockKey) bool { return out[key] })
}

// Add lists one more.
func (b *VaultBlocks) Add(key BlockKey, length uint32) {
	b.Keys, b.Lengths = key.Append(b.Keys), append(b.Lengths, length)
}

// Len is how many there are.
func (b *VaultBlocks) Len() int { return min(len(b.GetKeys())/BlockKeySize, len(b.GetLengths())) }

// Key returns one by its position.
func (b *VaultBlocks) Key(i int) BlockKey { return ReadKey(b.Keys[i*BlockKeySize:]) }

// All yields each with its length.
func (b *VaultBlocks) All() iter.Seq2[BlockKey, uint32] {
	return func(yield func(BlockKey, uint32) bool) {
		for i := 0; i < b.Len() && yield(b.Key(i), b.Lengths[i]); {
			i++
		}
	}
}

// Bytes is the sum of the lengths.
func (b *VaultBlocks) Bytes() (sum uint64) {
	for _, length := range b.GetLengths() {
		sum += uint64(length)
	}
	return sum
}

// Attached reports whether the shard has a vault.
func (s *VaultState) Attached() bool { return len(s.GetVault()) > 0 }

// LocalFor is how long servers keep blocks that the vault has. Zero is for ever.
func (s *VaultState) LocalFor() time.Duration { return time.Duration(s.GetLocalForNs()) }

// Shed returns those blocks of a COLD query that need no copy on the servers.
func (p *VaultPage) Shed() []BlockKey {
	if p.GetState().LocalFor() == 0 {
		return nil
	}
	return SplitKeys(p.Blocks.GetKeys())
}

// Salvaging reports strays that have yet to be searched.
func (s *VaultState) Salvaging() bool { return max(s.GetSalvaged(), s.GetDeleted()) < s.GetStrays() }

// Erased reports that the vault has no byte of any file that was purged from the shard.
func (s *VaultState) Erased() bool {
	return s.GetAudits() >= s.GetErasingAudit() && s.GetUnerased() == 0 && s.GetDeleted() >= s.GetEraseThrough()
}

// Precedes reports a point that cannot have come after another, in one history.
func (p *PointRef) Precedes(other *PointRef) bool {
	return p.TimeNs < other.TimeNs || p.StartNs < other.StartNs
}

// Lag is how long the vault has lacked the oldest block, or its restore points the oldest change, that they lack. It is zero only if there is none.
func (p *VaultPage) Lag() (lag time.Duration) {
	for _, since := range []int64{p.OldestNs, p.State.GetUnreadSinceNs(), p.State.GetWalk().GetSinceNs(), p.State.GetChangedNs(), p.State.GetUnlistedNs()} {
		if since != 0 {
			lag = max(lag, time.Duration(p.NowNs-since), time.Millisecond)
		}
	}
	return lag
}
