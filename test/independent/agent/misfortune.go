package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// fail injects one fault into a device, or several that overlap.
func (d *device) fail(ctx context.Context, dice *rand.Rand) error {
	d.pending.Wait()
	kinds := []record.FaultKind{record.Kill, record.Kill, record.Kill, record.Pause, record.CutOff, record.CutOff,
		record.OldIndex, record.NoIndex, record.RotIndex, record.OldDisk, record.EmptyDisk, record.LostPart, record.FullDisk, record.Throttle}
	if d.layout.Lab {
		kinds = append(kinds, record.PowerCut, record.PowerCut, record.PowerCut, record.DeadDisk, record.Partition, record.Partition, record.Narrow)
	}
	kind := d.draw(dice, kinds...)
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
		fault := d.fault(kind)
		switch kind {
		case record.Kill:
			fault.Detail = record.BackedUp
		case record.OldIndex:
			fault.Detail = pick(dice, "index", record.IndexAndDrafts)
		case record.LostPart:
			fault.Detail = pick(dice, "drafts", "store", "store files", "store drafts index index.witness views exits files* waiting")
		}
		return d.during(fault, func() error { return d.restart(ctx, dice, fault) })
	}
	switch {
	case kind == record.Pause:
		return d.during(d.fault(kind), func() error { return d.process.pause(lasts) })
	case kind == record.Throttle:
		return d.throttle(ctx, dice, lasts)
	case kind == record.Narrow:
		return d.narrow(ctx, dice, lasts)
	case kind == record.Partition:
		return d.partition(ctx, dice, lasts)
	case kind == record.FullDisk && d.layout.Lab && dice.IntN(2) == 0:
		return d.crashWhenFull(ctx, dice, lasts)
	case kind == record.FullDisk:
		return d.fillDisk(ctx, dice, lasts, func() {})
	case kind == record.CutOff:
		return cutOff(func() error { return d.do(ctx, "resume") })
	case dice.IntN(2) == 0:
		// Offline first, so that the crash finds saves that exist nowhere else.
		return cutOff(func() error {
			d.wasPaused.Store(true)
			return restart()
		})
	}
	return restart()
}

func (d *device) restart(ctx context.Context, dice *rand.Rand, fault *record.Fault) error {
	kind, state, index := fault.Kind, d.node.State, filepath.Join(d.node.State, "index")
	if kind == record.OldDisk || kind == record.EmptyDisk {
		// The last chance to see what this disk had set aside.
		if err := d.quarantine(ctx); err != nil {
			return err
		}
	}
	if kind == record.Kill && dice.IntN(4) == 0 {
		d.process.stop(syscall.SIGTERM)
	}
	err := d.crash(ctx, dice, kind)
	d.mounted.Lock()
	defer d.mounted.Unlock()
	if kind == record.PowerCut {
		d.boots.Add(1)
	}
	remove := func(parts string) {
		for part := range strings.FieldsSeq(parts) {
			names, _ := filepath.Glob(filepath.Join(state, part))
			for _, name := range names {
				err = errors.Join(err, os.RemoveAll(name))
			}
		}
	}
	switch kind {
	case record.PowerCut, record.DeadDisk:
		err = errors.Join(err, d.remount())
	case record.Kill:
		err = copyOver(state, backup(state))
		remove(pick(dice, "", "", "", "files", "seen"))
	case record.OldIndex:
		for part := range strings.FieldsSeq(fault.Detail) {
			err = errors.Join(err, copyOver(filepath.Join(backup(state), part), filepath.Join(state, part)))
		}
	case record.NoIndex:
		remove("index")
	case record.RotIndex:
		err = rot(dice, index)
	case record.OldDisk:
		err = copyOver(backup(state), state)
	case record.EmptyDisk:
		remove("files store index drafts")
	case record.LostPart:
		remove(fault.Detail)
	}
	// A disk also rots while nothing runs.
	for range pick(dice, 0, 0, 1, 4) {
		d.damage(dice)
	}
	return errors.Join(err, d.flush(), d.comeBack(ctx, dice))
}

