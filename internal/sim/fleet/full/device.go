package full

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"

	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/sim/check"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/sim/fleet/bed"
	"vouch/internal/sim/fleet/child"
	"vouch/internal/sim/fleet/distance"
	"vouch/internal/sim/fleet/gauge"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
)

// Command is the subcommand that must run Main.
const Command = "device"

func stateDir(dir string) string { return filepath.Join(dir, "state") }

// Config describes one full device.
type Config struct {
	Setup
	Credentials *identity.Credentials
	Recorder    *check.Recorder
	Traffic     *distance.Counter
	Gauge       *gauge.Gauge
	OnTally     func(report.Tally)
	Entrance    bed.Entrance // To the network that its process runs on.
	// OnStart hears of each process, and OnCrash of one that ended unbidden.
	OnStart func(pid int)
	OnCrash func(error)
}

// Device runs a full device's process, through all its lives. Suffer, Recover
// and Leave must not overlap each other; everything else may.
type Device struct {
	Config
	oldIndex *faultdisk.Snapshot
	// How many events keep it switched off, and offline.
	dark, offline int

	mu       sync.Mutex
	life     *life
	waiting  []order // For the process, or for the next one.
	sending  bool
	receipts int
	asked    map[int]chan struct{}
}

type life struct {
	*child.Process
	orders *gob.Encoder
	ending bool // Guarded by Device.mu.
}

// New returns a device that has not started.
func New(cfg Config) *Device { return &Device{Config: cfg, asked: map[int]chan struct{}{}} }

// Start gives the device its directory and its first life.
func (d *Device) Start(context.Context) error {
	if err := os.MkdirAll(stateDir(d.Dir), 0o700); err != nil {
		return err
	}
	if err := d.Credentials.Save(d.Dir); err != nil {
		return err
	}
	return d.spawn()
}

func (d *Device) spawn() error {
	var process *child.Process
	err := d.Entrance.Within(func() (err error) {
		process, err = child.StartThrough([]string{"env", fmt.Sprint("GOMAXPROCS=", d.Cores)}, filepath.Join(d.Dir, "log"), d.listen, Command)
		return err
	})
	if err != nil {
		return err
	}
	d.OnStart(process.PID())
	l := &life{Process: process, orders: gob.NewEncoder(process.In)}
	if err := l.orders.Encode(d.Setup); err != nil {
		return err
	}
	d.Life++
	go func() {
		if <-process.Exited; process.Failure() != nil {
			d.OnCrash(fmt.Errorf("device %d: %w", d.Number, process.Failure()))
		}
	}()
	d.mu.Lock()
	d.life = l
	d.mu.Unlock()
	d.give()
	return nil
}

func (d *Device) listen(out io.Reader) {
	decoder := gob.NewDecoder(out)
	for n := (note{}); decoder.Decode(&n) == nil; n = (note{}) {
		d.Traffic.Received.Add(n.Received)
		d.Traffic.Sent.Add(n.Sent)
		d.Gauge.Add(n.Reading)
		if n.Tally != nil {
			d.OnTally(*n.Tally)
		}
		if n.History != nil {
			d.Recorder.Record(func(h *check.History) { h.Merge(n.History) })
		}
		d.mu.Lock()
		if answered := d.asked[n.Receipt]; answered != nil {
			close(answered)
			delete(d.asked, n.Receipt)
		}
		d.mu.Unlock()
	}
}

// give queues orders, so that a slow device holds up nobody else's saves.
func (d *Device) give(orders ...order) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.waiting = append(d.waiting, orders...); !d.sending {
		d.sending = true
		go d.sendWaiting()
	}
}

func (d *Device) sendWaiting() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for len(d.waiting) > 0 && !d.life.ending {
		o, l := d.waiting[0], d.life
		d.waiting, l.ending = d.waiting[1:], switchesOff(o.Suffer)
		d.mu.Unlock()
		_ = l.orders.Encode(o) // OnCrash tells of a process that is gone.
		d.mu.Lock()
	}
	d.sending = false
}

func switchesOff(kind workload.EventKind) bool {
	return kind == workload.PowerCut || kind == workload.StaleIndex
}

func (d *Device) current() *life {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.life
}

// Save has the application make a save. It does not wait.
func (d *Device) Save(save workload.Save, due check.Time) { d.give(order{Save: save, Due: due}) }

// BackUpIndex copies the index, for a stale_index event to bring back.
func (d *Device) BackUpIndex() error {
	return d.onDisk(func(state *faultdisk.Disk) (err error) {
		for range 5 { // A file can vanish while the client runs.
			if d.oldIndex, err = state.Snapshot("index"); err == nil {
				break
			}
		}
		return err
	})
}

func (d *Device) onDisk(act func(*faultdisk.Disk) error) error {
	state, err := disk.Open(stateDir(d.Dir))
	if err != nil {
		return err
	}
	return errors.Join(act(faultdisk.New(state, 0)), state.Close())
}

// Suffer begins an event.
func (d *Device) Suffer(kind workload.EventKind) {
	if kind == workload.Offline {
		d.offline++
	}
	if switchesOff(kind) {
		if d.dark++; d.dark > 1 {
			return
		}
	}
	d.give(order{Suffer: kind})
}

// Leave says that the device is about to be removed from a folder, so Sync and Inspect no longer need that.
func (d *Device) Leave(folder int) {
	d.Leaving = append(d.Leaving, folder)
	d.give(order{Leaving: d.Leaving})
}

// Recover ends an event.
func (d *Device) Recover(kind workload.EventKind) {
	if kind == workload.Offline {
		if d.offline--; d.offline == 0 {
			d.give(order{Resume: true})
		}
	}
	if kind == workload.BadSources {
		d.give(order{Honest: true})
	}
	if !switchesOff(kind) {
		return
	}
	if err := d.switchOn(kind); err != nil {
		d.OnCrash(fmt.Errorf("restart device %d: %w", d.Number, err))
	}
}

// switchOn ends one reason for being off. An index is rolled back as early as
// may be, since that is the workload's work and no part of recovery.
func (d *Device) switchOn(kind workload.EventKind) error {
	<-d.current().Exited
	if d.dark--; kind == workload.StaleIndex {
		if err := d.onDisk(func(state *faultdisk.Disk) error { return state.Restore(d.oldIndex) }); err != nil {
			return err
		}
	}
	if d.dark > 0 {
		return nil
	}
	if d.offline > 0 {
		d.give(order{Suffer: workload.Offline})
	}
	return d.spawn()
}

var errEnded = errors.New("the device's process ended")

func (d *Device) ask(ctx context.Context, q question) error {
	answered := make(chan struct{})
	d.mu.Lock()
	d.receipts++
	receipt, l := d.receipts, d.life
	d.asked[receipt] = answered
	d.mu.Unlock()
	d.give(order{Ask: q, Receipt: receipt})
	select {
	case <-answered:
		return nil
	case <-l.Exited:
		return errEnded
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Flush returns once every save so far is acknowledged.
func (d *Device) Flush(ctx context.Context) error { return d.Sync(ctx) }

// Sync is Flush, and also waits for every revision acknowledged before the call.
func (d *Device) Sync(ctx context.Context) error { return d.ask(ctx, askSync) }

// Inspect records what every file and the quarantine hold.
func (d *Device) Inspect(ctx context.Context) error { return d.ask(ctx, askInspect) }

// Close ends the process, and returns once its last records are in.
func (d *Device) Close() {
	if l := d.current(); l != nil {
		l.Stop()
	}
}
