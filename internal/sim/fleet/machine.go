package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/cluster"
	"vouch/internal/node"
	"vouch/internal/sim/fleet/child"
	"vouch/internal/sim/fleet/rendezvous"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
)

const (
	// RecordsDir, in the leading machine's directory, gets every part's record.
	RecordsDir   = "records"
	readyTimeout = 3 * time.Minute
)

// machine is one machine's share of a run.
type machine struct {
	part
	host, dir, deviceDir string
	servers              []*server
	playing              chan struct{}  // Closed once the start is known.
	admin                *cluster.Admin // Only on the leading machine.
}

// RunMachine plays one machine's share of a run, keeping its data in dir and full devices'
// in deviceDir. When it returns on the leading machine, dir holds the records of them all.
func RunMachine(ctx context.Context, kit *Kit, host, dir, deviceDir string, progress io.Writer) error {
	if !slices.Contains(kit.Machines(), host) {
		return fmt.Errorf("the kit has nothing for %s: its machines are %s", host, strings.Join(kit.Machines(), ", "))
	}
	m := &machine{part: part{Kit: kit, meter: newMeter()}, host: host, dir: dir, deviceDir: deviceDir, playing: make(chan struct{})}
	began := time.Now()
	m.onPhase = func(phase string) {
		fmt.Fprintf(progress, "%6.1fs  %s\n", time.Since(began).Seconds(), inWords(phase))
	}
	if kit.Leads(host) {
		stop, err := m.hostRendezvous(&bulletin{out: progress, pulses: map[int][]report.Pulse{}})
		if err != nil {
			return err
		}
		defer stop()
	}
	loads, ctx := errgroup.WithContext(ctx)
	loads.Go(func() error { return m.takePart(ctx, machineParty(host), m.run) })
	for index, at := range kit.Loads {
		if at == host {
			loads.Go(func() error { return m.runLoad(ctx, index) })
		}
	}
	return loads.Wait()
}

// Leads reports whether a machine hosts the rendezvous and gathers the records.
func (l Layout) Leads(host string) bool { return host == hostOf(l.Rendezvous) }

func (m *machine) hostRendezvous(board *bulletin) (stop func(), err error) {
	records := filepath.Join(m.dir, RecordsDir)
	if err := os.MkdirAll(records, 0o700); err != nil {
		return nil, err
	}
	if m.admin, err = cluster.OpenAdmin(m.adminDir()); err != nil {
		return nil, err
	}
	address := m.Rendezvous
	if m.host != Loopback {
		address = address[strings.LastIndex(address, ":"):]
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan struct{})
	go func() {
		defer close(served)
		rendezvous.Serve(ctx, listener, m.admin.Dialer.Credentials, m.parties(), records, board.hear, board.say)
	}()
	return func() { cancel(); <-served; m.admin.Close() }, nil
}

func (m *machine) runLoad(ctx context.Context, index int) error {
	name := loadName(index)
	var launcher []string
	if m.FullYield && index >= m.lightLoads() {
		launcher = []string{"chrt", "--idle", "0"}
	}
	if len(m.slowings(index)) > 0 {
		launcher = append(launcher, "setsid")
	}
	process, err := child.StartThrough(launcher, filepath.Join(m.dir, name+".log"), nil, "load", m.Dir, strconv.Itoa(index), filepath.Join(m.deviceDir, "devices"))
	if err != nil {
		return err
	}
	defer meanwhile(ctx, func(ctx context.Context) { m.slowLoad(ctx, index, process) })()
	return await(ctx, name, process)
}

// await waits for a process to end, and stops it if ctx ends first.
func await(ctx context.Context, name string, process *child.Process) error {
	select {
	case <-ctx.Done():
		process.Stop()
		return nil
	case <-process.Exited:
	}
	if err := process.Failure(); err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}

func (m *machine) run(ctx context.Context) error {
	defer func() {
		for _, s := range m.servers {
			s.stop()
		}
	}()
	go m.watchRoom(ctx)
	if err := errors.Join(m.startServers(), m.awaitServers(ctx, readyTimeout)); err != nil {
		return err
	}
	if err := m.reach(ctx, phaseServing); err != nil {
		return err
	}
	folders, err := m.createFolders(ctx)
	if err != nil {
		return fmt.Errorf("create folders: %w", err)
	}
	if _, err := m.meet(ctx, phaseFounded, folders); err != nil {
		return err
	}
	if err := m.reach(ctx, phaseFilled); err != nil {
		return err
	}
	m.meter.beforeDevices()
	if err := m.awaitStart(ctx); err != nil {
		return err
	}
	close(m.playing)
	stopObserving := m.observe(ctx)
	defer stopObserving()
	if err := m.play(ctx); err != nil {
		return err
	}
	if err := m.reach(ctx, phaseSaved, phaseDrained); err != nil {
		return err
	}
	m.note(func(r *report.Record) { r.Traffic = m.meter.takeTraffic() })
	stopObserving()
	if err := m.reach(ctx, phaseAudited); err != nil || len(m.servers) == 0 && !m.Leads(m.host) {
		return err
	}
	return m.checkServers(ctx)
}

