package meta

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"time"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	rewindPageBytes = 1 << 20
	keptPlans       = 8
	planLifetime    = 30 * time.Minute
)

// rewinds keeps the later pages of long plans. A plan orders its steps against
// one state of the folder, so its pages cannot be worked out separately.
type rewinds struct {
	// planning admits one plan at a time, since each may take seconds and much memory.
	planning sync.Mutex

	mu    sync.Mutex
	plans []*rewindPlan
}

type rewindPlan struct {
	id     wire.ID
	folder uint64
	pages  [][]byte // Encoded, which is a third of the size.
}

func (s *Server) rewind(ctx context.Context, _ *rpc.Conn, request *wire.RewindRequest) (page *wire.RewindReply, err error) {
	if len(request.Page) != 0 {
		page, err = s.rewinds.page(request.Folder, request.Page)
	} else {
		page, err = s.planRewind(ctx, request)
	}
	if err != nil {
		return nil, err
	}
	return view(s, wire.ShardOf(request.Folder), func(r kv.Reader) (*wire.RewindReply, error) { return folder.Expand(r, request.Folder, page) })
}

// planRewind returns the first page, and keeps the others.
func (s *Server) planRewind(ctx context.Context, request *wire.RewindRequest) (*wire.RewindReply, error) {
	s.rewinds.planning.Lock()
	defer s.rewinds.planning.Unlock()
	plan := &rewindPlan{folder: request.Folder}
	_, _ = rand.Read(plan.id[:]) // It never fails.
	whole, err := readShard(ctx, s, wire.ShardOf(request.Folder), func(r kv.Reader) (*wire.RewindReply, error) {
		return folder.Rewind(folder.Digested(r), request, plan.id)
	})
	if err != nil {
		return nil, err
	}
	first, rest := plan.cut(whole.Steps, 0)
	first.DeviceSeen = whole.DeviceSeen
	for len(rest) != 0 {
		var page *wire.RewindReply
		page, rest = plan.cut(rest, len(plan.pages)+1)
		encoded, err := page.MarshalVT()
		if err != nil {
			return nil, err
		}
		plan.pages = append(plan.pages, encoded)
	}
	if len(plan.pages) != 0 {
		s.rewinds.keep(plan)
	}
	return first, nil
}

// cut takes a page off steps. If any remain, they are to be kept as pages[next].
func (p *rewindPlan) cut(steps []*wire.RewindStep, next int) (page *wire.RewindReply, rest []*wire.RewindStep) {
	n := 0
	for size := 0; n < len(steps) && size < rewindPageBytes; n++ {
		size += folder.ExpandedSize(steps[n])
	}
	page = &wire.RewindReply{Steps: steps[:n]}
	if n < len(steps) {
		page.NextPage = kv.Key(nil).Raw(p.id[:]).Number(uint64(next))
	}
	return page, steps[n:]
}

func (r *rewinds) keep(plan *rewindPlan) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.plans = append(slices.Delete(r.plans, 0, max(0, len(r.plans)-keptPlans+1)), plan)
	id := plan.id
	time.AfterFunc(planLifetime, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.plans = slices.DeleteFunc(r.plans, func(p *rewindPlan) bool { return p.id == id })
	})
}

func (r *rewinds) page(folder uint64, token []byte) (*wire.RewindReply, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, plan := range r.plans {
		if len(token) == wire.IDSize+8 && wire.ID(token) == plan.id && folder == plan.folder && kv.LastNumber(token) < uint64(len(plan.pages)) {
			page := &wire.RewindReply{}
			return page, page.UnmarshalVTUnsafe(plan.pages[kv.LastNumber(token)])
		}
	}
	return nil, rpc.Errorf(rpc.NotFound, "the server no longer has that rewind's plan: start the rewind again")
}