// crashWhenFull kills a client that could not record what it was showing, and starts it with no network.
func (d *device) crashWhenFull(ctx context.Context, dice *rand.Rand, lasts time.Duration) error {
	stillFull, offline := pick(dice, 0, 2*time.Second), 6*time.Second+upTo(dice, 3*time.Second)
	d.fillFor(ctx, dice, lasts+stillFull)
	sleep(ctx, lasts-200*time.Millisecond)
	return d.during(d.fault(record.Kill), func() error {
		d.process.stop(syscall.SIGKILL)
		d.mounted.Lock()
		defer d.mounted.Unlock()
		d.isolateFor(ctx, offline)
		return d.startDevice(ctx)
	})
}

// fillFor returns once the disk is full, which it then stays for a while.
func (d *device) fillFor(ctx context.Context, dice *rand.Rand, lasts time.Duration) {
	d.begin(func(begun func()) error { return d.fillDisk(ctx, dice, lasts, begun) })
}

// isolateFor returns once the device is cut off from every server, which it then stays for a while.
func (d *device) isolateFor(ctx context.Context, lasts time.Duration) {
	d.begin(func(begun func()) error {
		return d.cutLinks(ctx, "to and from", append([]Node{d.layout.Spare}, d.layout.Servers...), lasts, begun)
	})
}

// begin leaves a fault running once it has begun. The fault records its own error.
func (d *device) begin(fault func(begun func()) error) {
	done := make(chan struct{})
	begun := sync.OnceFunc(func() { close(done) })
	d.pending.Go(func() {
		defer begun()
		_ = fault(begun)
	})
	<-done
}

// comeBack starts the device, half of the time under a further fault.
func (d *device) comeBack(ctx context.Context, dice *rand.Rand) error {
	// A lasting one goes on after the restart, so that users meet a device that cannot catch up.
	lasts := time.Second + upTo(dice, 8*time.Second)
	switch kind := d.draw(dice, record.Kill, record.FullDisk, record.Partition, record.Throttle, "", "", "", ""); {
	case kind == record.Kill:
		d.boots.Add(1)
		return errors.Join(d.falseStart(ctx, dice), d.startDevice(ctx))
	case kind == record.FullDisk:
		d.fillFor(ctx, dice, lasts/2)
	case kind == record.Throttle:
		err := d.process.start()
		d.pending.Go(func() { _ = d.throttle(ctx, dice, lasts/2) })
		return errors.Join(err, d.awaitMount(ctx))
	case kind == record.Partition && d.layout.Lab:
		d.isolateFor(ctx, lasts)
	}
	return d.startDevice(ctx)
}

// damage harms a file beneath the mount, or plants one there. A failure only
// means that the client got there first.
func (d *device) damage(dice *rand.Rand) {
	// These two must cost nothing.
	_ = os.Chtimes(filepath.Join(d.plainFolder(), d.anyName(dice)), time.Time{}, time.Unix(dice.Int64N(2e9), 0))
	if name := d.anyName(dice); dice.IntN(8) == 0 {
		_ = d.during(&record.Fault{Kind: record.Unlink, Path: name}, func() error {
			_ = os.Remove(filepath.Join(d.plainFolder(), name))
			return nil
		})
	}
	switch roll := dice.IntN(10); {
	case roll == 0:
		d.plant()
	case roll < 3:
		d.wreck(dice)
	default:
		d.rotFile(dice, d.anyName(dice))
	}
}

// wreck cuts a file short, or overwrites or extends it with zeros or with what looks like a save.
// It takes another device's file, since the remains of an unsent one could not be recognized.
func (d *device) wreck(dice *rand.Rand) {
	owner := d.layout.Devices[administrator]
	name, data := pick(dice, ownName(owner, dice.IntN(ownFiles)), largeName(owner.Name)), make([]byte, 4096)
	at, how := dice.IntN(4)*len(data), pick(dice, "cut", "zeros", "forged")
	if how == "forged" {
		content.Fill(data, rand.Uint64(), at)
	}
	_ = d.during(&record.Fault{Kind: record.Rot, Path: name, Detail: how}, func() error {
		if file, err := os.OpenFile(filepath.Join(d.plainFolder(), name), os.O_WRONLY, 0); err == nil {
			defer file.Close()
			if how == "cut" {
				_ = file.Truncate(int64(at))
			} else {
				_, _ = file.WriteAt(data, int64(at))
			}
		}
		return nil
	})
}

func (d *device) plant() {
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
