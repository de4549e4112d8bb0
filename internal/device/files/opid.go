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

func (c *Core) newOpID() []byte { return signOpID(c.cfg.Device, c.draw(randomOpIDBytes)) }

// newBroughtBackID is unsigned, since its op only brings back what another wrote.
func (c *Core) newBroughtBackID() []byte { return c.draw(wire.IDSize) }

func signOpID(signer string, random []byte) []byte {
	signature := xxh3.HashSeed(random, xxh3.HashString(signer))
	return binary.BigEndian.AppendUint64(slices.Clip(random), signature)[:wire.IDSize]
}

func isSignedBy(signer string, id []byte) bool {
	return len(id) == wire.IDSize && bytes.Equal(id, signOpID(signer, id[:randomOpIDBytes]))
}

// wroteHere reports whether a revision's content is known to be this device's own. Its author
// does not say: a touch, a move or a merge carries whatever content the file had by then.
func (c *Core) wroteHere(revision *wire.Revision) bool {
	return isSignedBy(c.cfg.Device, revision.ContentId) || c.restores.Contains(string(revision.ContentId))
}
