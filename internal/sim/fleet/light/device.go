// Package light is a simulated device without a disk: the real protocol client
// on a connection of its own, which downloads what a device would and checks
// every hash.
package light

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

const (
	parallelBlocks = 2
	retryPause     = 200 * time.Millisecond
)

// Config describes one light device.
type Config struct {
	Number   int
	Dialer   rpc.Dialer
	Gateways []string
	Folders  []*Folder
	Blocks   *Blocks
	Gauge    *Gauge
	Recorder *check.Recorder
}

// Device is a light device. Its methods are safe for concurrent use.
type Device struct {
	Config
	ctx     context.Context
	name    string
	link    *link.Client
	members map[uint64]*membership
	working sync.WaitGroup

	mu         sync.Mutex
	progress   sync.Cond // Signalled when a cursor, a download or a lane has moved on.
	disconnect func()
	absences   int
	lanes      map[laneKey]*lane
}

// membership is how far one device has come in one folder. Device.mu guards it.
type membership struct {
	*Folder
	cursor    uint64
	downloads map[uint64]*download // By file.
}

// download is a file whose content is on its way.
type download struct {
	since   uint64 // The oldest revision that is not readable yet.
	latest  *wire.Revision
	carried []*wire.Block
}

// New returns a device that lives until ctx ends.
func New(ctx context.Context, cfg Config) *Device {
	d := &Device{Config: cfg, ctx: ctx, name: cfg.Dialer.Credentials.Peer().Name, members: map[uint64]*membership{}, lanes: map[laneKey]*lane{}}
	d.progress.L = &d.mu
	for _, folder := range cfg.Folders {
		d.members[folder.ID] = &membership{Folder: folder, downloads: map[uint64]*download{}}
	}
	d.link = link.New(link.Config{Gateways: cfg.Gateways, Dialer: cfg.Dialer, Build: "light", OnUpdate: d.receive, OnStatus: d.Gauge.connected, Logger: slog.New(slog.DiscardHandler)})
	return d
}

// Start connects, and follows each folder from its present state, whose content it is taken to have.
func (d *Device) Start(ctx context.Context) error {
	d.connect()
	for _, m := range d.members {
		cursor, err := d.startOf(ctx, m.Folder)
		if err != nil {
			return err
		}
		d.follow(m, cursor)
	}
	return nil
}

func (d *Device) startOf(ctx context.Context, f *Folder) (_ *wire.Cursor, err error) {
	f.firstLook.Lock()
	defer f.firstLook.Unlock()
	if f.start == nil {
		f.start, err = d.link.Snapshot(ctx, f.ID, func(page []*wire.Revision) error {
			for _, r := range page {
				f.learn(r)
			}
			return nil
		})
	}
	return f.start, err
}

func (d *Device) follow(m *membership, cursor *wire.Cursor) {
	d.mu.Lock()
	m.cursor = cursor.GetSeq()
	d.progress.Broadcast()
	d.mu.Unlock()
	d.Recorder.Saw(m.Number, check.Sighting{Device: int32(d.Number), Step: check.Skipped, Seq: uint32(cursor.GetSeq())})
	d.link.Subscribe(m.ID, cursor)
}

func (d *Device) connect() {
	ctx, cancel := context.WithCancel(d.ctx)
	stopped := make(chan struct{})
	d.disconnect = func() { cancel(); <-stopped }
	go func() {
		defer close(stopped)
		d.link.Run(ctx)
	}()
}

// Suffer begins an event. Without a disk, a power cut is only a disconnection:
// the device keeps its cursors and its queue. Suffer and Recover must not overlap.
func (d *Device) Suffer(workload.EventKind) {
	if d.absences++; d.absences == 1 {
		d.disconnect()
	}
}

// Recover ends an event.
func (d *Device) Recover(workload.EventKind) {
	if d.absences--; d.absences == 0 {
		d.connect()
	}
}

func (d *Device) saw(m *membership, step check.Step, r *wire.Revision) {
	d.Recorder.Saw(m.Number, check.Sighting{Device: int32(d.Number), Step: step, Seq: uint32(r.Seq), Print: check.Print(r)})
}

