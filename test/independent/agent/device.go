package agent

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/test/independent/record"
	"vouch/test/independent/story"
)

const deviceSlot = 4 * time.Second

// The first devices meet no faults, so that the ten seconds always apply to them.
const (
	// listener only reads until the load ends. No save or wait of its own can mend an update that it missed.
	listener = iota
	administrator
	spared
)

// device is the agent of a device.
type device struct {
	*agent
	// mounted is read-locked by whoever uses the mount. A restart locks it until
	// held drafts are discarded, so that no later save builds on half of one.
	mounted sync.RWMutex
	// busy holds the families in use. As on any disk, a program would see
	// another's unfinished writes on the same machine.
	busy sync.Map
	// boots counts the power cuts so far. No program outlives one.
	boots atomic.Int32
	// wasPaused says that the next client must be told to resume.
	wasPaused atomic.Bool
	// pending is a fault that goes on after its slot.
	pending sync.WaitGroup
}

func (d *device) play(ctx context.Context, booted func()) error {
	defer d.process.stop(syscall.SIGTERM)
	start := func() error { return d.startDevice(ctx) }
	if err := errors.Join(d.enrol(ctx, d.node, append([]string{record.Folder}, story.Folders...)...), d.during(d.fault(record.Start), start)); err != nil {
		return err
	}
	booted()
	// The administrator's device stays outside the site, so that the servers' own route is still checked.
	if d.Long() && d.number() != administrator {
		if err := d.joinSite(ctx); err != nil {
			return err
		}
	}
	sleep(ctx, time.Until(d.Start))

	load, cancel := context.WithDeadline(ctx, d.Start.Add(d.Duration))
	defer cancel()
	var users sync.WaitGroup
	d.startUsers(ctx, load, &users)
	err := d.slots(load, d.layout.Devices[spared:], deviceSlot, func(s slot) error {
		if d.number() < spared || !s.mine && d.Often == nil {
			return nil
		}
		return d.fail(ctx, rand.New(rand.NewPCG(s.dice.Uint64(), uint64(d.number()))))
	})
	users.Wait()
	d.pending.Wait()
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
	// An enrolment whose answer was lost is repeated with its token, since the name is then taken.
	var token []byte
	return eventually(ctx, "enrolment", func() error {
		if exists(filepath.Join(device.State, "device.toml")) {
			return nil
		}
		for _, folder := range folders {
			// Another device may have made the folder. If none has, the next step fails.
			_, _ = vouch(ctx, program, "admin", "folder", "create", folder, "--admin", a.layout.Admin)
			// Its applications overwrite each other's files with noise, which is what the brake is there to stop.
			_, _ = vouch(ctx, program, "admin", "folder", "threshold", folder, "1000000000", "--admin", a.layout.Admin)
		}
		if token == nil {
			issued, err := vouch(ctx, program, append(append([]string{"admin"}, add...), "--admin", a.layout.Admin)...)
			if err != nil {
				return err
			}
			token = issued
		}
		_, err := vouch(ctx, program, "enrol", strings.TrimSpace(string(token)), "--state", device.State, "--mount", device.Mount)
		return err
	})
}

// joinSite has the device take large files from its neighbours, whose disks rot.
func (d *device) joinSite(ctx context.Context) error {
	_, addErr := d.admin(ctx, "site", "add", "studio", "--replace")
	_, err := d.admin(ctx, "site", "assign", "studio", d.node.Name)
	return errors.Join(addErr, err)
}

func (d *device) startDevice(ctx context.Context) error {
	if err := d.process.start(); err != nil {
		return err
	}
	return d.awaitMount(ctx)
}

func (d *device) awaitMount(ctx context.Context) error {
	return eventually(ctx, "the mount", func() error {
		if d.wasPaused.Load() {
			if err := d.do(ctx, "resume"); err != nil {
				return err
			}
			d.wasPaused.Store(false)
		}
		if err := served(d.folder()); err != nil {
			return err
		}
		return d.discardHeld(ctx, "")
	})
}

// served asks a mount about one of its directories. The kernel answers stat and open from what it kept of a dead client, but never statfs.
func served(name string) error { return syscall.Statfs(name, &syscall.Statfs_t{}) }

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
