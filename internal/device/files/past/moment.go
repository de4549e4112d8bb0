package past

import (
	"context"
	"fmt"
	"math"
	"sync"
	"syscall"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// lease is how long the servers' word for a moment holds.
const lease = 2 * time.Second

// moment is one WHEN. Its position never changes: a label that is added anew is another moment.
type moment struct {
	folder uint64
	label  string // Empty for a time.
	at     *wire.Cursor

	renewing  clock.Mutex
	mu        sync.Mutex
	confirmed time.Time
	doubts    uint64 // The file system's count by then.
	purges    uint64
}

// parseWhen returns the request that finds a moment, or nil for a name that cannot be one.
func parseWhen(folder uint64, when string) *wire.PastRequest {
	if at, isTime := wire.ParsePastTime(when); isTime {
		const second = int64(time.Second)
		seconds := min(max(at.Unix(), 0), math.MaxInt64/second-1) // Past that, nanoseconds overflow.
		return &wire.PastRequest{Folder: folder, TimeNs: new(seconds*second + int64(at.Nanosecond()))}
	} else if wire.CheckLabel(when) == nil {
		return &wire.PastRequest{Folder: folder, Label: when}
	}
	return nil
}

// waiting is for a program that waits for the servers, as it would for a file on demand.
func waiting(ctx context.Context) context.Context { return fetch.OnDemand.With(fetch.Awaited(ctx)) }

// failure gives an error the number that a program is to get.
func failure(err error, ifGone syscall.Errno) error {
	if err == nil {
		return nil
	}
	errno := syscall.EIO
	switch rpc.CodeOf(err) {
	case rpc.NotFound:
		errno = ifGone
	case rpc.Denied:
		errno = syscall.EACCES
	default:
	}
	return fmt.Errorf("%w: %s", errno, err.Error())
}

func (f *FileSystem) findMoment(top *node, when string) (*moment, error) {
	request := parseWhen(top.folder, when)
	if request == nil {
		return nil, syscall.ENOENT
	}
	m := &moment{folder: top.folder, label: request.Label, confirmed: time.Now(), doubts: f.doubts.Load()}
	reply, err := f.cfg.Servers.Past(waiting(f.ctx), request)
	if code := rpc.CodeOf(err); code == rpc.Invalid || code == rpc.NotFound && request.Label == "" { // An errno cannot say why.
		f.Explain(top.directory, fmt.Sprintf("%s/%s cannot be opened: %s", wire.PastName, when, rpc.AsError(err).Message))
	}
	if err != nil {
		return nil, failure(err, syscall.ENOENT)
	}
	m.at, m.purges = reply.At, reply.Purges
	return m, nil
}

// confirm fails with ESTALE if a moment is no longer kept. It returns the count of its folder's purges.
func (f *FileSystem) confirm(m *moment) (purges uint64, _ error) {
	asked, doubts := time.Now(), f.doubts.Load()
	holds := func() bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		purges = m.purges
		return m.doubts >= doubts && asked.Sub(m.confirmed) < lease
	}
	if holds() {
		return purges, nil
	}
	m.renewing.Lock()
	defer m.renewing.Unlock()
	if holds() {
		return purges, nil
	}
	request := &wire.PastRequest{Folder: m.folder, Label: m.label}
	if m.label == "" {
		request.At = m.at
	}
	asked = time.Now()
	reply, err := f.cfg.Servers.Past(waiting(f.ctx), request)
	switch {
	case err != nil:
		return 0, failure(err, syscall.ESTALE)
	case !reply.At.Matches(m.at):
		return 0, syscall.ESTALE
	case reply.Purges != purges:
		f.answers.clear()
		f.blocks.clear()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.confirmed, m.doubts, m.purges = asked, doubts, reply.Purges
	return reply.Purges, nil
}

// question is a name in a directory, or the page after one. Its answer never changes.
type question struct {
	moment    *moment
	purges    uint64
	directory uint64
	name      string
	isPage    bool
}

// pageNames is small enough that a program can wait for a page which it has not asked for.
const pageNames = 1024

func (f *FileSystem) ask(q question) (*wire.PastReply, error) {
	return f.answers.get(q, func() (*wire.PastReply, error) {
		request := &wire.PastRequest{Folder: q.moment.folder, At: q.moment.at, Directory: q.directory, Name: []byte(q.name)}
		if q.isPage {
			request.List, request.Limit, request.After, request.Name = true, pageNames, request.Name, nil
		}
		reply, err := f.cfg.Servers.Past(waiting(f.ctx), request)
		return reply.CloneVT(), failure(err, syscall.ESTALE) // It must not keep its frame alive.
	})
}
