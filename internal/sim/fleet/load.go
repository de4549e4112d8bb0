package fleet

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/sim/check"
	"vouch/internal/sim/fleet/distance"
	"vouch/internal/sim/fleet/full"
	"vouch/internal/sim/fleet/gauge"
	"vouch/internal/sim/fleet/light"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
	"vouch/internal/wire"
)

const (
	// setupTimeout bounds each step before and after the run.
	setupTimeout = 10 * time.Minute
	// drainTimeout is part of the default patience.
	drainTimeout = time.Minute

	changeBatch   = 2000
	readBackBytes = 64 << 20 // For each load process. fsck sees to the rest.
)

// simulated is a light or a full device.
type simulated interface {
	Start(context.Context) error
	Save(save workload.Save, due check.Time)
	Suffer(workload.EventKind)
	Recover(workload.EventKind)
	Leave(folder int)
	Flush(context.Context) error
	Sync(context.Context) error
	Inspect(context.Context) error
	Close()
}

// load is one process's share of the fleet: every nth device, and every nth folder to keep.
type load struct {
	part
	index   int
	dir     string
	folders []*light.Folder
	blocks  light.Blocks
	gauge   gauge.Gauge
	devices map[int]simulated
	keeper  light.Keeper
	traffic []distance.Counter // Between its devices and gateways, by site.
	offices []light.Office
	ports   map[int]int     // By device.
	demand  workload.Demand // Only if it has full devices.
}

// RunLoad is a load process. Its full devices live in dir.
func RunLoad(ctx context.Context, kit *Kit, index int, dir string) error {
	debug.SetGCPercent(loadGCPercent)
	debug.SetMaxThreads(10 * devicesPerProcess) // Each dial on a device's own network holds one.
	l := &load{part: part{Kit: kit, meter: newMeter()}, index: index, dir: dir, devices: map[int]simulated{}}
	l.traffic = make([]distance.Counter, kit.Plan.Sites.Count+1)
	l.offices = make([]light.Office, len(l.traffic))
	l.ports = kit.neighbourPorts(kit.Loads[index])
	l.meter.watch("light devices", loadName(index), os.Getpid())
	return l.takePart(ctx, l.loadParty(index), l.run)
}

func (l *load) owns(device int) bool { return l.loadOf(device) == l.index }

func (l *load) run(ctx context.Context) error {
	fleetCtx, stopFleet := context.WithCancel(ctx)
	closeFleet := func() {
		stopFleet()
		_ = l.everyDevice(context.WithoutCancel(ctx), len(l.devices), func(d simulated, _ context.Context) error { d.Close(); return nil })
	}
	defer closeFleet()
	if err := l.setUp(ctx, fleetCtx); err != nil {
		return err
	}
	l.sleepUntil(ctx, 0)
	l.takeTraffic(new(report.Record))
	stopObserving := meanwhile(ctx,
		func(ctx context.Context) { l.beat(ctx, l.nameOf(l.Loads[l.index]), l.gauge.Pulse) },
		func(ctx context.Context) { l.profile(ctx, filepath.Dir(l.dir), loadName(l.index), profileSelf) },
		l.watchStatus,
	)
	defer stopObserving()
	l.play(ctx)
	for _, step := range []struct {
		wait  func(simulated, context.Context) error
		phase string
	}{{simulated.Flush, phaseSaved}, {simulated.Sync, phaseDrained}} {
		patient, cancel := context.WithTimeout(ctx, l.patience())
		l.tryEveryDevice(patient, step.phase, step.wait)
		if step.phase == phaseDrained { // A bed stops counting once all have reached that.
			l.note(l.takeTraffic)
		}
		if cancel(); l.reach(ctx, step.phase) != nil {
			return context.Cause(ctx)
		}
	}
	stopObserving()
	reading, cancel := context.WithTimeout(ctx, cmp.Or(l.Patience.Duration, setupTimeout))
	defer cancel()
	l.tryEveryDevice(reading, "files-read", simulated.Inspect)
	closeFleet()
	patient, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	var budget atomic.Int64
	budget.Store(readBackBytes)
	err := l.everyFolder(patient, func(ctx context.Context, f *light.Folder) error { return l.keeper.Audit(ctx, f, &budget, deviceNumber) })
	if err != nil {
		l.crashed(fmt.Errorf("%s could not read the logs back, so its folders will seem to have lost saves: %w", l.loadParty(l.index), err))
	}
	return l.reach(ctx, phaseAudited)
}

// watchStatus is for light devices. Each full one watches its own.
func (l *load) watchStatus(ctx context.Context) {
	confesses := map[int]func() bool{}
	for number, d := range l.devices {
		if d, isLight := d.(*light.Device); isLight {
			confesses[number] = d.Confesses
		}
	}
	l.recorder.WatchStatus(ctx, confesses)
}

