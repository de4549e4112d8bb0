package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/heap"
	"vouch/internal/sim/fleet"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
)

// fullPerCore bounds the full devices that a workload gets without asking.
const fullPerCore = 16

// workloadFlags adapt a workload file to the machines at hand.
type workloadFlags struct {
	scale      float64
	full       int
	fullYield  bool
	profile    bool
	quietCores uint8
	roundTrip  time.Duration
	patience   *time.Duration
}

func (f *workloadFlags) add(cmd *cobra.Command) {
	cmd.Flags().Float64Var(&f.scale, "scale", 1, "multiply devices, folders, save rate and device-event counts")
	cmd.Flags().IntVar(&f.full, "full", -1, "how many devices are full, whatever the workload says")
	cmd.Flags().Uint8Var(&f.quietCores, "quiet-cores", 0, "give quiet full devices this many cores, and have them wake less; it needs root")
	cmd.Flags().BoolVar(&f.profile, "profile", false, "keep processor and goroutine profiles of servers and load processes, every 15 s")
	cmd.Flags().BoolVar(&f.fullYield, "full-yield", false, "give full devices only idle processor time, so that restarting them slows no server")
	cmd.Flags().DurationVar(&f.roundTrip, "round-trip", 0, "delay to add in software between each device and its gateway; TCP does not see it")
	f.patience = cliutil.DurationFlag(cmd, "patience", 0, "how long devices have for each step after the run; by default its length and a minute")
}

func (f *workloadFlags) load(path string, machines int) (workload.Workload, error) {
	if !(f.scale > 0 && f.scale <= 1e6) {
		return workload.Workload{}, cliutil.Usagef("--scale must be above 0 and at most a million, not %g", f.scale)
	}
	if f.roundTrip < 0 || f.roundTrip > time.Second {
		return workload.Workload{}, cliutil.Usagef("--round-trip must be from 0 to 1s, not %v", f.roundTrip)
	}
	if *f.patience < 0 {
		return workload.Workload{}, cliutil.Usagef("--patience cannot be negative")
	}
	w, err := workload.Load(path)
	if err != nil {
		return w, err
	}
	if w = w.Scale(f.scale); f.full >= 0 {
		w.Full = &f.full
	}
	w = w.ChooseFull(machines * fullPerCore * max(runtime.NumCPU(), 4))
	if err := w.Check(); err != nil {
		return w, fmt.Errorf("%s, as scaled: %w", path, err)
	}
	return w, nil
}

func runCommand() *cobra.Command {
	var flags workloadFlags
	cmd := &cobra.Command{
		Use:   "run WORKLOAD.toml --dir DIR",
		Short: "Start a cluster and a fleet on this machine, play a workload and check every promise",
		Args:  cobra.ExactArgs(1),
	}
	flags.add(cmd)
	dir, asJSON, changeBed := dirFlag(cmd), cliutil.JSONFlag(cmd), bedFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		w, err := flags.load(args[0], 1)
		if err != nil {
			return err
		}
		changeBed(&w.Bed)
		layout, err := layOut(w, flags.roundTrip)
		if err != nil {
			return err
		}
		if err := layout.Check(); err != nil { // Before an earlier run is replaced.
			return err
		}
		layout.RoundTrip.Duration, layout.FullYield, layout.QuietCores = flags.roundTrip, flags.fullYield, int(flags.quietCores)
		layout.Patience.Duration, layout.Profile = *flags.patience, flags.profile
		kit := filepath.Join(*dir, "kit")
		if err := fleet.Claim(*dir); err != nil {
			return err
		}
		if err := layout.Prepare(kit); err != nil {
			return err
		}
		if layout.OnBed {
			return playBed(cmd, kit, *dir, *asJSON)
		}
		return playMachine(cmd, kit, fleet.Loopback, *dir, *dir, *asJSON)
	}
	return cmd
}

func dirFlag(cmd *cobra.Command) *string {
	dir := cmd.Flags().String("dir", "", "an empty directory for data, logs and the report")
	_ = cmd.MarkFlagRequired("dir") // It exists.
	return dir
}

