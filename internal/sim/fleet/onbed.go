package fleet

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/identity"
	"vouch/internal/sim/check"
	"vouch/internal/sim/fleet/bed"
	"vouch/internal/sim/fleet/child"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
)

const (
	// HostCommand is the subcommand that must call RunMachine, with its progress on standard output.
	HostCommand = "host"
	// bedPacketBytes is a bed's largest packet unless it is told otherwise.
	bedPacketBytes = 1500
	bedPort        = 7400
)

// hostKinds names the hosts of a bed. The third number of a host's address is its kind's place here, and the fourth is its own.
var hostKinds = []string{"meta", "block", "gateway", "light", "full", "lead", "cache"}

// OnBed lays a run out with a host of a bed for each server and each load process. The workload's Full must be settled.
func OnBed(w workload.Workload, metas, blocks, gateways int) (Layout, error) {
	const mostOfAKind = 250
	counts := []int{metas, blocks, gateways, ProcessesFor(w.Devices), ProcessesFor(*w.Full), 1}
	if w.Sites.CacheMbit > 0 {
		counts = append(counts, w.Sites.Count)
	}
	addresses := make([][]string, len(hostKinds))
	for kind, count := range counts {
		if count > mostOfAKind {
			return Layout{}, fmt.Errorf("a bed has at most %d %s hosts, not %d", mostOfAKind, hostKinds[kind], count)
		}
		for number := range count {
			addresses[kind] = append(addresses[kind], fmt.Sprintf("198.18.%d.%d", kind, number+1)) // The range is set aside for benchmarks.
		}
	}
	l := OnHosts(w, Hosts{Meta: addresses[0], Block: addresses[1], Gateway: addresses[2], Load: addresses[3], FullLoad: addresses[4], Lead: addresses[5][0], Cache: addresses[6]}, bedPort)
	l.OnBed = true
	var names []string
	for _, host := range l.Machines() {
		names = append(names, l.nameOf(host))
	}
	limited := slices.Clone(w.Bed.Distant)
	for _, limits := range []map[string]float64{w.Bed.MbitIn, w.Bed.MbitOut, w.Bed.Cores} {
		limited = append(limited, slices.Sorted(maps.Keys(limits))...)
	}
	for _, name := range limited {
		if !slices.Contains(names, name) {
			return Layout{}, fmt.Errorf("the bed has no host %q to limit: its hosts are %s", name, strings.Join(names, ", "))
		}
	}
	return l, nil
}

// nameOf is what a report calls a machine.
func (l Layout) nameOf(host string) string {
	if !l.OnBed {
		return host
	}
	octets := netip.MustParseAddr(host).As4()
	return fmt.Sprint(hostKinds[octets[2]], octets[3])
}

func (l Layout) bedMachines(sites []*bed.Site) (machines []bed.Machine) {
	zones := map[string]string{}
	for _, server := range l.Cluster.Servers {
		zones[hostOf(server.Address)] = server.Zone
	}
	for _, host := range l.Machines() {
		name, limits := l.nameOf(host), l.Workload.Bed
		machines = append(machines, bed.Machine{
			Name: name, Address: netip.MustParseAddr(host), Far: slices.Contains(l.Loads, host), Zone: zones[host], Distant: slices.Contains(limits.Distant, name),
			MbitIn: limits.MbitIn[name], MbitOut: limits.MbitOut[name], Cores: limits.Cores[name],
		})
	}
	for i, cache := range l.servers(identity.Cache) {
		m := &machines[slices.Index(l.Machines(), hostOf(cache.Address))]
		m.Far, m.Site, m.MbitIn, m.MbitOut = true, sites[i], l.Workload.Sites.CacheMbit, l.Workload.Sites.CacheMbit
	}
	return machines
}

// RunBed plays a whole run that OnBed laid out. When it returns, dir holds the records.
func RunBed(ctx context.Context, kit *Kit, dir string, progress io.Writer) (err error) {
	// The heap is otherwise so small that every few megabytes of packets start a collection, which holds them all up.
	defer runtime.KeepAlive(make([]byte, 256<<20))
	sites, devices := kit.bedSites()
	plan := kit.Workload.Bed
	b, err := bed.New(append(kit.bedMachines(sites), devices...), bed.Network{
		RoundTrip: plan.RoundTrip.Duration, ZoneRoundTrip: plan.ZoneRoundTrip.Duration, DistantRoundTrip: plan.DistantRoundTrip.Duration,
		PacketBytes: cmp.Or(plan.PacketBytes, bedPacketBytes), Sites: sites,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.Close(), os.RemoveAll(filepath.Join(kit.Dir, entrancesDir))) }()
	if err := kit.offerEntrances(b); err != nil {
		return err
	}
	record := &report.Record{History: &check.History{}}
	var limitErr error
	hosts, running := errgroup.WithContext(ctx)
	for _, host := range b.Hosts[:len(b.Hosts)-len(devices)] {
		var read func(io.Reader)
		if kit.Leads(host.Address.String()) {
			read = func(lead io.Reader) { limitErr = kit.limitDuringRun(running, b, io.TeeReader(lead, progress), record) }
		}
		hosts.Go(func() error { return runHost(running, host, kit, dir, read) })
	}
	if err := cmp.Or(hosts.Wait(), ctx.Err(), limitErr); err != nil {
		return err
	}
	return record.Write(filepath.Join(dir, RecordsDir, "bed"))
}

// limitDuringRun follows the lead's progress. Limits hold from before the first save until
// the last is delivered, so that they slow neither the setting up nor the checks.
func (k *Kit) limitDuringRun(ctx context.Context, b *bed.Bed, progress io.Reader, record *report.Record) (err error) {
	ctx, stop := context.WithCancel(ctx)
	var harming errgroup.Group
	for lines := bufio.NewScanner(progress); lines.Scan() && err == nil; {
		if strings.HasSuffix(lines.Text(), inWords(phaseConnected)) {
			start := time.Now().Add(headStart)
			err = b.Begin()
			harming.Go(func() error { return k.harmBed(ctx, b, start) })
		} else if strings.HasSuffix(lines.Text(), inWords(phaseDrained)) {
			_ = harming.Wait() // No late event may set a limit again. Its error is returned below.
			record.Hosts, record.Sites, err = b.End()
		}
	}
	stop()
	return errors.Join(err, harming.Wait())
}

func runHost(ctx context.Context, host *bed.Host, kit *Kit, dir string, read func(io.Reader)) error {
	var process *child.Process
	err := host.Within(func() (err error) {
		process, err = child.StartThrough(host.Launcher(), filepath.Join(dir, "host-"+host.Name+".log"), read, HostCommand, kit.Dir, host.Address.String(), dir)
		return err
	})
	if err != nil {
		return err
	}
	return await(ctx, host.Name, process)
}
