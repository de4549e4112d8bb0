package sharehost

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"vouch/internal/device"
	"vouch/internal/device/front/socket"
	"vouch/internal/identity"
)

const listPatience = 5 * time.Second

// Listed is a login, and how its device stands. Only a running one tells the counts.
type Listed struct {
	Login    string `json:"login"`
	Device   string `json:"device"`
	State    string `json:"state"`
	Status   string `json:"status"`
	Pending  int    `json:"pending"`
	Held     int    `json:"held"`
	Braked   int    `json:"braked"`
	Unshared int    `json:"unshared"` // Likely secrets, and what was once ignored.
}

// List asks every login's device.
func List(ctx context.Context, dir string) ([]Listed, error) {
	h, err := Load(dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, listPatience)
	defer cancel()
	list := make([]Listed, len(h.Logins))
	var asking sync.WaitGroup
	for i, login := range slices.Sorted(maps.Keys(h.Logins)) {
		asking.Go(func() { list[i] = h.describe(ctx, login) })
	}
	asking.Wait()
	return list, nil
}

func (h *Host) describe(ctx context.Context, login string) Listed {
	status, err := device.CallStatus.Do(ctx, h.State(login), false, socket.Watcher{})
	l := Listed{Login: login, State: h.State(login), Status: "offline", Pending: status.Pending, Held: status.Held, Braked: status.Braked, Unshared: status.Unshared}
	if credentials, err := identity.LoadCredentials(l.State); err == nil {
		l.Device = credentials.Peer().Name
	}
	switch {
	case errors.Is(err, socket.ErrNotRunning):
		l.Status = "stopped"
	case err != nil:
		l.Status = "silent"
	case status.Denied:
		l.Status = "refused"
	case status.Connected:
		l.Status = "connected"
	}
	return l
}