func (d *Device) receive(update *wire.Update) {
	m := d.members[update.Folder]
	defer d.progress.Broadcast()
	if update.NeedsSnapshot {
		d.startOver(m)
	}
	for _, r := range update.Revisions {
		m.learn(r)
		had := m.content(r.File, r.Seq-1)
		d.mu.Lock()
		m.cursor = r.Seq
		underway := m.downloads[r.File]
		instant := underway == nil && (r.Device == d.name || r.Deleted || had.EqualVT(r.Content))
		if underway != nil {
			underway.latest, underway.carried = r, update.Blocks
		} else if !instant {
			m.downloads[r.File] = &download{since: r.Seq, latest: r, carried: update.Blocks}
		}
		d.mu.Unlock()
		switch {
		case instant:
			d.saw(m, check.Delivered, r)
		case underway != nil:
			d.saw(m, check.Learned, r)
		case d.unpack(m, r, had, update.Blocks):
			d.saw(m, check.Delivered, r)
			d.Gauge.arrived(r, d.Recorder.Now(), false)
		default:
			d.saw(m, check.Learned, r)
			go d.download(m, r.File, had)
		}
	}
}

// unpack completes a download on the spot if the whole file came with its update.
func (d *Device) unpack(m *membership, r *wire.Revision, had *wire.Content, carried []*wire.Block) bool {
	if len(r.Content.GetHashes()) != wire.HashSize {
		return false
	}
	block, base := blockcodec.Find(carried, r.Content.BlockHash(0)), []byte(nil)
	if block == nil {
		return false
	} else if block.Patch != nil {
		if base = d.base(had, wire.Hash(block.Patch.Base)); base == nil {
			return false
		}
	}
	data, err := blockcodec.Decode(block, base)
	if err != nil {
		return false
	}
	d.inspect(m.Folder, r, r.Content.BlockHash(0), data)
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(m.downloads, r.File)
	return true
}

// base returns a block of what a file held, or nil. A real device has no older one.
func (d *Device) base(had *wire.Content, hash wire.Hash) []byte {
	if !slices.Contains(wire.SplitHashes(had.GetHashes()), hash) {
		return nil
	}
	return d.Blocks.remake(hash)
}

// inspect checks a block again, since the code that checked it is among the things on trial.
func (d *Device) inspect(f *Folder, r *wire.Revision, hash wire.Hash, data []byte) {
	if !d.Blocks.matches(hash, data) {
		d.Recorder.Read(f.Number, check.Read{Device: int32(d.Number), Name: string(r.Place.Name)})
	}
}

// download fetches a file's latest content, skipping any that is superseded meanwhile.
func (d *Device) download(m *membership, file uint64, had *wire.Content) {
	for done := false; !done && d.ctx.Err() == nil; {
		d.mu.Lock()
		job := m.downloads[file]
		r, carried := job.latest, job.carried
		d.mu.Unlock()
		if err := d.fetchContent(d.ctx, m.Folder, r, had, carried); err != nil {
			d.complain("fetch", err)
			continue
		}
		d.saw(m, check.Shown, r)
		d.Gauge.arrived(r, d.Recorder.Now(), true)
		d.mu.Lock()
		if had, job.since, done = r.Content, r.Seq+1, job.latest == r; done {
			delete(m.downloads, file)
		}
		d.progress.Broadcast()
		d.mu.Unlock()
	}
}

func (d *Device) complain(step string, err error) {
	if d.ctx.Err() == nil {
		slog.Warn("failed", "device", d.name, "step", step, "error", err)
		time.Sleep(retryPause)
	}
}

// startOver catches up by snapshot, when the gateway will not continue from the cursor.
func (d *Device) startOver(m *membership) {
	for d.ctx.Err() == nil {
		cursor, err := d.link.Snapshot(d.ctx, m.ID, func(page []*wire.Revision) (err error) {
			for _, r := range page {
				m.learn(r)
				err = errors.Join(err, d.fetchContent(d.ctx, m.Folder, r, m.content(r.File, m.cursor), nil))
			}
			return err
		})
		if err == nil {
			d.follow(m, cursor)
			d.Recorder.Saw(m.Number, check.Sighting{Device: int32(d.Number), Step: check.Synced, Seq: uint32(cursor.GetSeq())})
			return
		}
		d.complain("snapshot", err)
	}
}

