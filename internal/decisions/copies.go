package decisions

import (
	"slices"

	"vouch/internal/wire"
)

// An order does no harm to a copy of what it destroys. But servers that go back can lose the copy and keep
// its source, which is then all that is left of it. So an order lists the copies that it first left.

// maxCopies bounds an order, which is kept for good.
const maxCopies = 256

// Contents is a set of contents, each with the id of the first revision that had it.
type Contents struct {
	sources map[wire.Hash][]byte
	// Firsts are their first blocks. A folder that has none of those has none of the contents.
	Firsts []wire.Hash
}

// Add ignores a revision with no blocks.
func (c *Contents) Add(r *wire.Revision) {
	hashes := r.GetContent().GetHashes()
	if len(hashes) == 0 || c.Source(r) != nil {
		return
	} else if c.sources == nil {
		c.sources = map[wire.Hash][]byte{}
	}
	c.sources[wire.Sum(hashes)], c.Firsts = slices.Clone(r.Id), append(c.Firsts, wire.Hash(hashes))
}

// Source returns the id that a revision's content was added under, or nil.
func (c *Contents) Source(r *wire.Revision) []byte {
	return c.sources[wire.Sum(r.GetContent().GetHashes())]
}

// NoteCopy lists a file's current revision in an order, if it has one of the contents.
func (c *Contents) NoteCopy(order *wire.Order, folder uint64, current *wire.Revision, path string) {
	switch source := c.Source(current); {
	case source == nil:
	case len(order.Copies) == maxCopies:
		order.MoreCopies = true
	default:
		order.Copies = append(order.Copies, &wire.Copy{Source: source, Folder: folder, Path: []byte(path), Revision: &wire.Revision{
			Id: current.Id, File: current.File, Kind: current.Kind, Place: current.Place,
			Attributes: &wire.Attributes{Mode: current.Attributes.GetMode(), MtimeNs: current.Attributes.GetMtimeNs()},
		}})
	}
}

// Ends reports an order that was meant to destroy a copy which an earlier one had left.
func (o *Order) Ends(c *wire.Copy) bool {
	return o.Folder.Id == c.Folder && !o.IsWaived() && (o.Empty && !slices.Contains(o.Spared, c.Revision.File) ||
		slices.ContainsFunc(o.Purges, func(p *wire.Purge) bool { return p.File == c.Revision.File }))
}
