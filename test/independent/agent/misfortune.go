package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// fail injects one fault into a device, or several that overlap.
func (d *device) fail(ctx context.Context, dice *rand.Rand) error {
	d.pending.Wait()
	kinds := []record.FaultKind{record.Kill, record.Kill, record.Kill, record.Pause, record.CutOff, record.CutOff,
		record.OldIndex, record.NoIndex, record.RotIndex, record.OldDisk, record.EmptyDisk, record.FullDisk}
	if d.layout.Lab {
		kinds = append(kinds, record.PowerCut, record.PowerCut, record.PowerCut, record.Partition, record.Partition)
	}
	kind := pick(dice, kinds...)
	if (kind == record.OldIndex || kind == record.OldDisk) && !exists(backup(d.node.State)) {
		kind = record.Kill
	}
	lasts := time.Second + upTo(dice, 4*time.Second)
	cutOff := func(then func() error) error {
		vouched := d.do(ctx, "wait", "--timeout", "1s") == nil
		return d.during(d.fault(record.CutOff), func() error {
			err := d.do(ctx, "pause")
			if vouched {
				d.workOnRot(ctx, dice)
			}
			sleep(ctx, lasts)
			return errors.Join(err, then())
		})
	}
	restart := func() error {
		return d.during(d.fault(kind), func() error { return d.restart(ctx, dice, kind) })
	}
	switch {
	case kind == record.Pause:
		return d.during(d.fault(kind), func() error { return d.process.pause(lasts) })
	case kind == record.Partition:
		return d.partition(ctx, dice, lasts)
	case kind == record.FullDisk:
		return d.fillDisk(ctx, dice, func() error { sleep(ctx, lasts); return nil })
	case kind == record.CutOff:
		return cutOff(func() error { return d.do(ctx, "resume") })
	case dice.IntN(2) == 0:
		// Offline first, so that the crash finds saves that exist nowhere else.
		return cutOff(restart)
	}
	return restart()
}

func (d *device) restart(ctx context.Context, dice *rand.Rand, kind record.FaultKind) error {
	state, index := d.node.State, filepath.Join(d.node.State, "index")
	if kind == record.OldDisk || kind == record.EmptyDisk {
		// The last chance to see what this disk had set aside.
		if err := d.quarantine(ctx); err != nil {
			return err
		}
	}
	var err error
	if kind == record.PowerCut {
		err = d.cutPower()
	}
	if kind == record.Kill && dice.IntN(4) == 0 {
		d.process.stop(syscall.SIGTERM)
	}
	d.process.stop(syscall.SIGKILL)
	d.mounted.Lock()
	defer d.mounted.Unlock()
	if kind == record.OldDisk || kind == record.EmptyDisk || kind == record.PowerCut {
		d.disks.Add(1)
	}
	switch kind {
	case record.PowerCut:
		err = errors.Join(err, d.remount())
	case record.Kill:
		err = copyOver(state, backup(state))
		switch pick(dice, "", "", "", "files", "views") {
		case "files":
			err = errors.Join(err, os.RemoveAll(filepath.Join(state, "files")))
		case "views":
			err = errors.Join(err, d.during(d.fault(record.NoViews), func() error { return os.RemoveAll(filepath.Join(state, "views")) }))
		}
	case record.OldIndex:
		err = copyOver(filepath.Join(backup(state), "index"), index)
	case record.NoIndex:
		err = os.RemoveAll(index)
	case record.RotIndex:
		err = rot(dice, index)
	case record.OldDisk:
		err = copyOver(backup(state), state)
	case record.EmptyDisk:
		for _, dir := range []string{"files", "store", "index", "drafts"} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(state, dir)))
		}
	}
	return errors.Join(err, d.flush(), d.comeBack(ctx, dice))
}

// comeBack starts the device, half of the time under a further fault.
func (d *device) comeBack(ctx context.Context, dice *rand.Rand) error {
	switch roll := dice.IntN(6); {
	case roll == 0:
		d.disks.Add(1)
		return errors.Join(d.falseStart(ctx, dice), d.startDevice(ctx))
	case roll == 1 && exists(d.plainFolder()) && exists(filepath.Join(d.node.State, "index")):
		// With no room to make its directories, the client would rightly refuse to start.
		return errors.Join(d.fillDisk(ctx, dice, func() error {
			defer sleep(ctx, time.Second)
			return d.process.start()
		}), d.awaitMount(ctx))
	case roll == 2 && d.layout.Lab:
		// It outlasts the restart, so that users meet a device that cannot catch up.
		lasts := time.Second + upTo(dice, 8*time.Second)
		d.pending.Go(func() { _ = d.cutLinks(ctx, "to and from", d.layout.Servers, lasts) })
		sleep(ctx, 300*time.Millisecond)
	}
	return d.startDevice(ctx)
}

// damage flips a bit beneath the mount, or plants a file there. A failure only
// means that the client got there first.
func (d *device) damage(dice *rand.Rand) {
	d.mounted.RLock()
	defer d.mounted.RUnlock()
	if dice.IntN(8) > 0 {
		d.rotFile(dice, d.anyName(dice))
		return
	}
	name, data := d.newName("stray"), make([]byte, 100*content.CellSize)
	content.Fill(data, rand.Uint64(), 0)
	_ = d.during(&record.Fault{Kind: record.Stray, Path: name}, func() error {
		_ = os.WriteFile(filepath.Join(d.plainFolder(), name), data, 0o644)
		return nil
	})
}

func (d *device) rotFile(dice *rand.Rand, name string) {
	_ = d.during(&record.Fault{Kind: record.Rot, Path: name}, func() error {
		_ = flipBit(dice, filepath.Join(d.plainFolder(), name))
		return nil
	})
}
