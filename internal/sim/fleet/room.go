package fleet

import (
	"context"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/procfs"

	"vouch/internal/clock"
	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
)

const (
	// A machine with less than this left is nearly full. Servers and devices keep a reserve on a disk, and stop short of its end.
	lowMemory = 1 << 30
	lowDisk   = 3 << 30
	lowInodes = 50_000
	// leastPerDevice is less memory than any full device takes.
	leastPerDevice = 6 << 20
	blockCopies    = 3
)

// room is what a machine has left. Memory is zero if unknown.
type room struct {
	disk.Space
	memory uint64
}

func roomIn(path string) (r room, _ error) {
	if proc, err := procfs.NewDefaultFS(); err == nil {
		if memory, err := proc.Meminfo(); err == nil && memory.MemAvailableBytes != nil {
			r.memory = *memory.MemAvailableBytes
		}
	}
	dir, err := disk.Open(path)
	if err != nil {
		return r, err
	}
	defer dir.Close()
	r.Space, err = dir.Space()
	return r, err
}

// shortages says what is left of each thing that is nearly used up.
func (r room) shortages() map[string]string {
	left := map[string]string{}
	if r.memory > 0 && r.memory < lowMemory {
		left["memory"] = humanize.IBytes(r.memory)
	}
	if r.Free < min(lowDisk, r.Total/4) {
		left["disk space"] = humanize.IBytes(r.Free)
	}
	if r.FreeFiles < min(lowInodes, r.Files/4) {
		left["inodes"] = fmt.Sprint(r.FreeFiles)
	}
	return left
}

// watchRoom warns once of each shortage, until ctx ends.
func (m *machine) watchRoom(ctx context.Context) {
	for warned := map[string]bool{}; ctx.Err() == nil; clock.Sleep(ctx, report.PulseInterval) {
		for _, dir := range []string{m.dir, m.deviceDir} {
			left, _ := roomIn(dir) // What is unknown is no shortage.
			for what, amount := range left.shortages() {
				if !warned[what] {
					warned[what] = true
					m.warn(fmt.Sprintf("%s is running out of %s: %s left", m.nameOf(m.host), what, amount))
				}
			}
		}
	}
}

// pulse returns a function for beat.
func (m *machine) pulse() func() report.Pulse {
	var work odometer
	return func() report.Pulse {
		pulse := work.advance()
		own, _ := roomIn(m.dir) // Zeros read as "unknown".
		devices, _ := roomIn(m.deviceDir)
		pulse.FreeMemory, pulse.FreeDisk = own.memory, min(own.Free, devices.Free)
		return pulse
	}
}

// need is what one machine's full devices ask of it.
type need struct{ devices, bytes uint64 }

func (k *Kit) needs(demand workload.Demand) map[string]need {
	needs := map[string]need{}
	for device, bytes := range demand.Stored[:*k.Plan.Full] {
		host := k.Loads[k.loadOf(device)]
		needs[host] = need{needs[host].devices + 1, needs[host].bytes + uint64(bytes)}
	}
	return needs
}

// fitIn refuses a run that could not end.
func (n need) fitIn(r room) error {
	switch {
	case n.bytes > r.Free:
		return fmt.Errorf("its %d full devices will store %s, but their disk has %s free", n.devices, humanize.IBytes(n.bytes), humanize.IBytes(r.Free))
	case r.memory > 0 && n.devices*leastPerDevice > r.memory:
		return fmt.Errorf("its %d full devices need over %s of memory, but it has %s free", n.devices, humanize.IBytes(n.devices*leastPerDevice), humanize.IBytes(r.memory))
	}
	return nil
}

// DescribeNeeds says how large the machines' disks must be.
func (k *Kit) DescribeNeeds() string {
	demand := k.Plan.Demand()
	var most need
	for _, n := range k.needs(demand) {
		most = need{max(most.devices, n.devices), max(most.bytes, n.bytes)}
	}
	return fmt.Sprintf("A host has up to %d full devices, and up to %s of their files. A block server takes in about %s, before compression.",
		most.devices, humanize.IBytes(most.bytes), humanize.IBytes(uint64(demand.Written)*blockCopies/uint64(max(len(k.servers(identity.Block)), blockCopies))))
}
