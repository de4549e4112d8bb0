// Command mountbench times everyday work in a Vouch mount, in a tuned go-fuse
// loopback and on the bare disk, taking turns, and checks what each one stored.
//
//	go run ./test/mountbench [-runs 3] [-only untar] [-dir DIR]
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
	only   = flag.String("only", "", "time only the work that matches this `pattern`")
	paused = flag.Bool("paused", false, "keep the device offline, so that no server shares the disk with the work")
)

// place is one of the file systems being compared.
type place struct {
	name    string
	dir     string
	backing string // Where its files lie on the disk.
	settle  func(context.Context) error
}

func main() { benchkit.Main("mountbench", compare) }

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
	vouch, cluster, err := startVouch(ctx, root)
	if err != nil {
		return err
	}
	defer cluster.Stop()

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "milliseconds: median (range)\tnative\tloopback\tvouch\tspeed against loopback\tagainst native")
	for _, w := range workloads {
		if !chosen.MatchString(w.name) {
			continue
		}
		times, err := w.measure(ctx, inputs, []place{native, loopback, vouch})
		if err != nil {
			return fmt.Errorf("%s: %w", w.name, err)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%.2f\t%.2f\n", w.name, times[0], times[1], times[2],
			times[1].median()/times[2].median(), times[0].median()/times[2].median())
	}
	return nil
}

// series is one piece of work's times in one place, in milliseconds.
type series []float64

func (s series) median() float64 { return slices.Sorted(slices.Values(s))[len(s)/2] }

func (s series) String() string {
	return fmt.Sprintf("%.0f (%.0f-%.0f)", s.median(), slices.Min(s), slices.Max(s))
}

func startVouch(ctx context.Context, root string) (place, *demo.Demo, error) {
	program := filepath.Join(root, "vouch")
	if err := demo.Build(program, false); err != nil {
		return place{}, nil, err
	}
	cluster, err := demo.Launch(ctx, demo.Config{Program: program, Dir: filepath.Join(root, "demo"), Devices: 1})
	if err != nil {
		return place{}, nil, err
	}
	device := cluster.Devices[0]
	vouch := func(ctx context.Context, args ...string) error {
		return exec.CommandContext(ctx, program, append(args, "--state", device.State)...).Run()
	}
	return place{
		name: "vouch", dir: filepath.Join(device.Mount, demo.Folder), backing: filepath.Join(device.State, "files", demo.Folder),
		settle: func(ctx context.Context) error {
			err := errors.Join(vouch(ctx, "resume"), vouch(ctx, "wait", "--timeout", "5m"))
			if *paused {
				err = errors.Join(err, vouch(ctx, "pause"))
			}
			return err
		},
	}, cluster, nil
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
