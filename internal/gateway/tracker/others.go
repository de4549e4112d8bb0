package tracker

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// A gateway that does not answer in answerTime is passed over for restTime.
const answerTime, restTime = time.Second, 3 * time.Second

// other is the way to another gateway.
type other struct {
	*rpc.Client
	failed time.Time
}

func folderName(folder uint64) string { return "folder " + strconv.FormatUint(folder, 16) }

// ask returns nil if the gateway does not answer.
func ask[Request any](ctx context.Context, t *Tracker, gateway *wire.Server, call rpc.Call[Request, wire.Sources], request *Request) *wire.Sources {
	t.mu.Lock()
	o := t.others[gateway.GetAddress()]
	if o == nil && gateway != nil && t.others != nil {
		o = &other{Client: t.cfg.Dialer.Client(gateway.Address, identity.Gateway, nil)}
		t.others[gateway.Address] = o
	}
	resting := o == nil || time.Since(o.failed) < restTime
	if t.mu.Unlock(); resting {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerTime) // An asker that leaves says nothing of the gateway.
	defer cancel()
	reply, err := call.Do(ctx, o, request)
	if err != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		o.failed = time.Now()
	}
	return reply
}

// Close ends the connections to other gateways.
func (t *Tracker) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, o := range t.others {
		o.Close()
	}
	t.others = nil
}

// members gathers a folder's from all its homes.
func (t *Tracker) members(ctx context.Context, folder uint64) (bySite map[string][]*wire.Source) {
	found, _, _ := t.gathering.Do(folderName(folder), func() (any, error) {
		t.mu.Lock()
		l, _ := t.lists.Get(folder)
		if t.mu.Unlock(); time.Since(l.at) < listTime {
			return l, nil
		}
		homes := slices.Compact(slices.Sorted(slices.Values(t.cfg.Homes(folder))))
		parts := make([][]*wire.Source, len(homes))
		var asking sync.WaitGroup
		for i, name := range homes {
			asking.Go(func() {
				parts[i] = ask(ctx, t, t.cfg.Map().Server(name), wire.TrackerSources, &wire.SourcesRequest{Folder: folder}).GetAll()
			})
		}
		asking.Wait()
		l = list{map[string][]*wire.Source{}, time.Now()}
		for _, member := range append(slices.Concat(parts...), t.cfg.Members(folder)...) {
			l.bySite[member.Site] = append(l.bySite[member.Site], member)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		t.lists.Add(folder, l)
		return l, nil
	})
	return found.(list).bySite
}

// Seek asks the ledger of a site, which is on the first gateway in its order that answers.
func (t *Tracker) Seek(ctx context.Context, asker *wire.Source, request *wire.SeekRequest) (*wire.Sources, error) {
	if request.Asker = asker; asker == nil {
		return &wire.Sources{Bring: request.Lacking}, nil
	} else if err := check(request); err != nil {
		return nil, err
	}
	m := t.cfg.Map()
	var gateways []*wire.Source
	for _, server := range m.GetServers() {
		if server.Role == string(identity.Gateway) {
			gateways = append(gateways, &wire.Source{Name: server.Name})
		}
	}
	const tried = 3
	for _, keeper := range swarm.Nearest("site "+asker.Site, gateways, tried) {
		if keeper.Name == t.cfg.Name {
			break
		} else if reply := ask(ctx, t, m.Server(keeper.Name), wire.TrackerSeek, request); reply != nil {
			return reply, nil
		}
	}
	return t.seekHere(ctx, request)
}

func check(request *wire.SeekRequest) error {
	if len(request.Hash) != wire.HashSize || request.Asker == nil || max(len(request.Failed), len(request.Known)) > wire.MaxFaultySources {
		return rpc.Errorf(rpc.Invalid, "a block is sought by its hash, past at most %d sources", wire.MaxFaultySources)
	}
	return nil
}

func (t *Tracker) seekHere(ctx context.Context, request *wire.SeekRequest) (*wire.Sources, error) {
	if err := check(request); err != nil {
		return nil, err
	}
	var members []*wire.Source
	if request.Share {
		members = t.members(ctx, request.Folder)[request.Asker.Site]
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.ledger.Seek(time.Now(), request, members), nil
}
