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

// broughtBack signs, after the device's name, an op that only brings back what another wrote.
const broughtBack = "\x00back"

func (c *Core) newOpID() []byte { return signOpID(c.cfg.Device, c.draw(randomOpIDBytes)) }

func (c *Core) newBroughtBackID() []byte {
	return signOpID(c.cfg.Device+broughtBack, c.draw(randomOpIDBytes))
}

func signOpID(signer string, random []byte) []byte {
	signature := xxh3.HashSeed(random, xxh3.HashString(signer))
	return binary.BigEndian.AppendUint64(slices.Clip(random), signature)[:wire.IDSize]
}

func isSignedBy(signer string, id []byte) bool {
	return len(id) == wire.IDSize && bytes.Equal(id, signOpID(signer, id[:randomOpIDBytes]))
}

// wroteHere reports whether a revision's content is this device's own. A touch or a move
// carries whatever content the file had by then. A restore's id is not the core's.
func (c *Core) wroteHere(revision *wire.Revision) bool {
	return isSignedBy(c.cfg.Device, revision.ContentId) ||
		revision.Device == c.cfg.Device && revision.WroteContent() && !isSignedBy(c.cfg.Device+broughtBack, revision.ContentId)
}
