package survey

import (
	"context"

	"vouch/internal/health"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Surveyor) usage(ctx context.Context) *wire.UsageReply {
	reply, _ := briefly(ctx, func(ctx context.Context) (*wire.UsageReply, error) { // Nil says enough.
		return s.meta.Usage(ctx, &wire.UsageRequest{Limit: health.ListedFolders})
	})
	return reply
}

// folderNames names the folders that a report lists, as the control group last said.
func (s *Surveyor) folderNames(ctx context.Context, f health.Facts) map[uint64]string {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	var ids []uint64
	for _, troubled := range [][]uint64{health.Stopped(f.Answers), health.Refused(f.Answers)} {
		ids = append(ids, troubled[:min(len(troubled), health.ListedFolders)]...)
	}
	for _, folder := range f.Room.Usage.GetFolders() {
		ids = append(ids, folder.Folder)
	}
	names := map[uint64]string{}
	for _, id := range ids {
		if f.Fleet != nil {
			s.learnName(ctx, id)
		}
		if name, known := s.names.Load(id); known {
			names[id] = name.(string)
		}
	}
	return names
}

// learnName asks each time, since a name can pass to another folder. A deleted one gets the empty name.
func (s *Surveyor) learnName(ctx context.Context, id uint64) {
	list, err := s.meta.Folders(ctx, &wire.ListRequest{FolderId: id})
	if err != nil {
		return
	}
	switch holder, err := s.meta.Folder(ctx, list.Folders[0].Name); {
	case err == nil && holder.Id == id:
		s.names.Store(id, holder.Name)
	case err == nil || rpc.CodeOf(err) == rpc.NotFound:
		s.names.Store(id, "")
	}
}
