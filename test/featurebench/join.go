package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"vouch/internal/clock"
	"vouch/internal/demo"
)

const large = "large"

// timeJoins has each device but the first join a folder, while it saves in another.
func timeJoins(ctx context.Context, program string, cluster *demo.Demo) error {
	vouch := func(args ...string) error {
		if output, err := exec.CommandContext(ctx, program, args...).CombinedOutput(); err != nil {
			return fmt.Errorf("vouch %q: %w\n%s", args, err, output)
		}
		return nil
	}
	admin := func(args ...string) error {
		return vouch(append([]string{"admin", "--admin", cluster.Admin}, args...)...)
	}
	author, began := cluster.Devices[0], time.Now()
	if err := cmp.Or(vouch("pause", "--state", author.State), admin("folder", "create", large), admin("member", "add", large, author.Name)); err != nil {
		return err
	} else if err := fill(ctx, author.State, large, "", *files); err != nil {
		return err
	}
	fmt.Printf("%d files were made in %.0f s\n", *files, time.Since(began).Seconds())
	for n, device := range cluster.Devices[1:] {
		var longest time.Duration
		var saves errgroup.Group
		saving, stop := context.WithCancel(ctx)
		defer stop()
		saves.Go(func() (err error) {
			for i := 0; err == nil && clock.Sleep(saving, 20*time.Millisecond); i++ {
				began := time.Now()
				err = os.WriteFile(filepath.Join(device.Mount, demo.Folder, fmt.Sprint(device.Name, "-", i)), []byte("a save"), 0o644)
				longest = max(longest, time.Since(began))
			}
			return err
		})
		read := func(path string, number int) (time.Duration, error) {
			for began := time.Now(); ; time.Sleep(5 * time.Millisecond) {
				if text, err := os.ReadFile(filepath.Join(device.Mount, large, path)); err == nil && string(text) == fmt.Sprintln("file", number) {
					return time.Since(began), nil
				} else if _, unknown := os.Stat(filepath.Join(device.Mount, large)); err == nil || unknown == nil && os.IsNotExist(err) && time.Since(began) > time.Second || ctx.Err() != nil {
					return 0, fmt.Errorf("%s has %q: %w", path, text, cmp.Or(err, os.ErrInvalid))
				}
			}
		}
		child := cluster.Children[slices.IndexFunc(cluster.Children, func(c *demo.Child) bool { return c.Name == device.Name })]
		idle := usageOf(child.PID)
		began, wide, last := time.Now(), *files/10, (*files-*files/10)/filesPerDirectory-1-n
		if err := admin("member", "add", large, device.Name); err != nil {
			return err
		} else if _, err := read(fmt.Sprint("d", last, "/999"), wide+last*filesPerDirectory+999); err != nil {
			return err
		}
		first := time.Since(began)
		inWide, err := read(fmt.Sprint("wide/", wide-1), wide-1)
		if err = cmp.Or(err, vouch("wait", "--state", device.State, "--timeout", "30m")); err != nil {
			return err
		}
		synced, used := time.Since(began), usageOf(child.PID).since(idle)
		time.Sleep(3 * time.Second)
		if stop(); saves.Wait() != nil {
			return saves.Wait()
		}
		fmt.Printf("first file %.2f s, one of the wide directory %.3f s, in sync %.2f s, longest save elsewhere %.0f ms, %s\n",
			first.Seconds(), inWide.Seconds(), synced.Seconds(), longest.Seconds()*1000, used)
		if err := vouch("pause", "--state", device.State); err != nil {
			return err
		}
	}
	if err := fill(ctx, author.State, large, "later-", *files/5); err != nil {
		return err
	}
	for _, device := range cluster.Devices[1:] {
		if err := timeReturns(vouch, cluster, device); err != nil {
			return err
		}
	}
	return nil
}

// timeReturns resumes a device that has missed many revisions, and then starts it without its index.
func timeReturns(vouch func(...string) error, cluster *demo.Demo, device demo.Device) error {
	child := cluster.Children[slices.IndexFunc(cluster.Children, func(c *demo.Child) bool { return c.Name == device.Name })]
	awaitSync := func(what string, began time.Time, before usage) error {
		err := vouch("wait", "--state", device.State, "--timeout", "30m")
		fmt.Printf("%s: in sync %.2f s, %s\n", what, time.Since(began).Seconds(), usageOf(child.PID).since(before))
		if text, _ := os.ReadFile(filepath.Join(device.Mount, large, "later-wide/7")); err == nil && string(text) != "file 7\n" {
			err = fmt.Errorf("a later file has %q", text)
		}
		return err
	}
	began, before := time.Now(), usageOf(child.PID)
	if err := cmp.Or(vouch("resume", "--state", device.State), awaitSync("returning", began, before)); err != nil {
		return err
	}
	child.Stop()
	err := os.RemoveAll(filepath.Join(device.State, "index"))
	if began = time.Now(); err == nil {
		child, err = demo.Start(child.Process)
	}
	if err != nil {
		return err
	}
	defer child.Stop()
	for vouch("status", "--state", device.State) != nil && time.Since(began) < time.Minute {
		time.Sleep(10 * time.Millisecond)
	}
	return awaitSync("a lost index", began, usage{})
}

// usage is a process's so far. What it has read includes the network.
type usage struct {
	processor        time.Duration
	readKiB, peakMiB int64
}

func usageOf(pid int) (u usage) {
	field := func(file, name string) (n int64) {
		text, _ := os.ReadFile(file)
		_, rest, _ := strings.Cut(string(text), name)
		_, _ = fmt.Sscan(rest, &n)
		return n
	}
	var at unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &at) // That process's own clock.
	return usage{time.Duration(at.Nano()), field(fmt.Sprintf("/proc/%d/io", pid), "rchar:") >> 10, field(fmt.Sprintf("/proc/%d/status", pid), "VmHWM:") >> 10}
}

func (u usage) since(before usage) string {
	return fmt.Sprintf("%d ms of processor, %d KiB read, peak %d MiB", (u.processor - before.processor).Milliseconds(), u.readKiB-before.readKiB, u.peakMiB)
}