// checkServers holds no machine of devices, since a wiped server may take longer to refill than the run took to fill it.
func (m *machine) checkServers(ctx context.Context) error {
	if err := m.reach(ctx, phaseDismissed); err != nil {
		return err
	}
	if !m.SkipRefill {
		if err := m.awaitServers(ctx, readyTimeout+3*m.Plan.Duration.Duration); err != nil {
			m.crashed(err)
		}
	} else if m.Leads(m.host) {
		m.warn("the run did not wait for every server to be ready again, so one good copy of a block passed")
	}
	if err := m.reach(ctx, phaseRecovered); err != nil {
		return err
	}
	if err := m.checkBlocks(ctx); err != nil {
		m.crashed(fmt.Errorf("fsck: %w", err)) // The history is still worth judging.
	}
	return m.reach(ctx, phaseChecked)
}

func (m *machine) startServers() error {
	for _, role := range workload.Roles {
		for number, plan := range m.Layout.servers(role) {
			if m.OwnServers || hostOf(plan.Address) != m.host {
				continue
			}
			s := &server{ServerPlan: plan, machine: m, home: filepath.Join(m.dir, plan.Name), events: map[workload.EventKind]int{}}
			s.hits = slices.DeleteFunc(slices.Clone(m.Plan.Hits), func(h workload.Hit) bool { return !m.strikes(h, plan, number) })
			if err := os.CopyFS(s.home, os.DirFS(filepath.Join(m.Dir, plan.Name))); err != nil {
				return err
			}
			m.servers = append(m.servers, s)
			s.mu.Lock()
			err := s.start()
			if s.mu.Unlock(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *machine) awaitServers(ctx context.Context, patience time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return inParallel(ctx, len(m.servers), m.servers, func(s *server, ctx context.Context) error {
		if err := node.AwaitReady(ctx, "http://"+s.HTTP+"/ready"); err != nil {
			return fmt.Errorf("%s, whose log is in %s: %w", s.Name, s.home, err)
		}
		return nil
	})
}

// observe follows the machine and its servers through the drain, where an overload shows what it left behind.
func (m *machine) observe(ctx context.Context) (stop func()) {
	jobs := []func(context.Context){func(ctx context.Context) { m.beat(ctx, m.nameOf(m.host), m.pulse()) }}
	for _, s := range m.servers {
		jobs = append(jobs, s.count, func(ctx context.Context) { m.profile(ctx, m.dir, s.Name, s.profile) })
	}
	return meanwhile(ctx, jobs...)
}

func (m *machine) play(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { m.measure(ctx); return nil })
	group.Go(func() error { m.countWork(ctx); return nil })
	group.Go(func() error { m.collect(ctx); return nil })
	group.Go(func() error { return m.removeMembers(ctx) })
	for _, s := range m.servers {
		group.Go(func() error { return s.suffer(ctx) })
	}
	return group.Wait()
}

// countWork records how busy the machine was.
func (m *machine) countWork(ctx context.Context) {
	m.sleepUntil(ctx, 0)
	odometer := readOdometer()
	before := odometer
	m.sleepUntil(ctx, m.Plan.Duration.Duration)
	work := odometer.advance()
	roles := []string{}
	for _, s := range m.servers {
		roles = append(roles, string(s.Role))
	}
	if m.Leads(m.host) && !slices.Contains(m.Loads, m.host) {
		roles = append(roles, "lead")
	}
	if slices.Contains(m.Loads[:m.lightLoads()], m.host) {
		roles = append(roles, "load")
	}
	if slices.Contains(m.Loads[m.lightLoads():], m.host) {
		roles = append(roles, "full load")
	}
	m.note(func(r *report.Record) {
		r.Machine = &report.Machine{Host: m.nameOf(m.host), Roles: strings.Join(slices.Compact(roles), "+"), Cores: runtime.NumCPU(), Busy: work.Busy}
		r.Machine.Bytes, r.Machine.Packets, r.Machine.Time = work.BytesIn+work.BytesOut, work.Packets, odometer.since(before)
		if m.OnBed && m.Leads(m.host) {
			r.Machine.Roles = "the whole bed"
		} else if m.OnBed {
			r.Machine.Cores = 0
		}
	})
}
