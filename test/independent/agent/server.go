package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"

	"vouch/test/independent/record"
)

const serverSlot = 3 * time.Second

// Some slots of every cycle are no single server's. Those that pass the assumptions
// of the ten seconds are adjacent, so that these apply for the rest of the cycle.
const (
	cycle      = 20
	sparesSlot = 6  // a block server that the spare added dies for good
	overload   = 7  // for two slots, every gateway is throttled while the devices save in a burst
	lastOne    = 9  // all but one of the block servers, or of the metadata servers, are paused
	blackout   = 10 // in a lab, every server loses power
	lostZone   = 12 // after zoneSlots, every server of one zone fails
	zoneSlots  = 3  // long enough for the cluster to be whole, and for fsck to say so
)

func (a *agent) playServer(ctx context.Context, booted func()) error {
	defer a.process.stop(syscall.SIGKILL)
	if err := a.startServer(ctx); err != nil {
		return err
	}
	booted()
	err := a.slots(ctx, a.layout.Servers, serverSlot, func(s slot) error {
		dice := s.dice
		switch n := s.number % cycle; {
		case n == overload && a.node.Role == "gateway":
			return a.throttle(ctx, dice, 2*serverSlot)
		case n == lastOne:
			return a.leaveOne(ctx, dice)
		case n == blackout && a.layout.Lab:
			return a.during(a.fault(record.PowerCut), func() error { return a.failServer(ctx, dice, record.PowerCut, 0) })
		case n == lostZone && a.node.Zone != "":
			return a.loseZone(ctx, s)
		case !s.mine || n == sparesSlot || a.node.Zone != "" && n > lostZone && n < lostZone+zoneSlots:
			return nil
		}
		kinds := []record.FaultKind{record.Kill, record.Pause, record.Throttle}
		if a.node.Role != "gateway" {
			kinds = append(kinds, record.Rot, record.OldDisk, record.OldDisk, record.EmptyDisk, record.FullDisk)
		}
		if a.layout.Lab {
			kinds = append(kinds, record.Partition, record.Partition, record.Narrow, record.PowerCut)
			if a.node.Role != "gateway" {
				kinds = append(kinds, record.DeadDisk)
			}
		}
		kind := a.draw(dice, kinds...)
		if kind == record.OldDisk && !exists(backup(a.node.Dir)) {
			kind = record.Kill
		}
		harms := slices.Contains([]record.FaultKind{record.Rot, record.OldDisk, record.EmptyDisk}, kind)
		if !a.mayFail(ctx, harms && a.node.Role == "block", s.end) {
			return nil
		}
		// Now and then an outage outlasts the promised ten seconds.
		lasts := upTo(dice, 2*time.Second)
		if dice.IntN(12) == 0 {
			lasts = 12 * time.Second
		}
		switch kind {
		case record.Partition:
			return a.partition(ctx, dice, time.Second+lasts)
		case record.Throttle:
			return a.throttle(ctx, dice, time.Second+lasts)
		case record.Narrow:
			return a.narrow(ctx, dice, time.Second+lasts)
		case record.FullDisk:
			return a.fillDisk(ctx, dice, time.Second+lasts, func() {})
		}
		return a.during(a.fault(kind), func() error { return a.failServer(ctx, dice, kind, lasts) })
	})
	<-ctx.Done()
	return err
}

// leaveOne pauses this server if it is among all but one of a role, so that nothing can be acknowledged.
func (a *agent) leaveOne(ctx context.Context, dice *rand.Rand) error {
	role := pick(dice, "block", "block", "meta")
	left := pick(dice, slices.DeleteFunc(slices.Clone(a.layout.Servers), func(node Node) bool { return node.Role != role })...)
	if a.node.Role != role || a.node.Name == left.Name {
		return nil
	}
	return a.during(a.fault(record.Pause), func() error {
		err := a.process.signal(syscall.SIGSTOP)
		// Its threads stop a moment after the signal.
		sleep(ctx, 100*time.Millisecond)
		_ = a.during(a.fault(record.Frozen), func() error { sleep(ctx, serverSlot*5/6); return nil })
		return errors.Join(err, a.process.signal(syscall.SIGCONT), a.awaitReady(ctx))
	})
}