// fetchContent downloads the blocks in which a revision differs from what the device had.
func (d *Device) fetchContent(ctx context.Context, f *Folder, r *wire.Revision, had *wire.Content, carried []*wire.Block) error {
	hashes, olds := wire.SplitHashes(r.Content.GetHashes()), wire.SplitHashes(had.GetHashes())
	editedInPlace := len(olds) > 1 && slices.ContainsFunc(hashes, func(h wire.Hash) bool { return h == olds[0] || h == olds[1] })
	readBase := func(hash wire.Hash) ([]byte, error) {
		if data := d.base(had, hash); data != nil {
			return data, nil
		}
		return nil, errNoBase
	}
	fetch := func(i int) error {
		want := link.Want{Folder: f.ID, Hash: hashes[i], Size: r.Content.BlockLength(i), Carried: carried, ReadBase: readBase}
		if i < len(olds) && olds[i] == hashes[i] {
			return nil
		} else if editedInPlace && i < len(olds) {
			want.Base = olds[i]
		}
		if want.Size > wire.MaxCarriedBytes {
			defer takeLargeTurn()()
		}
		data, err := d.link.Fetch(ctx, want)
		if err == nil {
			d.inspect(f, r, hashes[i], data)
		}
		return err
	}
	if len(hashes) == 1 {
		return fetch(0)
	}
	var group errgroup.Group
	group.SetLimit(parallelBlocks)
	for i := range hashes {
		group.Go(func() error { return fetch(i) })
	}
	return group.Wait()
}

// largeTurns bounds the large blocks that a process's devices fetch at once. Real
// devices have processors of their own; these would queue each other's small saves.
var largeTurns = make(chan struct{}, max(16, 2*runtime.GOMAXPROCS(0)))

func takeLargeTurn() (end func()) {
	largeTurns <- struct{}{}
	release := sync.OnceFunc(func() { <-largeTurns })
	stuck := time.AfterFunc(time.Second, release) // The device may be offline.
	return func() { stuck.Stop(); release() }
}

var errNoBase = errors.New("the base is not held")

// await returns once a condition, tested with the device locked, holds.
// It must not poll: in an overload there are as many waiters as saves.
func (d *Device) await(ctx context.Context, holds func() bool) error {
	defer context.AfterFunc(ctx, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.progress.Broadcast()
	})()
	d.mu.Lock()
	defer d.mu.Unlock()
	for ; ctx.Err() == nil; d.progress.Wait() {
		if holds() {
			return nil
		}
	}
	return context.Cause(ctx)
}

// Flush returns once every save so far is acknowledged.
func (d *Device) Flush(ctx context.Context) error {
	now := d.Recorder.Now()
	return d.await(ctx, func() bool {
		return !slices.ContainsFunc(slices.Collect(maps.Values(d.lanes)), func(l *lane) bool { return l.since != 0 && l.since <= now })
	})
}

// Sync returns once every revision acknowledged before the call is readable here.
func (d *Device) Sync(ctx context.Context) error {
	folders := slices.Collect(maps.Keys(d.members))
	heads, err := d.link.Heads(ctx, folders)
	for i, head := range heads {
		m := d.members[folders[i]]
		err = errors.Join(err, d.await(ctx, func() bool {
			pending := func(job *download) bool { return job.since <= head.GetSeq() }
			return m.cursor >= head.GetSeq() && !slices.ContainsFunc(slices.Collect(maps.Values(m.downloads)), pending)
		}))
	}
	return err
}

// Close returns once the device, whose context must have ended, has recorded its last saves.
func (d *Device) Close() { d.working.Wait() }

// Inspect does nothing, since there is no disk to look at.
func (*Device) Inspect(context.Context) error { return nil }
