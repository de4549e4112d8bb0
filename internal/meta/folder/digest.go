package folder

import (
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A rewind holds every revision in its scope, and only compares their blocks. One revision can list 8 MiB
// of those. So it plans with a digest in place of each long list, and its steps get the lists as they leave.

const longestPlannedHashes = 32 * wire.HashSize

func isDigested(c *wire.Content) bool {
	return wire.BlockCount(c.GetSize())*wire.HashSize > longestPlannedHashes
}

func digest(c *wire.Content) *wire.Content {
	sum := wire.Sum(c.GetHashes())
	return &wire.Content{Size: c.GetSize(), Hashes: sum[:]}
}

// Digested shows a shard to Rewind. The plan's steps then need Expand.
func Digested(r kv.Reader) kv.Reader { return digested{r} }

type digested struct{ kv.Reader }

func (d digested) Get(key []byte) ([]byte, error) {
	value, err := d.Reader.Get(key)
	return shorten(key, value), err
}

func (d digested) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	return d.Reader.Scan(lower, upper, func(key, value []byte) bool { return visit(key, shorten(key, value)) })
}

func (d digested) ScanBack(lower, upper []byte, visit func(key, value []byte) bool) error {
	return d.Reader.ScanBack(lower, upper, func(key, value []byte) bool { return visit(key, shorten(key, value)) })
}

func shorten(key, value []byte) []byte {
	var entry wire.LogEntry
	if key[0] != logTag || len(value) <= longestPlannedHashes || entry.UnmarshalVTUnsafe(value) != nil || !isDigested(entry.Revision.GetContent()) {
		return value
	}
	entry.Revision.Content = digest(entry.Revision.Content)
	value, _ = entry.MarshalVT() // Cannot fail.
	return value
}

// ExpandedSize returns about how large Expand will make a step.
func ExpandedSize(step *wire.RewindStep) int {
	size := step.SizeVT()
	for _, op := range step.Ops {
		if isDigested(op.Content) {
			size += wire.BlockCount(op.Content.Size) * wire.HashSize
		}
	}
	return size
}

// Expand gives a page of a plan its lists of blocks back.
func Expand(r kv.Reader, folder uint64, page *wire.RewindReply) (_ *wire.RewindReply, err error) {
	defer kv.Catch(&err)
	for _, step := range page.Steps {
		for _, op := range step.Ops {
			if !isDigested(op.Content) {
				continue
			}
			content := kv.Load[wire.LogEntry](r, view{id: folder}.logKey(op.Origin.GetContent())).GetRevision().GetContent()
			if !digest(content).EqualVT(op.Content) {
				return nil, rpc.Errorf(rpc.NotFound, "a revision of %q has expired since the rewind was planned: start it again", step.Path)
			}
			op.Content = content
		}
	}
	return page, nil
}