// takeTraffic records what its devices' sockets have carried since the last call. A bed counts for the sites itself.
func (l *load) takeTraffic(r *report.Record) {
	for site := range l.traffic {
		received, sent := l.traffic[site].Take()
		if r.Traffic.DevicesReceived += received; site != workload.Outside && !l.OnBed {
			r.Sites = append(r.Sites, report.Site{Name: workload.SiteName(site), BytesIn: received, BytesOut: sent})
		}
	}
}

func (l *load) setUp(run, fleetCtx context.Context) error {
	if err := l.weighDemand(); err != nil {
		return err
	}
	if err := l.reach(run, phaseServing); err != nil {
		return err
	}
	release, err := l.meet(run, phaseFounded, nil)
	if err != nil {
		return err
	}
	var ids []uint64
	if err := json.Unmarshal(release.Message, &ids); err != nil {
		return err
	}
	for number, id := range ids {
		l.folders = append(l.folders, &light.Folder{Number: number, ID: id})
	}
	ctx, cancel := context.WithTimeout(run, setupTimeout)
	defer cancel()
	if err := l.enrol(ctx, run, fleetCtx); err != nil {
		return fmt.Errorf("enrol devices: %w", err)
	}
	if err := l.everyFolder(ctx, l.fill); err != nil {
		return fmt.Errorf("fill folders: %w", err)
	}
	if err := inParallel(ctx, runtime.GOMAXPROCS(0), l.folders, l.holdPreload); err != nil {
		return err
	}
	if err := l.reach(run, phaseFilled); err != nil {
		return err
	}
	if err := l.everyDevice(ctx, 8*runtime.GOMAXPROCS(0), l.connect); err != nil {
		return fmt.Errorf("connect devices: %w", err)
	}
	if err := l.backUpIndexes(); err != nil {
		return err
	}
	warmHeap(l.heapSize())
	return l.awaitStart(run)
}

func (l *load) weighDemand() error {
	if *l.Plan.Full == 0 || l.FullLoads > 0 && l.index < l.lightLoads() {
		return nil
	}
	l.demand = l.Plan.Demand()
	left, err := roomIn(l.dir)
	return cmp.Or(err, l.needs(l.demand)[l.Loads[l.index]].fitIn(left))
}

// holdPreload gives light devices the files that their folder starts with.
func (l *load) holdPreload(f *light.Folder, _ context.Context) error {
	if slices.ContainsFunc(l.Plan.Shares[f.Number].Members, func(device int) bool { return l.owns(device) && !l.Plan.IsFull(device) }) {
		for _, save := range l.Plan.Preload(f.Number) {
			for i := range save.Content.Blocks() {
				l.blocks.Hold(save.Content.Block(i))
			}
		}
	}
	return nil
}

func (l *load) fill(ctx context.Context, f *light.Folder) error {
	l.recorder.Record(func(h *check.History) {
		for _, member := range l.Plan.Shares[f.Number].Members {
			h.Folder(f.Number).Members = append(h.Folder(f.Number).Members, int32(member))
		}
	})
	return l.keeper.Fill(ctx, f, l.Plan.Preload(f.Number))
}

func (*load) connect(d simulated, ctx context.Context) error {
	if err := d.Start(ctx); err != nil {
		return err
	}
	return d.Sync(ctx)
}

