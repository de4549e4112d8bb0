package neighbours

import (
	"context"
	"sync"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// gatewayTime bounds each question to a gateway.
	gatewayTime = 3 * time.Second
	// A lease in use is renewed when it has renewalTime left, so that no block waits for that.
	renewalTime = 1500 * time.Millisecond
	// A refusal stands for refusalTime. A line ends after mostRefusals, since each costs a gateway a question.
	refusalTime, mostRefusals = time.Second, 32
)

var errLapsed = rpc.Errorf(rpc.Unavailable, "no gateway has said in time that this device is a member")

// CheckMember asks a gateway.
type CheckMember func(context.Context, *wire.MemberRequest) (*wire.MemberReply, error)

// leases holds a gateway's word that a peer may read some folders. Each is timed from before its
// question was sent, on this side's steady clock. So it never outlasts the gateway's own, and a source that is cut off stops.
type leases struct {
	life  context.Context
	end   context.CancelCauseFunc
	peer  identity.Peer
	check CheckMember

	mu       sync.Mutex
	byFolder map[uint64]*lease
	refusals int
}

type lease struct {
	refusal  error
	until    time.Time
	renewing chan struct{} // Closed at the answer. Nil unless a question is out.
}

// holds reports whether the peer is known to be allowed a folder at this moment. If not, it soon may be.
func (ls *leases) holds(folder uint64) bool {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l, left := ls.use(folder)
	return l.refusal == nil && left > 0
}

func (ls *leases) use(folder uint64) (_ *lease, left time.Duration) {
	if ls.byFolder == nil {
		ls.byFolder = map[uint64]*lease{}
	}
	if ls.byFolder[folder] == nil {
		ls.byFolder[folder] = &lease{}
	}
	l := ls.byFolder[folder]
	if left = time.Until(l.until); l.renewing == nil && (left <= 0 || left < renewalTime && l.refusal == nil) {
		l.renewing = make(chan struct{})
		go ls.renew(folder, l)
	}
	return l, left
}

// hold returns nil if the peer may read a folder at this moment.
func (ls *leases) hold(folder uint64) error {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	l, left := ls.use(folder)
	if answered := l.renewing; left <= 0 {
		ls.mu.Unlock()
		<-answered
		ls.mu.Lock()
	}
	if l.refusal == nil && time.Until(l.until) <= 0 {
		return errLapsed
	}
	return l.refusal
}

func (ls *leases) renew(folder uint64, l *lease) {
	ctx, cancel := context.WithTimeout(ls.life, gatewayTime)
	defer cancel()
	sent, peer := time.Now(), ls.peer
	reply, err := ls.check(ctx, &wire.MemberRequest{Folder: folder, Device: peer.Name, Key: peer.Key})
	ls.mu.Lock()
	defer ls.mu.Unlock()
	close(l.renewing)
	if *l = (lease{refusal: err, until: sent.Add(time.Duration(reply.GetValidNs()))}); err != nil {
		l.until = time.Now().Add(refusalTime)
		if ls.refusals++; ls.refusals == mostRefusals {
			ls.end(nil)
		}
	}
}
