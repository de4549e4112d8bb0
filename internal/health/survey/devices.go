package survey

import (
	"context"
	"sync"
	"time"

	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

// DeviceReader judges pages of devices for one listing. It waits for a silent gateway only once.
type DeviceReader struct {
	surveyor *Surveyor
	gateways []*wire.Server
	silent   []bool
	Stops    health.Stops
}

// Devices starts a listing.
func (s *Surveyor) Devices(ctx context.Context) (*DeviceReader, error) {
	m, err := s.meta.FetchMap(ctx)
	r := &DeviceReader{surveyor: s, Stops: s.Stops(ctx)}
	for _, server := range m.GetServers() {
		if identity.Role(server.Role) == identity.Gateway {
			r.gateways, r.silent = append(r.gateways, server), append(r.silent, false)
		}
	}
	return r, err
}

// Judge asks the gateways about a page of devices.
func (r *DeviceReader) Judge(ctx context.Context, list *wire.DeviceList) []health.Device {
	request := &wire.GatewayStatsRequest{}
	for _, device := range list.Devices {
		request.Devices = append(request.Devices, device.Name)
	}
	replies := make([]*wire.GatewayStats, len(r.gateways))
	var asking sync.WaitGroup
	for i, gateway := range r.gateways {
		if !r.silent[i] {
			asking.Go(func() { replies[i], _ = ask(ctx, r.surveyor, gateway, wire.GatewayObserve, request) })
		}
	}
	asking.Wait()
	connected, allAsked := map[string]*wire.ConnectedDevice{}, true
	for i, reply := range replies {
		r.silent[i], allAsked = reply == nil, allAsked && reply != nil
		for _, device := range reply.GetAsked() {
			if device.BehindMs >= connected[device.Device].GetBehindMs() { // Each of its homes may speak of it.
				connected[device.Device] = device
			}
		}
	}
	judged := make([]health.Device, len(list.Devices))
	for i, device := range list.Devices {
		facts := health.DeviceFacts{Device: device, Connected: connected[device.Name], AllAsked: allAsked, Stops: r.Stops.Of(device.Name), At: time.Now()}
		if i < len(list.Records) {
			facts.Record = list.Records[i]
		}
		judged[i] = health.JudgeDevice(facts)
	}
	return judged
}
