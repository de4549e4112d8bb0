package main

import (
	"cmp"
	"errors"
	"maps"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/sim/fleet"
	"vouch/internal/sim/workload"
)

// bedFlags adds a flag for each key of a workload's bed. change applies those that were given.
func bedFlags(cmd *cobra.Command) (change func(*workload.Bed)) {
	flags, mbitIn, mbitOut, cores := cmd.Flags(), limits{}, limits{}, limits{}
	var given workload.Bed
	flags.IntVar(&given.Meta, "meta", 0, "metadata servers (default 3)")
	flags.IntVar(&given.Block, "block", 0, "block servers (default 4)")
	flags.IntVar(&given.Gateway, "gateway", 0, "gateways (default: one for every 5,000 devices, and at least two)")
	flags.DurationVar(&given.RoundTrip.Duration, "bed-round-trip", 0, "a round trip between devices and servers that TCP sees (needs root)")
	flags.DurationVar(&given.ZoneRoundTrip.Duration, "zone-round-trip", 0, "the same between servers in different zones")
	flags.IntVar(&given.PacketBytes, "packet-bytes", 0, "the largest packet; 1500 on a bed unless given (needs root)")
	flags.Var(mbitIn, "mbit-in", "cap what a host receives, as in gateway1=60; 0 lifts the workload's cap (needs root)")
	flags.Var(mbitOut, "mbit-out", "the same for what it sends")
	flags.Var(cores, "cores", "the same for its processor, as in block1=0.1")
	return func(bed *workload.Bed) {
		bed.Meta, bed.Block, bed.Gateway = cmp.Or(given.Meta, bed.Meta), cmp.Or(given.Block, bed.Block), cmp.Or(given.Gateway, bed.Gateway)
		bed.PacketBytes = cmp.Or(given.PacketBytes, bed.PacketBytes)
		if flags.Changed("bed-round-trip") {
			bed.RoundTrip = given.RoundTrip
		}
		if flags.Changed("zone-round-trip") {
			bed.ZoneRoundTrip = given.ZoneRoundTrip
		}
		bed.MbitIn, bed.MbitOut, bed.Cores = mbitIn.over(bed.MbitIn), mbitOut.over(bed.MbitOut), cores.over(bed.Cores)
	}
}

// limits is a flag that gives hosts a number each.
type limits map[string]float64

func (limits) String() string { return "" }
func (limits) Type() string   { return "HOST=N" }

func (l limits) Set(text string) (err error) {
	host, number, _ := strings.Cut(text, "=")
	if l[host], err = strconv.ParseFloat(number, 64); err != nil {
		return errors.New("give a host and a number, as in gateway1=60")
	}
	return nil
}

// over returns a workload's limits with these in their place.
func (l limits) over(others map[string]float64) map[string]float64 {
	all := map[string]float64{}
	maps.Copy(all, others)
	for host, limit := range l {
		if _, had := all[host]; had && limit == 0 {
			delete(all, host)
		} else {
			all[host] = limit
		}
	}
	return all
}

// layOut lays a run out on this machine: on a bed if it needs one, and otherwise on loopback.
func layOut(w workload.Workload, softwareDelay time.Duration) (fleet.Layout, error) {
	if err := w.Check(); err != nil {
		return fleet.Layout{}, cliutil.Usagef("%v", err)
	}
	metas, blocks, gateways := cmp.Or(w.Bed.Meta, max(3, w.Zones)), cmp.Or(w.Bed.Block, max(4, w.Zones)), cmp.Or(w.Bed.Gateway, max(fleet.ProcessesFor(w.Devices), 2, w.Zones))
	switch {
	case blocks < 2:
		return fleet.Layout{}, cliutil.Usagef("a cluster needs at least two block servers")
	case !w.NeedsHosts():
		return fleet.OnOneMachine(w, metas, blocks, gateways)
	case softwareDelay > 0:
		return fleet.Layout{}, cliutil.Usagef("--round-trip would hide the bed's network from devices: use --bed-round-trip")
	}
	return fleet.OnBed(w, metas, blocks, gateways)
}

func playBed(cmd *cobra.Command, kitDir, dir string, asJSON bool) error {
	kit, err := fleet.OpenKit(kitDir)
	if err != nil {
		return err
	}
	if err := fleet.RunBed(cmd.Context(), kit, dir, cmd.ErrOrStderr()); err != nil {
		return err
	}
	return judge(cmd, kit, dir, asJSON)
}
