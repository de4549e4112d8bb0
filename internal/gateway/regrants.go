package gateway

import (
	"context"
	"slices"

	"vouch/internal/gateway/regrant"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

// regrant comes before the lease is renewed, as invalidate does.
func (s *Server) regrant(readers *regrant.Readers, news *wire.Regrants) {
	if news == nil {
		return
	}
	s.roster.mu.Lock()
	defer s.roster.mu.Unlock()
	for _, name := range news.GetDevices() {
		for _, d := range s.roster.devices[name] {
			if d.peer.Role == identity.Device {
				readers.Regrant(s.life, &d.regrants, news.Folders, len(news.Devices), s.regrantRead(d))
			}
		}
	}
	if len(news.GetCircles()) == 0 {
		return
	}
	told := func(circle uint64) bool {
		_, found := slices.BinarySearch(news.Circles, circle)
		return found
	}
	for _, named := range s.roster.devices {
		for _, d := range named {
			if a := d.current(); d.peer.Role == identity.Device && (a == nil || slices.ContainsFunc(a.circles, told)) {
				readers.Inform(s.life, &d.regrants, s.regrantRead(d))
			}
		}
	}
}

func (s *Server) regrantRead(d *device) regrant.Read {
	return func() (bytes int) {
		s.refreshBy(d, func(ctx context.Context, d *device) (*access, error) {
			d.loading.Lock()
			defer d.loading.Unlock()
			a, err := s.readAccess(ctx, d)
			if err == nil {
				bytes = len(a.restrictions.GetRestrictions())
			}
			return a, err
		})
		return bytes
	}
}
