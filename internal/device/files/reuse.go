package files

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// These make forSpace a reuse.Core.

func (v forSpace) IsDownloading() bool { return len(v.c.wanted) > 0 }

func (v forSpace) Holder(f *tree.Folder, hash wire.Hash) tree.File {
	return v.c.supply.Holder(f, hash)
}

func (v forSpace) OpenStored(k tree.Key, stored *entry.Stored) (*content.Version, error) {
	return v.c.openStored(&file{Entry: new(entry.Entry), key: ownKey(k)}, stored) // Its entry may have gone.
}
