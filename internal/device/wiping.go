package device

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/upkeep/wipe"
	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	wipeFile = "wipe"
	// An order may follow its revocation by a moment, or by months.
	firstWipePause   = time.Second
	longestWipePause = 30 * time.Second
	wipePatience     = 10 * time.Second
)

// wiping is a device's part in an order to wipe it.
type wiping struct {
	dialer rpc.Dialer
	denied chan struct{} // Hears that the cluster has refused the device.
	report atomic.Pointer[wire.WipeReport]
}

func (w *wiping) hear(status link.Status) {
	if link.IsDenied(status.Err) {
		select {
		case w.denied <- struct{}{}:
		default:
		}
	}
}

// obeyWipe keeps the order on the disk. Once it has that, it needs the network only to report.
func (d *Device) obeyWipe(ctx context.Context) {
	path, order := filepath.Join(d.state, wipeFile), &wire.Wipe{}
	if data, err := os.ReadFile(path); err == nil && order.UnmarshalVT(data) == nil && bytes.Equal(order.Key, d.credentials.Peer().Key) {
		d.wipe(ctx, order)
	}
	for pause := firstWipePause; ctx.Err() == nil; pause = min(2*pause, longestWipePause) {
		unfinished := d.wiping.report.Load().GetFailure() != ""
		if heard := d.hearWipe(ctx, !unfinished); heard.GetOrderedNs() != 0 {
			if heard.Restored == order.Restored {
				heard.Proofs = order.Proofs
			}
			order = heard
			d.rememberWipe(order)
			if done := d.wipe(ctx, order); d.askWipe(ctx, &wire.Wipe{Report: done}) != nil && done.Failure == "" {
				return
			}
		} else if unfinished {
			d.wipe(ctx, order)
		}
		clock.Sleep(ctx, pause)
	}
}

func (d *Device) rememberWipe(order *wire.Wipe) {
	data, _ := order.MarshalVT()                                      // It cannot fail.
	_ = disk.WritePrivateFile(filepath.Join(d.state, wipeFile), data) // A full disk must not stop the wipe.
}

// prove tells a shard that is down, which holds up only its own folders, from a cluster out of reach.
func (d *Device) prove(ctx context.Context, claim *wire.Claim) (_ *wire.Proof, reached bool) {
	reply := d.askWipe(ctx, &wire.Wipe{Claim: claim})
	if len(reply.GetProofs()) == 1 {
		return reply.Proofs[0], true
	}
	return nil, reply != nil || d.askWipe(ctx, &wire.Wipe{}) != nil
}

// hearWipe asks for an order if the cluster has refused the device since it last asked, and may wait for that.
func (d *Device) hearWipe(ctx context.Context, waits bool) *wire.Wipe {
	if !waits && len(d.wiping.denied) == 0 {
		return nil
	}
	select {
	case <-d.wiping.denied:
		return d.askWipe(ctx, &wire.Wipe{})
	case <-ctx.Done():
		return nil
	}
}

// askWipe has a connection of its own, since a gateway ends any on which a revoked device asks for more. It is nil on failure.
func (d *Device) askWipe(ctx context.Context, told *wire.Wipe) *wire.Wipe {
	gateways := d.knownGateways()
	for _, i := range rand.Perm(len(gateways)) {
		attempt, cancel := context.WithTimeout(ctx, wipePatience)
		gateway := d.wiping.dialer.Client(gateways[i], identity.Gateway, nil)
		order, err := wire.GatewayWipe.Do(attempt, gateway, told)
		gateway.Close()
		if cancel(); err == nil {
			return order
		}
	}
	return nil
}

func (d *Device) wipe(ctx context.Context, order *wire.Wipe) *wire.WipeReport {
	done := d.core.Wipe(wipe.Servers{Prove: func(claim *wire.Claim) (*wire.Proof, bool) { return d.prove(ctx, claim) }, Remember: d.rememberWipe}, order)
	items, _ := d.Quarantine().List() // The status tells of a failure.
	done.Quarantined = uint64(len(items))
	settling, cancel := context.WithTimeout(ctx, wipePatience)
	defer cancel()
	_ = d.settleMount(settling) // The kernel hears in the end.
	if last := d.wiping.report.Swap(done); last.Summary() != done.Summary() {
		d.log.Warn("an administrator has ordered this device wiped: " + done.Summary())
	}
	return done
}

func (d *Device) reportWipe(status *Status) {
	done := d.wiping.report.Load()
	if done == nil {
		return
	}
	problems := []report.Problem{{Path: ".", Message: "an administrator has ordered this device wiped: " + done.Summary()}}
	for _, path := range done.Paths {
		problems = append(problems, report.Problem{Path: string(path), Message: "the wipe has kept it, since it may be nowhere else"})
	}
	status.Problems = slices.Concat(problems, status.Problems)
}