func prepareCommand() *cobra.Command {
	var flags workloadFlags
	var hosts fleet.Hosts
	cmd := &cobra.Command{
		Use:   "prepare WORKLOAD.toml --dir KIT --meta HOSTS --block HOSTS --gateway HOSTS --load HOSTS",
		Short: "Write the kit that many machines need to play one workload",
		Long:  "Write the kit that many machines need to play one workload. Copy it to each, and run\n`vouch-sim machine` there. Name a host twice to give it two processes.",
		Args:  cobra.ExactArgs(1),
	}
	flags.add(cmd)
	dir := dirFlag(cmd)
	for name, list := range map[string]*[]string{"meta": &hosts.Meta, "block": &hosts.Block, "gateway": &hosts.Gateway, "load": &hosts.Load} {
		cmd.Flags().StringSliceVar(list, name, nil, "the host of each "+name+" process")
	}
	cmd.Flags().StringSliceVar(&hosts.FullLoad, "full-load", nil, "the host of each process for full devices, which then has no light ones")
	cmd.Flags().StringVar(&hosts.Lead, "lead", "", "the host that gathers and checks the history (default: the first load host)")
	near := cmd.Flags().Bool("near-gateways", false, "start devices on their own host's gateway if it has one, and add --round-trip only for those")
	port := cmd.Flags().Int("port", 7400, "the first port to use on each host")
	neighbourPort := cmd.Flags().Uint16("neighbour-port", 0, "the first of the ports at which a host's full devices listen (default: any)")
	skipRefill := cmd.Flags().Bool("skip-refill", false, "check the blocks without waiting for wiped servers to be whole again")
	shards := cmd.Flags().Int("shards", 0, "metadata shards (default 16)")
	own := cmd.Flags().Bool("own-servers", false, "start and harm the servers yourself, with vouch-sim server KIT/NAME/server.toml")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if min(len(hosts.Meta), len(hosts.Block), len(hosts.Gateway), len(hosts.Load)) == 0 {
			return cliutil.Usagef("--meta, --block, --gateway and --load each need a host")
		}
		if flags.fullYield && len(hosts.FullLoad) == 0 {
			return cliutil.Usagef("--full-yield needs --full-load")
		}
		w, err := flags.load(args[0], cmp.Or(len(hosts.FullLoad), len(hosts.Load)))
		if err != nil {
			return err
		}
		if w.NeedsHosts() {
			fmt.Fprintln(cmd.ErrOrStderr(), "The workload's [bed], and the rates in its [sites], are for a run on one machine. These hosts keep their own network and processors.")
		}
		layout := fleet.OnHosts(w, hosts, *port)
		layout.OwnServers, layout.Cluster.Shards, layout.RoundTrip.Duration = *own, *shards, flags.roundTrip
		layout.NearGateways, layout.FullYield, layout.QuietCores = *near, flags.fullYield, int(flags.quietCores)
		layout.NeighbourPort, layout.Patience.Duration, layout.Profile = int(*neighbourPort), *flags.patience, flags.profile
		layout.SkipRefill = *skipRefill
		if err := layout.Prepare(*dir); err != nil {
			return err
		}
		kit, err := fleet.OpenKit(*dir)
		if err == nil {
			fmt.Fprintln(cmd.ErrOrStderr(), kit.DescribeNeeds())
		}
		return err
	}
	return cmd
}

func machineCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "machine KIT HOST --dir DIR",
		Short: "Play one host's share of a prepared run; the leading host prints the report",
		Args:  cobra.ExactArgs(2),
	}
	dir, asJSON := dirFlag(cmd), cliutil.JSONFlag(cmd)
	apart := cmd.Flags().String("device-dir", "", "a directory for full devices' files, to keep them off the servers' disk")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		deviceDir := cmp.Or(*apart, *dir)
		for _, own := range []string{*dir, deviceDir} {
			if err := fleet.Claim(own); err != nil {
				return err
			}
		}
		return playMachine(cmd, args[0], args[1], *dir, deviceDir, *asJSON)
	}
	return cmd
}

func playMachine(cmd *cobra.Command, kitDir, host, dir, deviceDir string, asJSON bool) error {
	kit, err := fleet.OpenKit(kitDir)
	if err != nil {
		return err
	}
	if err := fleet.RunMachine(cmd.Context(), kit, host, dir, deviceDir, cmd.ErrOrStderr()); err != nil || !kit.Leads(host) {
		return err
	}
	return judge(cmd, kit, dir, asJSON)
}

func checkCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "check DIR", Short: "Check a finished run's history again, and print its report", Args: cobra.ExactArgs(1)}
	kitDir, asJSON := cmd.Flags().String("kit", "", "the run's kit (default DIR/kit)"), cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		kit, err := fleet.OpenKit(cmp.Or(*kitDir, filepath.Join(args[0], "kit")))
		if err != nil {
			return err
		}
		return judge(cmd, kit, args[0], *asJSON)
	}
	return cmd
}

// judge checks a run's records, and writes its report in every form.
func judge(cmd *cobra.Command, kit *fleet.Kit, dir string, asJSON bool) error {
	if memory := heap.Available(); memory > 0 { // The collector would otherwise let a large history take twice its size.
		debug.SetMemoryLimit(min(memory/4*3, debug.SetMemoryLimit(-1)))
	}
	records, err := report.ReadRecords(filepath.Join(dir, fleet.RecordsDir))
	if err != nil {
		return err
	}
	r := report.Build(kit.Plan, records, kit.OwnServers, kit)
	writeJSON, show := func(w io.Writer) error { return cliutil.PrintJSON(w, r) }, r.WriteText
	if asJSON {
		show = writeJSON
	}
	page := filepath.Join(dir, "report.html")
	err = errors.Join(show(cmd.OutOrStdout()), writeFile(filepath.Join(dir, "report.json"), writeJSON), writeFile(page, r.WriteHTML))
	fmt.Fprintln(cmd.ErrOrStderr(), "Latency over time:", page)
	if len(r.Evidence) > 0 {
		err = errors.Join(err, writeFile(filepath.Join(dir, "evidence.json.gz"), func(w io.Writer) error {
			packed := gzip.NewWriter(w)
			return errors.Join(json.NewEncoder(packed).Encode(r.Evidence), packed.Close())
		}))
	}
	if len(r.Violations) > 0 {
		err = errors.Join(err, errors.New(r.Violations[0]))
	}
	return err
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
