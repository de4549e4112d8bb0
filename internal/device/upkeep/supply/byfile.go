package supply

import (
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// BlockOfFile is LocalBlock with no search: it looks in one file, and in the block's holder. It returns nil if neither has it.
func (l Lender) BlockOfFile(folder, file uint64, hash wire.Hash) []byte {
	s := l.s
	var version *content.Version
	s.core.Locked(func() {
		if f := tree.FolderWithID(s.core, folder); f != nil && !s.core.IsClosed() && !f.Rebuilding {
			if e := s.core.Get(f.Key(file)); sharesBlock(e, hash) {
				version = s.openWhole(e)
			} else if e = s.Holder(f, hash); sharesBlock(e, hash) {
				version = s.openWhole(e)
			}
		}
	})
	if version == nil {
		return nil
	}
	defer version.Close()
	if data, held := s.readBlock(version, hash); held {
		return data
	}
	return nil
}
