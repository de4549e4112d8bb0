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
}

func (d *device) play(ctx context.Context, booted func()) error {
	defer d.process.stop(syscall.SIGTERM)
	if err := errors.Join(d.enrol(ctx), d.startDevice(ctx)); err != nil {
		return err
	}
	booted()
	sleep(ctx, time.Until(d.Start))

	load, cancel := context.WithDeadline(ctx, d.Start.Add(d.Duration))
	defer cancel()
	var users sync.WaitGroup
	d.startUsers(ctx, load, &users)
	// The first device is spared, so that the ten seconds always apply to one.
	err := d.slots(load, d.layout.Devices[1:], deviceSlot, func(dice *rand.Rand, _ time.Time) error {
		return d.fail(ctx, dice)
	})
	users.Wait()
	if err != nil {
		return err
	}
	return d.finish(ctx)
}

func (d *device) folder() string { return filepath.Join(d.node.Mount, record.Folder) }

func (d *device) plainFolder() string { return filepath.Join(d.node.State, "files", record.Folder) }

// enrol follows docs/deploy.md, unless the demo has done it already.
func (d *device) enrol(ctx context.Context) error {
	if exists(filepath.Join(d.node.State, "device.toml")) {
		return nil
	}
	program := d.node.Argv[0]
	return eventually(ctx, "enrolment", func() error {
		// Another device may have made the folder. If none has, the next step fails.
		_, _ = vouch(ctx, program, "admin", "folder", "create", record.Folder, "--admin", d.layout.Admin)
		token, err := vouch(ctx, program, "admin", "device", "add", d.node.Name, "--write", record.Folder, "--admin", d.layout.Admin)
		if err == nil {
			_, err = vouch(ctx, program, "enrol", strings.TrimSpace(string(token)), "--state", d.node.State, "--mount", d.node.Mount)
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

// discardHeld discards the held files of one family, or of all. It fails if it found any held.
func (d *device) discardHeld(ctx context.Context, family string) error {
	status, err := d.status(ctx)
	if err != nil || status.Held == 0 {
		return err
	}
	for _, problem := range status.Problems {
		name := strings.TrimPrefix(problem.Path, record.Folder+"/")
		if strings.Contains(problem.Message, "vouch discard") && (family == "" || family == record.Family(name)) {
			d.read(name, true, 0)
			_ = d.discard(ctx, name)
		}
	}
	return errors.New("files are held")
}

func (d *device) fail(ctx context.Context, dice *rand.Rand) error {
	kind := pick(dice, record.Kill, record.Kill, record.Kill, record.Pause, record.CutOff, record.CutOff,
		record.OldIndex, record.NoIndex, record.RotIndex, record.OldDisk, record.EmptyDisk)
	if (kind == record.OldIndex || kind == record.OldDisk) && !exists(backup(d.node.State)) {
		kind = record.Kill
	}
	lasts := time.Second + upTo(dice, 4*time.Second)
	cutOff := func(then func() error) error {
		return d.during(d.fault(record.CutOff), func() error {
			err := d.do(ctx, "pause")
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
	d.process.stop(syscall.SIGKILL)
	d.mounted.Lock()
	defer d.mounted.Unlock()
	var err error
	switch kind {
	case record.Kill:
		err = d.copyOver(state, backup(state))
	case record.OldIndex:
		err = d.copyOver(filepath.Join(backup(state), "index"), index)
	case record.NoIndex:
		err = os.RemoveAll(index)
	case record.RotIndex:
		err = rot(dice, index)
	case record.OldDisk:
		err = d.copyOver(backup(state), state)
	case record.EmptyDisk:
		for _, dir := range []string{"files", "store", "index", "drafts"} {
			err = errors.Join(err, os.RemoveAll(filepath.Join(state, dir)))
		}
	}
	return errors.Join(err, d.startDevice(ctx))
}

// damage flips a bit beneath the mount, or plants a file there. A failure only
// means that the client got there first.
func (d *device) damage(dice *rand.Rand) {
	d.mounted.RLock()
	defer d.mounted.RUnlock()
	e := record.Event{Start: time.Now(), Fault: &record.Fault{Kind: record.Rot, Path: d.anyName(dice)}}
	if dice.IntN(8) == 0 {
		e.Fault = &record.Fault{Kind: record.Stray, Path: d.newName("stray")}
	}
	name := filepath.Join(d.plainFolder(), e.Fault.Path)
	d.rec.Add(e)
	if e.Fault.Kind == record.Rot {
		_ = flipBit(dice, name)
	} else {
		data := make([]byte, 100*content.CellSize)
		content.Fill(data, rand.Uint64(), 0)
		_ = os.WriteFile(name, data, 0o644)
	}
	d.rec.Finish(e, nil)
}
