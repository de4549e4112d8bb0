package rewind

import (
	"context"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Ask requests one page of a plan.
type Ask func(context.Context, *wire.RewindRequest) (*wire.RewindReply, error)

// Sink takes a plan's pages in order. With anew it forgets those that it has, since their plan was lost.
type Sink func(page Plan, anew bool) error

const (
	pagesAtOnce = 4
	attempts    = 4
)

// Fetch has a rewind planned, and again if the server loses the plan. progress may be nil.
func Fetch(ctx context.Context, ask Ask, request *wire.RewindRequest, sink Sink, progress func(done, total int64)) error {
	if progress == nil {
		progress = func(_, _ int64) {}
	}
	for attempt := 1; ; attempt++ {
		reply, err := ask(ctx, request)
		if err != nil {
			return err
		}
		f := fetch{ask: ask, request: request, sink: sink, progress: progress}
		if err = f.rest(ctx, reply); rpc.CodeOf(err) != rpc.NotFound || attempt == attempts {
			return err
		}
	}
}

type fetch struct {
	ask      Ask
	request  *wire.RewindRequest
	sink     Sink
	progress func(done, total int64)
}

type answer struct {
	reply *wire.RewindReply
	err   error
}

// rest counts progress in hundredths: half for the planning, and half for the pages.
func (f fetch) rest(ctx context.Context, reply *wire.RewindReply) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var coming []chan answer
	var unasked [][]byte
	for pages, anew := 0, true; ; anew = false {
		if err := f.sink(reply.Steps, anew); err != nil || len(reply.NextPage) == 0 {
			return err
		}
		if len(coming) == 0 {
			if unasked = reply.LaterPages; len(unasked) == 0 {
				unasked = [][]byte{reply.NextPage}
			}
		}
		if len(reply.Steps) == 0 {
			f.progress(int64(50*reply.Done/max(reply.Total, 1)), 100)
		} else {
			pages++
			f.progress(int64(50+50*pages/(pages+len(coming)+len(unasked))), 100)
		}
		for ; len(unasked) > 0 && len(coming) < pagesAtOnce; unasked = unasked[1:] {
			request, answered := f.request.CloneVT(), make(chan answer, 1)
			request.Page, request.Spared, coming = unasked[0], nil, append(coming, answered)
			go func() {
				reply, err := f.ask(ctx, request)
				answered <- answer{reply, err}
			}()
		}
		next := <-coming[0]
		if reply, coming = next.reply, coming[1:]; next.err != nil {
			return next.err
		}
	}
}