func (l *load) backUpIndexes() error {
	for _, hit := range l.Plan.Hits {
		for _, victim := range hit.Victims {
			if d, ok := l.devices[victim].(*full.Device); ok && hit.Kind == workload.StaleIndex {
				if err := d.BackUpIndex(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func deviceName(number int) string { return fmt.Sprint("dev", number) }

func deviceNumber(name string) int32 {
	number, err := strconv.Atoi(strings.TrimPrefix(name, "dev"))
	if err != nil {
		return check.Keeper
	}
	return int32(number)
}

// enrol registers this process's devices in bulk, with certificates signed on the spot.
func (l *load) enrol(ctx, keeperCtx, fleetCtx context.Context) error {
	admin, err := cluster.OpenAdmin(l.adminDir())
	if err != nil {
		return err
	}
	defer admin.Close()
	authority, err := identity.LoadAuthority(filepath.Join(l.Dir, "meta1"))
	if err != nil {
		return err
	}
	gateways, roundTrip := l.route(l.Loads[l.index])
	foldersOf := map[int][]*light.Folder{}
	for number, share := range l.Plan.Shares {
		for _, member := range share.Members {
			if l.owns(member) {
				foldersOf[member] = append(foldersOf[member], l.folders[number])
			}
		}
	}
	var devices []*wire.Device
	var memberships []*wire.Membership
	issue := func(name string, folders []*light.Folder) (light.Config, error) {
		credentials, err := authority.Issue(identity.Device, name, time.Now())
		if err != nil {
			return light.Config{}, err
		}
		devices = append(devices, &wire.Device{Name: name, PublicKey: credentials.Peer().Key})
		for _, f := range folders {
			memberships = append(memberships, &wire.Membership{Folder: workload.FolderName(f.Number), Device: name, Permission: wire.Permission_WRITE})
		}
		return light.Config{Dialer: rpc.Dialer{Credentials: credentials}, Gateways: gateways, Folders: folders, Blocks: &l.blocks, Gauge: &l.gauge, Recorder: &l.recorder}, nil
	}
	for number := range l.Plan.Devices {
		if !l.owns(number) {
			continue
		}
		cfg, err := issue(deviceName(number), foldersOf[number])
		if err != nil {
			return err
		}
		cfg.Number = number
		l.devices[number] = l.newDevice(fleetCtx, cfg, roundTrip)
	}
	keeper, err := issue(fmt.Sprint("keeper", l.index), l.keptFolders())
	if err != nil {
		return err
	}
	var changes []*wire.Change
	for batch := range slices.Chunk(devices, changeBatch) {
		changes = append(changes, &wire.Change{AddDevices: batch})
	}
	for batch := range slices.Chunk(memberships, changeBatch) {
		changes = append(changes, &wire.Change{Memberships: batch})
	}
	for _, change := range changes {
		if err := admin.Change(ctx, change); err != nil {
			return err
		}
	}
	l.keeper = light.NewKeeper(keeperCtx, keeper)
	return l.assignSites(ctx, admin)
}

func (l *load) newDevice(ctx context.Context, cfg light.Config, roundTrip time.Duration) simulated {
	site, _ := l.Plan.Sites.Seat(cfg.Number)
	traffic, entrance := &l.traffic[site], l.entrance(cfg.Number)
	if !l.Plan.IsFull(cfg.Number) {
		dial := distance.Network(roundTrip, traffic)
		cfg.Dialer.Network = func(ctx context.Context, address string) (conn net.Conn, _ error) {
			l.gauge.Add(gauge.Reading{Connects: 1})
			err := entrance.Within(func() (err error) { conn, err = dial(ctx, address); return err })
			return conn, err
		}
		cfg.Office, cfg.Within = &l.offices[site], entrance.Within
		return light.New(ctx, cfg)
	}
	name, numbers := deviceName(cfg.Number), map[uint64]int{}
	for _, f := range cfg.Folders {
		numbers[f.ID] = f.Number
	}
	return full.New(full.Config{
		Setup: full.Setup{
			Number: cfg.Number, Seed: uint64(l.Plan.Seed), Dir: filepath.Join(l.dir, name),
			Gateways: cfg.Gateways, Folders: numbers, Offset: l.recorder.Offset, RoundTrip: roundTrip, Port: l.ports[cfg.Number],
			Share: full.ShareFor(float64(l.demand.Changes[cfg.Number])/l.Plan.Duration.Seconds(), l.QuietCores),
		},
		Credentials: cfg.Dialer.Credentials, Recorder: &l.recorder, Traffic: traffic, Entrance: entrance, OnCrash: l.crashed,
		Gauge: &l.gauge, OnTally: func(t report.Tally) { l.note(func(r *report.Record) { r.Tally.Add(t) }) },
		OnStart: func(pid int) { l.meter.watch(fullRole, name, pid) },
	})
}

func (l *load) keptFolders() []*light.Folder {
	return slices.DeleteFunc(slices.Clone(l.folders), func(f *light.Folder) bool { return f.Number%len(l.Loads) != l.index })
}

func (l *load) everyFolder(ctx context.Context, do func(context.Context, *light.Folder) error) error {
	return inParallel(ctx, 32, l.keptFolders(), func(f *light.Folder, ctx context.Context) error { return do(ctx, f) })
}

func (l *load) everyDevice(ctx context.Context, limit int, do func(simulated, context.Context) error) error {
	return inParallel(ctx, limit, slices.Collect(maps.Values(l.devices)), do)
}

// tryEveryDevice carries on past a device that fails, which the checker will notice.
func (l *load) tryEveryDevice(ctx context.Context, phase string, do func(simulated, context.Context) error) {
	const mostNamed = 10
	var mu sync.Mutex
	var failed []string
	_ = inParallel(ctx, 512, slices.Sorted(maps.Keys(l.devices)), func(number int, ctx context.Context) error {
		if do(l.devices[number], ctx) != nil {
			mu.Lock()
			defer mu.Unlock()
			failed = append(failed, deviceName(number))
		}
		return nil
	})
	if len(failed) > 0 {
		l.warn(fmt.Sprintf("%d devices of %s did not reach %s: %s", len(failed), l.loadParty(l.index), phase, strings.Join(failed[:min(len(failed), mostNamed)], ", ")))
	}
}

func inParallel[T any](ctx context.Context, limit int, items []T, do func(T, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(limit, 1))
	for _, item := range items {
		group.Go(func() error { return do(item, ctx) })
	}
	return group.Wait()
}
