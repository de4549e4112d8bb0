// Package twins asks the other gateways whether a device is connected as another instance.
//
// The hellos of a moment share one message to each gateway, so a crowd of any size costs a bounded number.
// Only a gateway that has another instance is then asked to check on it.
package twins

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/gather"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// Patience is how long an instance has to show that it is there.
	Patience = time.Second
	// A gateway that cannot say within gatewayPatience must not keep a device out.
	gatewayPatience = Patience + Patience/2
	gap, most       = 25 * time.Millisecond, 4096
)

// Finder is safe for concurrent use.
type Finder struct {
	line gather.Line[*wire.Instance, []*rpc.Client]
}

// New takes the source of the gateways that are worth asking.
func New(gateways func() []*rpc.Client) *Finder {
	ask := func(ctx context.Context, instances []*wire.Instance) ([][]*rpc.Client, error) {
		return suspect(ctx, gateways(), instances), nil
	}
	return &Finder{gather.Line[*wire.Instance, []*rpc.Client]{Ask: ask, Most: most, Gap: gap, AtOnce: int(gatewayPatience / gap)}}
}

// Find returns a twin's address, or "".
func (f *Finder) Find(ctx context.Context, request *wire.TwinRequest) (address string, _ error) {
	gateways, err := f.line.Do(ctx, &wire.Instance{Device: request.Device, Instance: request.Instance})
	for _, reply := range askAll(ctx, gateways, wire.GatewayTwin, request) {
		address = cmp.Or(address, reply.value.GetAddress())
	}
	return address, err
}

// suspect returns the gateways that may have a twin of each instance.
func suspect(ctx context.Context, gateways []*rpc.Client, instances []*wire.Instance) [][]*rpc.Client {
	suspects := make([][]*rpc.Client, len(instances))
	for g, reply := range askAll(ctx, gateways, wire.GatewayRivals, &wire.Instances{All: instances}) {
		isEarlier := rpc.IsNotServed(reply.err) // Of a release that has to be asked about each.
		for i := range instances {
			if _, named := slices.BinarySearch(reply.value.GetPlaces(), uint32(i)); named || isEarlier {
				suspects[i] = append(suspects[i], gateways[g])
			}
		}
	}
	return suspects
}

type answer[Reply any] struct {
	value *Reply
	err   error
}

func askAll[Request, Reply any](ctx context.Context, gateways []*rpc.Client, method rpc.Call[Request, Reply], request *Request) []answer[Reply] {
	ctx, cancel := context.WithTimeout(ctx, gatewayPatience)
	defer cancel()
	answers := make([]answer[Reply], len(gateways))
	var asking sync.WaitGroup
	for i, gateway := range gateways {
		asking.Go(func() { answers[i].value, answers[i].err = method.Do(ctx, gateway, request) })
	}
	asking.Wait()
	return answers
}
