package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

const deviceSlot = 4 * time.Second

// device is the agent of a device.
type device struct {
	*agent
	// mounted is read-locked by whoever uses the mount. A restart locks it until
	// held drafts are discarded, so that no later save builds on half of one.
	mounted sync.RWMutex
	// busy holds the families in use. As on any disk, a program would see
	// another's unfinished writes on the same machine.
	busy sync.Map
	// disks counts the disks and power cuts so far. No program outlives one.
	disks atomic.Int32
}

func (d *device) play(ctx context.Context, booted func()) error {
	defer d.process.stop(syscall.SIGTERM)
	if err := errors.Join(d.enrol(ctx, d.node, append([]string{record.Folder}, story.Folders...)...), d.startDevice(ctx)); err != nil {
		return err
	}
	booted()
	sleep(ctx, time.Until(d.Start))

	load, cancel := context.WithDeadline(ctx, d.Start.Add(d.Duration))
	defer cancel()
	var users sync.WaitGroup
	d.startUsers(ctx, load, &users)
	// The first device is spared, so that the ten seconds always apply to one.
	err := d.slots(load, d.layout.Devices[1:], deviceSlot, func(s slot) error {
		if !s.mine {
			return nil
		}
		return d.fail(ctx, s.dice)
	})
	users.Wait()
	if err != nil {
		return err
	}
	return d.finish(ctx)
}

func (d *device) folder() string { return filepath.Join(d.node.Mount, record.Folder) }

func (d *device) plainFolder() string { return filepath.Join(d.node.State, "files", record.Folder) }

// enrol follows docs/deploy.md, and makes a device a writer of folders.
func (a *agent) enrol(ctx context.Context, device Node, folders ...string) error {
	program, add := a.node.Argv[0], []string{"device", "add", device.Name}
	for _, folder := range folders {
		add = append(add, "--write", folder)
	}
	return eventually(ctx, "enrolment", func() error {
		if exists(filepath.Join(device.State, "device.toml")) {
			return nil
		}
		for _, folder := range folders {
			// Another device may have made the folder. If none has, the next step fails.
			_, _ = vouch(ctx, program, "admin", "folder", "create", folder, "--admin", a.layout.Admin)
		}
		token, err := vouch(ctx, program, append(append([]string{"admin"}, add...), "--admin", a.layout.Admin)...)
		if err == nil {
			_, err = vouch(ctx, program, "enrol", strings.TrimSpace(string(token)), "--state", device.State, "--mount", device.Mount)
		}
		return err
	})
}

func (d *device) startDevice(ctx context.Context) error {
	if err := d.process.start(); err != nil {
		return err
	}
	return eventually(ctx, "the mount", func() error {
		if _, err := os.Stat(d.folder()); err != nil {
			return err
		}
		return d.discardHeld(ctx, "")
	})
}

// held lists the files that status says are held.
func (d *device) held(ctx context.Context) (names []string, err error) {
	status, err := d.status(ctx)
	for _, problem := range status.Problems {
		if strings.Contains(problem.Message, "vouch discard") {
			names = append(names, strings.TrimPrefix(problem.Path, record.Folder+"/"))
		}
	}
	return names, err
}

var errHeld = errors.New("files are held")

// discardHeld discards the held files of one family, or of all. It fails if it found any.
func (d *device) discardHeld(ctx context.Context, family string) error {
	names, err := d.held(ctx)
	for _, name := range names {
		if family == "" || family == record.Family(name) {
			_, _ = d.read(name, true, 0)
			_ = d.on(ctx, "discard", name)
			err = errHeld
		}
	}
	return err
}

func (d *device) fail(ctx context.Context, dice *rand.Rand) error {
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
		return d.fillDisk(ctx, dice, lasts)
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
	return errors.Join(err, d.flush(), d.startDevice(ctx))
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
