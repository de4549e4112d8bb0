package survey

import (
	"cmp"
	"context"
	"sync"

	"vouch/internal/wire"
)

// Braked returns what waits behind a stop, or nil if its device is away or does not say.
func (s *Surveyor) Braked(ctx context.Context, stop *wire.Brake) *wire.BrakedFiles {
	gateways := s.reader().gateways
	replies := make([]*wire.BrakedFiles, len(gateways))
	var asking sync.WaitGroup
	for i, gateway := range gateways {
		asking.Go(func() {
			if reply, err := ask(ctx, s, gateway, wire.GatewayBraked, &wire.BrakedRequest{Device: stop.Device, Folder: stop.Folder}); err == nil {
				replies[i] = reply
			}
		})
	}
	asking.Wait()
	return cmp.Or(replies...)
}
