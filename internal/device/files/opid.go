package files

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

// An op's id is random but for its last bytes, which follow from the others and the device's
// name. So a revision's content id tells whether this device wrote it, with no index.
const randomOpIDBytes = 11

func (c *Core) newOpID() []byte { return c.signOpID(c.draw(randomOpIDBytes)) }

func (c *Core) signOpID(random []byte) []byte {
	signature := xxh3.HashSeed(random, xxh3.HashString(c.cfg.Device))
	return binary.BigEndian.AppendUint64(slices.Clip(random), signature)[:wire.IDSize]
}

func (c *Core) isOwnOpID(id []byte) bool {
	return len(id) == wire.IDSize && bytes.Equal(id, c.signOpID(id[:randomOpIDBytes]))
}