// throttle lets the node run for a few milliseconds at a time, as on a machine that is far too busy.
func (a *agent) throttle(ctx context.Context, dice *rand.Rand, lasts time.Duration) error {
	rest := pick(dice, 30*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond)
	return a.during(a.fault(record.Throttle), func() (err error) {
		for end := time.Now().Add(lasts); err == nil && time.Now().Before(end) && sleep(ctx, 2*time.Millisecond); {
			err = a.process.pause(rest)
		}
		return errors.Join(err, a.awaitReady(ctx))
	})
}

// mayFail keeps to the documented assumption: one server is out at a time, and
// a block server's disk is harmed only after fsck has exited 0.
func (a *agent) mayFail(ctx context.Context, harmsBlocks bool, slotEnd time.Time) bool {
	// The margin lets the next slot's owner see this fault.
	ctx, cancel := context.WithDeadline(ctx, slotEnd.Add(-serverSlot/6))
	defer cancel()
	return eventually(ctx, "a whole cluster", func() error {
		if err := a.allReady(ctx); err != nil || !harmsBlocks {
			return err
		}
		return a.fsck(ctx)
	}) == nil && ctx.Err() == nil
}

func (a *agent) allReady(ctx context.Context) error {
	for _, server := range a.layout.Servers {
		if err := ready(ctx, server); err != nil {
			return err
		}
	}
	return nil
}

func (a *agent) failServer(ctx context.Context, dice *rand.Rand, kind record.FaultKind, lasts time.Duration) error {
	dir := a.node.Dir
	switch {
	case kind == record.Pause:
		return errors.Join(a.process.pause(time.Second+lasts), a.awaitReady(ctx))
	case kind == record.Rot && a.node.Role == "block" && dice.IntN(2) == 0:
		return rot(dice, dir)
	}
	err := a.crash(ctx, dice, kind)
	switch kind {
	case record.PowerCut, record.DeadDisk:
		err = errors.Join(err, a.remount())
	case record.Kill:
		err = copyOver(dir, backup(dir))
	case record.Rot:
		err = errors.Join(copyOver(dir, backup(dir)), rot(dice, dir))
	case record.OldDisk:
		err = copyOver(backup(dir), dir)
	case record.EmptyDisk:
		err = errors.Join(os.RemoveAll(backup(dir)), os.Rename(dir, backup(dir)), os.Mkdir(dir, 0o700))
	}
	sleep(ctx, lasts)
	if err = errors.Join(err, a.flush()); dice.IntN(3) == 0 {
		err = errors.Join(err, a.falseStart(ctx, dice))
	}
	return errors.Join(err, a.startServer(ctx))
}

// crash ends the node's process. After a power cut or a dead disk, call remount.
func (a *agent) crash(ctx context.Context, dice *rand.Rand, kind record.FaultKind) error {
	defer a.process.stop(syscall.SIGKILL)
	switch kind {
	case record.PowerCut:
		return errors.Join(a.process.signal(syscall.SIGSTOP), a.stopDisk(), freshMemory())
	case record.DeadDisk:
		defer sleep(ctx, upTo(dice, 2*time.Second))
		return a.stopDisk()
	}
	return nil
}

// falseStart starts the node, and kills it or cuts its power while it recovers.
func (a *agent) falseStart(ctx context.Context, dice *rand.Rand) error {
	if err := a.process.start(); err != nil {
		return err
	}
	sleep(ctx, upTo(dice, pick(dice, 150*time.Millisecond, 600*time.Millisecond)))
	if !a.layout.Lab || dice.IntN(2) == 0 {
		a.process.stop(syscall.SIGKILL)
		return nil
	}
	return a.during(a.fault(record.PowerCut), func() error { return errors.Join(a.crash(ctx, dice, record.PowerCut), a.remount()) })
}

func (a *agent) startServer(ctx context.Context) error {
	if err := a.process.start(); err != nil {
		return err
	}
	return a.awaitReady(ctx)
}

// awaitReady returns once the node serves. A device that runs always does.
func (a *agent) awaitReady(ctx context.Context) error {
	if a.node.Role == "" {
		return nil
	}
	return eventually(ctx, a.node.Name, func() error { return ready(ctx, a.node) })
}

func ready(ctx context.Context, server Node) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.Ready, nil)
	if err != nil {
		return err
	}
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	why, err := io.ReadAll(reply.Body)
	if reply.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not ready: %s", server.Name, why)
	}
	return err
}
