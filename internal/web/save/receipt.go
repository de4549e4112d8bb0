package save

import (
	"context"
	"slices"

	"vouch/internal/rpc"
	"vouch/internal/web/download"
	"vouch/internal/web/scope"
	"vouch/internal/wire"
)

// Receipt is what a browser keeps of an acknowledged upload, to learn whether a restore has lost it. Browsers store
// these keys for 90 days. A forged one reaches nothing that its person cannot browse.
type Receipt struct {
	Folder     uint64 `json:"folder,string"`
	FolderName string `json:"folderName"`
	Path       []byte `json:"path"`
	File       uint64 `json:"file,string"`
	Revision   []byte `json:"revision"`
	Tag        string `json:"tag"`      // Stands for its bytes.
	Restored   uint64 `json:"restored"` // As in wire.Grant.
}

// lookedBack is how many of a path's last revisions may bear a receipt out.
const lookedBack = 100

// IsKept also counts the same bytes at that path, as a member sends them again, and a purge, after which nobody is to.
func (r Receipt) IsKept(ctx context.Context, in scope.Folder) (bool, error) {
	if _, err := in.Revision(ctx, r.Revision); rpc.CodeOf(err) != rpc.NotFound {
		return err == nil, err
	} else if isPurged, err := in.IsPurged(ctx, r.File); isPurged || err != nil {
		return isPurged, err
	}
	history, err := in.History(ctx, r.Path, lookedBack)
	if code := rpc.CodeOf(err); code == rpc.NotFound || code == rpc.Invalid {
		return false, nil
	}
	return slices.ContainsFunc(history, func(had *wire.Revision) bool {
		return had.Kind == wire.Kind_FILE && !had.Deleted && download.ETag(had.Content) == r.Tag
	}), err
}
