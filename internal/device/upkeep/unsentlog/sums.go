package unsentlog

import (
	"encoding/binary"
	"strconv"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

// SumUp sets the Sum of a note that is otherwise complete. It goes by the file's place, which a move of its directory leaves alone.
func (n *Note) SumUp(place *wire.Place, isHeld bool) {
	facts := strconv.AppendBool(strconv.AppendBool(make([]byte, 0, 256), isHeld), n.OnlyHeld)
	for _, number := range []uint64{uint64(n.Verb), place.Directory, n.Size, uint64(len(place.Name))} {
		facts = binary.AppendUvarint(facts, number)
	}
	n.Sum = xxh3.Hash(append(append(append(facts, place.Name...), n.Hashes...), n.Target...)) | 1
}
