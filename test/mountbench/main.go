// Command mountbench times everyday work in a Vouch mount, in a tuned go-fuse
// loopback and on the bare disk, taking turns, and checks what each one stored.
//
//	go run ./test/mountbench [-runs 3] [-only untar] [-paused] [-vouch PROGRAM]... [-dir DIR]
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"vouch/internal/demo"
	"vouch/test/benchkit"
)

var (
	runs   = flag.Int("runs", 3, "how many times to time each piece of work")
	only   = flag.String("only", "", "time only the work that matches this `pattern`, and what shares its files")
	paused = flag.Bool("paused", false, "also time each build offline, when no server shares the machine with the work")
	// programs are the builds to time.
	programs []string
)

// place is one of the file systems being compared.
type place struct {
	name    string
	dir     string
	backing string // Where its files lie on the disk.
	// These are set for a Vouch mount.
	program, state string
	paused         bool
}

func (p place) vouch(ctx context.Context, args ...string) error {
	return exec.CommandContext(ctx, p.program, append(args, "--state", p.state)...).Run()
}

func (p place) settle(ctx context.Context) error {
	if p.program == "" {
		return nil
	}
	return errors.Join(p.vouch(ctx, "resume"), p.vouch(ctx, "wait", "--timeout", "5m"))
}

func main() {
	flag.Func("vouch", "a vouch `program` of any version to time (repeatable; default: this version)", func(path string) error {
		path, err := filepath.Abs(path)
		programs = append(programs, path)
		return err
	})
	benchkit.Main("mountbench", compare)
}

func compare(ctx context.Context, root string) error {
	chosen, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	native := place{name: "native", dir: root + "/native", backing: root + "/native"}
	loopback := place{name: "loopback", dir: root + "/loopback", backing: root + "/backing"}
	inputs := root + "/inputs"
	for _, dir := range []string{native.dir, loopback.dir, loopback.backing, inputs} {
		if err := os.Mkdir(dir, 0o700); err != nil {
			return err
		}
	}
	server, err := mountLoopback(loopback)
	if err != nil {
		return err
	}
	defer server.Unmount() //nolint:errcheck // Nothing more can be done.
	if len(programs) == 0 {
		programs = []string{root + "/vouch"}
		if err := demo.Build(programs[0], false); err != nil {
			return err
		}
	}
	places := []place{native, loopback}
	for i, program := range programs {
		layout, stop, err := demo.LaunchOutside(ctx, demo.Config{Program: program, Dir: fmt.Sprint(root, "/demo", i), Devices: 1})
		if err != nil {
			return err
		}
		defer stop()
		if places = append(places, mounted(program, layout.Devices[0], false)); *paused {
			places = append(places, mounted(program, layout.Devices[0], true))
		}
	}
	return report(ctx, chosen, inputs, places)
}

func report(ctx context.Context, chosen *regexp.Regexp, inputs string, places []place) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\tms in each run\tspeed against native\tagainst loopback")
	for _, w := range workloads {
		if !slices.ContainsFunc(w.steps, func(s step) bool { return chosen.MatchString(s.name) }) {
			continue
		}
		all, err := w.measure(ctx, inputs, places)
		if err != nil {
			return err
		}
		for i, times := range all {
			fmt.Fprintln(table, w.steps[i].name)
			for j, p := range places {
				fmt.Fprintf(table, "  %s\t%.0f\t%.2f\t%.2f\n", p.name, times[j], times[j].speedAgainst(times[0]), times[j].speedAgainst(times[1]))
			}
		}
	}
	return nil
}

// series is one piece of work's times in one place, in milliseconds.
type series []float64

// speedAgainst is the median of the runs' ratios.
func (s series) speedAgainst(other series) float64 {
	ratios := make([]float64, len(s))
	for i := range s {
		ratios[i] = other[i] / s[i]
	}
	slices.Sort(ratios)
	return ratios[len(ratios)/2]
}

func mounted(program string, device demo.Device, paused bool) place {
	p := place{
		name: filepath.Base(program), dir: filepath.Join(device.Mount, demo.Folder), backing: filepath.Join(device.State, "files", demo.Folder),
		program: program, state: device.State, paused: paused,
	}
	if paused {
		p.name += ", paused"
	}
	return p
}

// mountLoopback serves go-fuse's own loopback with every cache on, and with
// reads and writes passing through it, as they must for a recorder.
func mountLoopback(p place) (*fuse.Server, error) {
	root, err := fs.NewLoopbackRoot(p.backing)
	if err != nil {
		return nil, err
	}
	hour := time.Hour
	options := &fs.Options{EntryTimeout: &hour, AttrTimeout: &hour, NegativeTimeout: &hour, MountOptions: fuse.MountOptions{
		DirectMount: true, MaxWrite: 1 << 20, DisableXAttrs: true, DisableSplice: true,
		ExplicitDataCacheControl: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	}}
	server, err := fuse.NewServer(caching{fs.NewNodeFS(root, options)}, p.dir, &options.MountOptions)
	if err != nil {
		return nil, err
	}
	go server.Serve()
	return server, server.WaitMount()
}

// caching lets the kernel keep pages and listings between opens.
type caching struct{ fuse.RawFileSystem }

func (c caching) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	status := c.RawFileSystem.Open(cancel, in, out)
	out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	return status
}

func (c caching) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	status := c.RawFileSystem.OpenDir(cancel, in, out)
	out.OpenFlags |= fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_CACHE_DIR
	return status
}
