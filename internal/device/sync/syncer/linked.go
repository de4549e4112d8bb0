package syncer

import (
	"context"
	"sync"

	"vouch/internal/wire"
)

// A core cannot take back an op that is out, as a new rule may ask. So none
// goes out without a connection, and those that are out return once the device is offline.

// linked knows whether there is a connection at this instant. The zero value has none.
type linked struct {
	mu      sync.Mutex
	is      bool
	state   context.Context // Ends when that changes.
	changed context.CancelFunc
}

func (l *linked) set(is bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.is != is && l.state != nil {
		l.changed()
		l.state = nil
	}
	l.is = is
}

func (l *linked) get() (is bool, state context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.state == nil {
		l.state, l.changed = context.WithCancel(context.Background())
	}
	return l.is, l.state
}

// linkedSource offers commits only while there is a connection.
type linkedSource struct {
	Source
	linked *linked
}

func (s linkedSource) NextCommit(ctx context.Context) (request *wire.CommitRequest, err error) {
	for ctx.Err() == nil {
		is, state := s.linked.get()
		meanwhile, cancel := context.WithCancel(ctx)
		stop := context.AfterFunc(state, cancel)
		if is {
			request, err = s.Source.NextCommit(meanwhile)
		} else {
			<-meanwhile.Done()
		}
		stop()
		isOver := request != nil || meanwhile.Err() == nil
		if cancel(); isOver {
			return request, err
		}
	}
	return nil, ctx.Err()
}

func (s linkedSource) MayCommit(request *wire.CommitRequest) bool {
	gate, has := s.Source.(gated)
	return !has || gate.MayCommit(request)
}

// recalling gives a commit no reply once the device is offline, as a pause does.
type recalling struct {
	Gateway
	reach *reach
}

func (g recalling) SendCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	online, recall := context.WithCancelCause(ctx)
	defer recall(nil)
	defer g.reach.whenOffline(recall)()
	reply, err := g.Gateway.SendCommit(online, request)
	if err != nil && online.Err() != nil && ctx.Err() == nil {
		return nil, nil
	}
	return reply, err
}
