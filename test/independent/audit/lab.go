package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/moby/sys/mountinfo"

	"vouch/test/independent/agent"
)

// lab plays a run on machines that are namespaces, joined by a bridge, and
// checks the records that they leave in dir/records. It is itself isolated, so
// no address, route or mount outlives it or touches the real machine.
func lab(ctx context.Context, program, dir string, zones, flags []string) error {
	if err := shedMounts(program, dir); err != nil {
		return err
	}
	var run agent.Run
	run.Layout, run.Records = filepath.Join(dir, "layout.json"), filepath.Join(dir, "records")
	hosts := make([]string, 16)
	for i := range hosts {
		hosts[i] = fmt.Sprint("192.0.2.", i+1)
	}
	if err := errors.Join(plan(program, dir, agent.Layout{Data: filepath.Join(dir, "data"), Zones: zones, Lab: true}, hosts),
		os.Mkdir(run.Records, 0o755), ip(os.Getpid(), "link add name switch up type bridge")); err != nil {
		return err
	}
	layout, err := agent.ReadLayout(run.Layout)
	if err != nil {
		return err
	}
	start := time.Now().Add(6 * time.Second).Unix()
	play := func(ctx context.Context, nodes []agent.Node) (wait func() error) {
		results := make(chan error)
		for _, node := range nodes {
			cmd := isolated(ctx, slices.Concat([]string{"node"}, flags,
				[]string{"-layout", run.Layout, "-records", run.Records, "-start", fmt.Sprint(start), node.Name})...)
			go func() {
				err := cmd.Start()
				if err == nil {
					err = errors.Join(plugIn(cmd.Process.Pid, node), cmd.Wait())
				}
				results <- err
			}()
		}
		return func() (err error) {
			for range nodes {
				if result := <-results; !errors.Is(result, context.Canceled) {
					err = errors.Join(err, result)
				}
			}
			return err
		}
	}
	serving, stopServers := context.WithCancel(ctx)
	waitForServers := play(serving, layout.Servers)
	err = play(ctx, layout.Nodes()[len(layout.Servers):])()
	stopServers()
	err = errors.Join(err, waitForServers())
	records, globErr := filepath.Glob(filepath.Join(run.Records, "*.jsonl"))
	return errors.Join(err, globErr, judge(records, 0))
}

// shedMounts lets go of the images and mounts of other tests, which this namespace's copy
// would keep alive after those tests have unmounted them. It keeps any that holds a needed path.
func shedMounts(needed ...string) error {
	own, ownErr := os.Readlink("/proc/self/ns/mnt")
	parent, parentErr := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", os.Getppid()))
	mounts, err := mountinfo.GetMounts(nil)
	if err := errors.Join(ownErr, parentErr, err); err != nil {
		return err
	}
	if own == parent {
		return errors.New("a lab needs mounts of its own: use audit local")
	}
	for _, mount := range mounts {
		point := mount.Mountpoint
		holds := slices.ContainsFunc(needed, func(name string) bool { return strings.HasPrefix(name, point+"/") })
		if mount.FSType == "fuse.vouch" || strings.HasPrefix(mount.Source, "/dev/loop") && !holds && strings.HasPrefix(point, os.TempDir()+"/") {
			// Its owner may have removed it meanwhile.
			_ = syscall.Unmount(point, syscall.MNT_DETACH)
		}
	}
	return nil
}

// plugIn gives a node's namespace its address. Incoming packets meet the
// agent's rules before the one that delivers them.
func plugIn(pid int, node agent.Node) error {
	return errors.Join(
		ip(os.Getpid(), fmt.Sprintf("link add name %s master switch up type veth peer name %s netns %d", node.Name, agent.Interface, pid)),
		ip(pid, "rule add pref 100 lookup local", "rule del pref 0", "link set lo up",
			"address add "+node.Host+"/24 dev "+agent.Interface, "link set "+agent.Interface+" up"))
}

// ip changes the network of a process.
func ip(pid int, commands ...string) error {
	cmd := exec.Command("nsenter", "--net", "--target", fmt.Sprint(pid), "ip", "-batch", "-")
	cmd.Stdin, cmd.Stderr = strings.NewReader(strings.Join(commands, "\n")+"\n"), os.Stderr
	return cmd.Run()
}

// isolated is this program with a network and mounts of its own. It may clean up when ctx ends.
func isolated(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "/proc/self/exe", args...)
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}
