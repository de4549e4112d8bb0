package tracker

import (
	"context"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// access is what the control group said of a device that may be connected elsewhere. It is kept from before the
// question is sent, so a change that comes meanwhile removes it.
type access struct {
	known bool
	reply *wire.AccessReply
}

// Access is as up to date as the last news that Watched took. It returns nil for an unknown device.
func (t *Tracker) Access(ctx context.Context, device string) (*wire.AccessReply, error) {
	if err := identity.CheckName(device); err != nil {
		return nil, rpc.Errorf(rpc.Invalid, "%v", err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for {
		a, kept := t.access.Get(device)
		if !kept {
			a = &access{}
			t.access.Add(device, a)
		} else if a.known {
			return a.reply, nil
		}
		t.mu.Unlock()
		reply, err := t.cfg.Access(ctx, &wire.AccessRequest{Device: device})
		if t.mu.Lock(); err != nil && rpc.CodeOf(err) != rpc.NotFound {
			return nil, err
		}
		a.known, a.reply = true, reply
	}
}

func (t *Tracker) forget(devices []string, all bool) {
	if len(devices) == 0 && !all {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if all {
		t.access.Purge()
	}
	for _, device := range devices {
		t.access.Remove(device)
	}
}
