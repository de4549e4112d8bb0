// Package planning plans rewinds as jobs, which outlast the requests that ask about them.
//
// A plan orders its steps against one state of the folder, so its pages cannot be worked out separately.
// Only memory holds it: whoever asks keeps the pages, and starts again if the plan is lost before the last.
package planning

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"vouch/internal/clock"
	"vouch/internal/heap"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// MaxFiles is the most that one rewind looks at. All the plans that are kept come to no more than twice that.
	MaxFiles = 10_000_000
	// A rewind within both of these waits for no other.
	lightFiles, lightRevisions = 20_000, 100_000
	// So many of the others are planned at once, each in another folder.
	heavyAtOnce = 2

	patience  = time.Second     // A request waits so long for its plan, and then says how far that has got.
	abandoned = 2 * time.Minute // A job ends once nobody has asked about it for so long.
)

// Shard is what a job reads.
type Shard struct {
	Term context.Context // Ends the job.
	View func(read func(kv.Reader) error) error
}

// Jobs is one server's. The zero value is ready.
type Jobs struct {
	mu    sync.Mutex
	jobs  []*job   // The one last asked about is last.
	heavy []uint64 // The folders in which a heavy one is being planned.
}

type job struct {
	id          wire.ID
	folder      uint64
	end         context.CancelFunc
	idle        *time.Timer
	done, total atomic.Uint64
	planned     chan struct{} // Closed once the next two are set.
	plan        *folder.Plan
	err         error
}

// Ask returns a page of a plan, or none and how far the plan has got. A request that names no page starts a job.
func (j *Jobs) Ask(ctx context.Context, shard Shard, request *wire.RewindRequest) (reply *wire.RewindReply, _ error) {
	job, page := j.find(request)
	if len(request.Page) == 0 {
		job = j.start(shard, request)
	} else if job == nil {
		return nil, errLost
	}
	wait := time.NewTimer(patience)
	defer wait.Stop()
	select {
	case <-job.planned:
	case <-wait.C: // Whether the device was seen is not known yet, so nobody may conclude that there is none.
		return &wire.RewindReply{NextPage: job.token(0), DeviceSeen: true, Done: job.done.Load(), Total: job.total.Load()}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if len(request.Page) == 0 && (job.err != nil || job.plan.Pages() == 1) {
		defer job.end()
	}
	if job.err != nil {
		return nil, job.err
	} else if page >= uint64(job.plan.Pages()) {
		return nil, errLost
	}
	if err := shard.View(func(r kv.Reader) (err error) {
		reply, err = job.plan.Page(kv.Until(ctx, r), int(page))
		return err
	}); err != nil {
		return nil, err
	}
	for later := page + 1; later < uint64(job.plan.Pages()) && (page == 0 || later == page+1); later++ {
		reply.LaterPages = append(reply.LaterPages, job.token(later))
	}
	if len(reply.LaterPages) > 0 {
		reply.NextPage = reply.LaterPages[0]
	}
	return reply, nil
}

var errLost = rpc.Errorf(rpc.NotFound, "the server no longer has that rewind's plan: start the rewind again")

func (job *job) token(page uint64) []byte { return kv.Key(nil).Raw(job.id[:]).Number(page) }

func (j *Jobs) find(request *wire.RewindRequest) (_ *job, page uint64) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for i, job := range j.jobs {
		if token := request.Page; len(token) == wire.IDSize+8 && wire.ID(token) == job.id && request.Folder == job.folder {
			job.idle.Reset(abandoned)
			j.jobs = append(slices.Delete(j.jobs, i, i+1), job)
			return job, kv.LastNumber(token)
		}
	}
	return nil, 0
}

func (j *Jobs) start(shard Shard, request *wire.RewindRequest) *job {
	ctx, end := context.WithCancel(shard.Term)
	started := &job{folder: request.Folder, end: end, idle: time.AfterFunc(abandoned, end), planned: make(chan struct{})}
	_, _ = rand.Read(started.id[:]) // It never fails.
	request = request.CloneVT()
	j.mu.Lock()
	defer j.mu.Unlock()
	j.jobs = append(j.jobs, started)
	context.AfterFunc(ctx, func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		started.idle.Stop()
		j.jobs = slices.DeleteFunc(j.jobs, func(other *job) bool { return other == started })
	})
	go func() {
		started.plan, started.err = j.plan(ctx, shard, request, started)
		close(started.planned)
		j.dropOldest()
	}()
	return started
}

// plan takes a rewind for a light one until it proves otherwise, which it does at once or within that much work.
func (j *Jobs) plan(ctx context.Context, shard Shard, request *wire.RewindRequest, job *job) (plan *folder.Plan, err error) {
	within := func(effort folder.Effort) error {
		effort.Progress = func(done, total uint64) {
			job.done.Store(done)
			job.total.Store(total)
		}
		return shard.View(func(r kv.Reader) (err error) {
			plan, err = folder.PlanRewind(kv.Until(ctx, r), request, job.id, effort)
			return err
		})
	}
	if err = within(folder.Effort{Files: lightFiles, Revisions: lightRevisions}); !errors.Is(err, folder.ErrTooLarge) {
		return plan, err
	}
	leave, err := j.takeTurn(ctx, request.Folder)
	if err != nil {
		return nil, err
	}
	defer leave()
	heap.Tighten(ctx)              // For as long as the plan is kept, since reading its pages makes the most garbage.
	cores := runtime.GOMAXPROCS(0) // A large server gives each plan a quarter.
	if err = within(folder.Effort{Files: MaxFiles, Revisions: math.MaxUint64, Workers: max(min(4, cores/2), min(8, cores/4))}); errors.Is(err, folder.ErrTooLarge) {
		err = rpc.Errorf(rpc.Invalid, "over %s files have changed since then, and one rewind takes no more: rewind a directory at a time", humanize.Comma(MaxFiles))
	}
	return plan, err
}

func (j *Jobs) takeTurn(ctx context.Context, folder uint64) (leave func(), _ error) {
	for ; ctx.Err() == nil; clock.Sleep(ctx, patience/10) {
		if j.tryTurn(folder) {
			return func() {
				j.mu.Lock()
				defer j.mu.Unlock()
				j.heavy = slices.DeleteFunc(j.heavy, func(other uint64) bool { return other == folder })
			}, nil
		}
	}
	return nil, ctx.Err()
}

func (j *Jobs) tryTurn(folder uint64) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	free := len(j.heavy) < heavyAtOnce && !slices.Contains(j.heavy, folder)
	if free {
		j.heavy = append(j.heavy, folder)
	}
	return free
}

// dropOldest bounds the memory of the plans that wait to be read.
func (j *Jobs) dropOldest() {
	j.mu.Lock()
	defer j.mu.Unlock()
	kept := 0
	for _, job := range slices.Backward(j.jobs) {
		select {
		case <-job.planned:
			if job.err == nil && kept > MaxFiles {
				job.end()
			} else if job.err == nil {
				kept += job.plan.Size()
			}
		default:
		}
	}
}
