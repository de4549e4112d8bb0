package syncer

import (
	"cmp"
	"context"
	"io"
	"slices"
	"time"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/link"
	"vouch/internal/pacer"
	"vouch/internal/wire"
)

// Block implements files.Remote.
func (s *Syncer) Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.Block, error) {
		if s.site.Shares(request) {
			return s.fromSite(ctx, request)
		}
		return s.fromServers(ctx, request)
	})
}

func (s *Syncer) fromServers(ctx context.Context, request *wire.GetBlockRequest) (_ *wire.Block, err error) {
	leave := s.takeTurn(ctx, request)
	defer func() { leave(err == nil) }()
	return s.fromServersNow(ctx, request)
}

// Depth is for a fetch.Queue whose downloads call Block.
func (s *Syncer) Depth() int { return s.link.Depth() }

// takeTurn holds back a whole block that no program waits for. leave follows the fetch.
func (s *Syncer) takeTurn(ctx context.Context, request *wire.GetBlockRequest) (leave func(came bool)) {
	if fetch.IsAwaited(ctx) || sizeOf(request) != wire.BlockSize {
		return func(bool) {}
	}
	return s.down.blocks.enter(ctx, content.Wanted(ctx))
}

func sizeOf(request *wire.GetBlockRequest) int { return cmp.Or(int(request.Size), wire.BlockSize) }

func (s *Syncer) fromServersNow(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	if fetch.IsAwaited(ctx) {
		ctx = link.Hurry(ctx)
	}
	size := sizeOf(request)
	if request.Part != nil && !pacer.MayComeWhole(ctx) { // Only what is sure to be small may share the updates' connection.
		size = int(request.Part.Length)
	}
	block, err := s.link.Get(ctx, request, size)
	if err != nil {
		return nil, err
	}
	return block, s.down.pass(ctx, len(block.Data), len(block.Data) <= wire.MaxSmallBytes && block.Proof == nil)
}

// Heads implements files.Remote.
func (s *Syncer) Heads(ctx context.Context, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.HeadsReply, error) {
		reply, err := s.link.AskHeads(ctx, request)
		return &wire.HeadsReply{Heads: reply.GetHeads(), Lacking: reply.GetLacking()}, err
	})
}

// Probe times one question to the leaders of this device's folders.
func (s *Syncer) Probe(ctx context.Context) (time.Duration, error) {
	request := &wire.HeadsRequest{}
	for _, folder := range s.core.Subscriptions() {
		request.Folders = append(request.Folders, folder.Folder)
	}
	start := time.Now()
	_, err := s.Heads(ctx, request)
	return time.Since(start), err
}

// History implements files.Remote. The reply is one page.
func (s *Syncer) History(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.HistoryReply, error) {
		return s.link.HistoryPage(ctx, request)
	})
}

// HistoryPages offers a history a page at a time, since a folder's may have millions of revisions.
func (s *Syncer) HistoryPages(ctx context.Context, request *wire.HistoryRequest, use func(*wire.HistoryReply)) error {
	for request = request.CloneVT(); ; {
		page, err := s.History(ctx, request)
		if err != nil || len(page.Revisions) == 0 {
			return err
		}
		if use(page); !page.More {
			return nil
		}
		request.AfterSeq = page.Revisions[len(page.Revisions)-1].Seq
	}
}

// Rewind returns a page of the steps that would bring back an earlier state.
func (s *Syncer) Rewind(ctx context.Context, request *wire.RewindRequest) (*wire.RewindReply, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.RewindReply, error) {
		return s.link.Rewind(ctx, request)
	})
}

// Renew returns a fresh certificate for the device's key. It waits for a connection.
func (s *Syncer) Renew(ctx context.Context, publicKey []byte) ([]byte, error) {
	return s.link.Renew(ctx, publicKey)
}

// Recommit commits ops whose content the servers hold already. The core hears
// of them as it would from any other device.
func (s *Syncer) Recommit(ctx context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) ([]*wire.Outcome, error) {
		return s.sender.Commit(ctx, Batch{Folder: folder, Ops: ops, Retained: true, Read: func(hash wire.Hash) ([]byte, error) {
			if data, err := s.supply(folder, hash); err == nil {
				return data, nil
			}
			// A gateway also asks for a block whose servers are out of reach, or that only a member has.
			return s.link.Fetch(ctx, folder, hash, wire.BlockSize)
		}})
	})
}

// fetchAhead is how many blocks travel while an earlier one is written.
const fetchAhead = 4

// Download writes a revision's content from the servers, every block checked.
func (s *Syncer) Download(ctx context.Context, folder uint64, content *wire.Content, w io.Writer, progress report.Progress) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type fetched struct {
		data []byte
		err  error
	}
	var window []chan fetched
	var written int64
	hashes := wire.SplitHashes(content.GetHashes())
	for next := 0; next < len(hashes) || len(window) > 0; window = slices.Delete(window, 0, 1) {
		for ; next < len(hashes) && len(window) < fetchAhead; next++ {
			hash, size, result := hashes[next], content.BlockLength(next), make(chan fetched, 1)
			window = append(window, result)
			go func() {
				data, err := whileOnline(ctx, s.reach, func(ctx context.Context) ([]byte, error) { return s.link.Fetch(ctx, folder, hash, size) })
				result <- fetched{data, err}
			}()
		}
		block := <-window[0]
		if block.err != nil {
			return block.err
		}
		if err := s.down.pass(ctx, len(block.data), false); err != nil {
			return err
		}
		if _, err := w.Write(block.data); err != nil {
			return err
		}
		if written += int64(len(block.data)); progress != nil {
			progress(written, int64(content.Size))
		}
	}
	return nil
}
