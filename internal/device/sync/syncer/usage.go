package syncer

import (
	"cmp"
	"context"
	"slices"

	"vouch/internal/usage"
	"vouch/internal/wire"
)

// Usage asks how much room each of the device's folders takes on the servers.
func (s *Syncer) Usage(ctx context.Context) ([]usage.Folder, error) {
	var folders []*wire.Folder
	request := &wire.UsageRequest{}
	for _, folder := range s.core.Subscriptions() {
		folders, request.Folders = append(folders, &wire.Folder{Id: folder.Folder, Name: folder.Name}), append(request.Folders, folder.Folder)
	}
	slices.SortFunc(folders, func(a, b *wire.Folder) int { return cmp.Compare(a.Name, b.Name) })
	reply, err := whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.UsageReply, error) { return s.link.Usage(ctx, request) })
	if err != nil {
		return nil, err
	}
	return usage.Folders(folders, reply), nil
}
