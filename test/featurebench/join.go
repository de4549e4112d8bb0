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
	} else if err := fill(ctx, author.State, large, *files); err != nil {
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
		synced := time.Since(began)
		time.Sleep(3 * time.Second)
		if stop(); saves.Wait() != nil {
			return saves.Wait()
		}
		child := cluster.Children[slices.IndexFunc(cluster.Children, func(c *demo.Child) bool { return c.Name == device.Name })]
		fmt.Printf("first file %.2f s, one of the wide directory %.3f s, in sync %.1f s, longest save elsewhere %.0f ms, peak %d MiB\n",
			first.Seconds(), inWide.Seconds(), synced.Seconds(), longest.Seconds()*1000, peakMiB(child.PID))
	}
	return nil
}

func peakMiB(pid int) (kib int64) {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := strings.Cut(string(status), "VmHWM:")
	_, _ = fmt.Sscan(rest, &kib)
	return kib >> 10
}
