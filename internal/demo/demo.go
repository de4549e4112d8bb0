// Package demo runs a whole cluster and its devices on one machine, each node
// as a process of its own.
package demo

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
	"vouch/internal/cluster"
	"vouch/internal/console"
	"vouch/internal/device"
	"vouch/internal/device/front/mount"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/identity"
	"vouch/internal/node"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Folder is the folder that every demo device writes to.
const Folder = "shared"

const startTimeout = 2 * time.Minute

var serverNames = []string{"meta1", "meta2", "meta3", "block1", "block2", "block3", "block4", "gateway1", "gateway2"}

// Config describes a demo. A Dir that held one before is resumed.
type Config struct {
	Program string // The vouch executable.
	Dir     string
	Devices int
	Sites   int
	Console bool
	Web     bool
}

// Demo is a running demo.
type Demo struct {
	Layout
	Children []*Child
	// Notes say which devices are not syncing, and why.
	Notes []string
	// Died reports each child that ends before Stop.
	Died <-chan error

	config       Config
	admin        *cluster.Admin
	stopConsole  func()
	stopWeb      func()
	stopRenewing func()
	lock         *flock.Flock
	died         chan error
}

// Launch returns once every server is ready and every device is in sync, paused or refused.
func Launch(ctx context.Context, config Config) (*Demo, error) {
	var err error
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	lock, err := lockDir(config.Dir)
	if err != nil {
		return nil, err
	}
	for isEnrolled(filepath.Join(config.Dir, deviceName(config.Devices), "state")) {
		config.Devices++
	}
	d := &Demo{config: config, lock: lock, stopConsole: func() {}, stopWeb: func() {}, died: make(chan error, len(serverNames)+config.Devices+2)}
	d.Admin, d.Died = filepath.Join(config.Dir, cluster.AdminName), d.died
	if err := d.launch(ctx); err != nil {
		d.Stop()
		return nil, err
	}
	return d, nil
}

func lockDir(dir string) (*flock.Flock, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(dir, flock.SetFlag(os.O_RDONLY))
	if locked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !locked {
		return nil, fmt.Errorf("a demo is already running in %s", dir)
	}
	return lock, nil
}

// launch gives up as soon as any child dies, with that child's last words.
func (d *Demo) launch(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		err = d.startAll(ctx)
	}()
	select {
	case <-done:
		return err
	case death := <-d.died:
		cancel()
		<-done
		return death
	}
}

func (d *Demo) startAll(ctx context.Context) error {
	if err := os.Remove(layoutPath(d.config.Dir)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, step := range []func(context.Context) error{d.create, d.findVault, d.startServers, d.enrolDevices, d.startVault, d.dealSites, d.startDevices, d.startConsole, d.startWeb} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return d.write(d.config.Dir)
}

func (d *Demo) create(context.Context) error {
	if isEnrolled(d.Admin) {
		return nil
	}
	plan, err := cluster.LocalPlan(3, 4, 2)
	if err != nil {
		return err
	}
	return cluster.Create(d.config.Dir, plan)
}

func (d *Demo) startServers(ctx context.Context) error {
	for _, name := range serverNames {
		home := filepath.Join(d.config.Dir, name)
		path := filepath.Join(home, node.SettingsFile)
		settings, err := node.LoadSettings(path)
		if err != nil {
			return err
		}
		cluster.KeepAddress(settings.Listen)
		process, err := d.start(name, "server", "--config", path)
		if err != nil {
			return err
		}
		d.Servers = append(d.Servers, Server{
			Process: process, Role: name[:len(name)-1], Address: settings.Listen, Dir: settings.Data, Ready: "http://" + settings.HTTP + "/ready",
		})
	}
	for _, server := range d.Servers {
		if err := node.AwaitReady(ctx, server.Ready); err != nil {
			return fmt.Errorf("%s: %w", server.Name, err)
		}
	}
	return nil
}

func (d *Demo) enrolDevices(ctx context.Context) error {
	admin, err := cluster.OpenAdmin(d.Admin)
	if err != nil {
		return err
	}
	d.admin, d.stopRenewing = admin, admin.KeepCurrent(context.WithoutCancel(ctx))
	if _, err = admin.Meta.Folder(ctx, Folder); rpc.CodeOf(err) == rpc.NotFound {
		err = admin.Change(ctx, &wire.Change{CreateFolders: []string{Folder}})
	}
	if err != nil && rpc.CodeOf(err) != rpc.Denied { // A demo whose first administrator was removed still runs the devices that it has.
		return err
	}
	var group errgroup.Group
	for i := range d.config.Devices {
		name := deviceName(i)
		home := filepath.Join(d.config.Dir, name)
		dev := Device{State: filepath.Join(home, "state"), Mount: filepath.Join(home, "mount")}
		d.Devices = append(d.Devices, dev)
		if isEnrolled(dev.State) {
			continue
		}
		group.Go(func() error {
			membership := &wire.Membership{Folder: Folder, Device: name, Permission: wire.Permission_WRITE}
			tokens, err := admin.AddDevices(ctx, []string{name}, time.Hour, []*wire.Membership{membership})
			if rpc.CodeOf(err) == rpc.Exists { // An earlier run ended before it had saved the answer.
				tokens, err = admin.Invite(ctx, &wire.Change{Keep: wire.Change_ALL, Memberships: []*wire.Membership{membership}}, "", []string{name}, time.Hour)
			}
			if err != nil {
				return err
			}
			return device.Enrol(ctx, tokens[0], dev.State, dev.Mount, device.Unchanged)
		})
	}
	return group.Wait()
}

func (d *Demo) startDevices(ctx context.Context) (err error) {
	for i := range d.Devices {
		if d.Devices[i].Process, err = d.start(deviceName(i), "device", "--state", d.Devices[i].State); err != nil {
			return err
		}
	}
	var group errgroup.Group
	notes := make([]string, len(d.Devices))
	for i, dev := range d.Devices {
		group.Go(func() (err error) {
			notes[i], err = d.awaitDevice(ctx, dev)
			return err
		})
	}
	err = group.Wait()
	d.Notes = slices.DeleteFunc(notes, func(note string) bool { return note == "" })
	return err
}

// awaitDevice does not wait for a device that only a person can connect. It returns a note on it instead.
func (d *Demo) awaitDevice(ctx context.Context, dev Device) (note string, _ error) {
	ctx, stopWaiting := context.WithCancel(ctx)
	defer stopWaiting()
	noted := make(chan string, 1)
	go func() {
		defer close(noted)
		for clock.Sleep(ctx, time.Second) {
			if note := d.whyApart(ctx, dev); note != "" {
				noted <- note
				stopWaiting()
			}
		}
	}()
	wait := exec.CommandContext(ctx, d.config.Program, "wait", "--state", dev.State, "--timeout", startTimeout.String())
	output, err := wait.CombinedOutput()
	stopWaiting()
	if note = <-noted; note == "" && err != nil && wait.ProcessState.ExitCode() != 3 { // A held file is no failure to start.
		return "", fmt.Errorf("%s did not come into sync: %w: %s", dev.Name, err, output)
	}
	return note, nil
}

func (d *Demo) whyApart(ctx context.Context, dev Device) string {
	output, _ := exec.CommandContext(ctx, d.config.Program, "status", "--json", "--state", dev.State).Output()
	var status syncer.Connection
	switch _ = json.Unmarshal(output, &status); { // A device that is still starting gives none.
	case status.Paused:
		return fmt.Sprintf("%s is paused. To connect it: vouch resume --state %[1]s/state", dev.Name)
	case status.Denied:
		return fmt.Sprintf("%s is not syncing, because the cluster refuses it: %s", dev.Name, status.Offline)
	}
	return ""
}

// startConsole serves from this process, so the demo's children are just its nodes.
func (d *Demo) startConsole(ctx context.Context) error {
	if !d.config.Console {
		return nil
	}
	password, err := console.Password(d.Admin)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	d.Console = "http://" + listener.Addr().String() + "/"
	ctx, d.stopConsole = context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		if err := console.Serve(ctx, listener, d.admin, password); err != nil {
			d.died <- fmt.Errorf("the console ended: %w", err)
		}
	}()
	return nil
}

func (d *Demo) start(name string, args ...string) (Process, error) {
	child, err := Start(Process{Name: name, Argv: append([]string{d.config.Program}, args...), Log: filepath.Join(d.config.Dir, name, "log")})
	if err != nil {
		return Process{}, err
	}
	d.Children = append(d.Children, child)
	go func() {
		<-child.Exited()
		d.died <- child.Failure()
	}()
	return child.Process, nil
}

// Stop ends the children, and clears the mounts of any that were killed.
func (d *Demo) Stop() {
	d.stopConsole()
	d.stopWeb()
	if d.admin != nil {
		d.stopRenewing()
		d.admin.Close()
	}
	var stopping sync.WaitGroup
	for _, child := range d.Children {
		stopping.Go(child.Stop)
	}
	stopping.Wait()
	for _, dev := range d.Devices {
		_ = mount.Clear(dev.State, dev.Mount) // The device's next start tries again, and reports.
		_ = device.FreeMemory(dev.State)      // Otherwise the next boot does.
	}
	d.lock.Close()
}

func deviceName(index int) string { return fmt.Sprint("dev", index+1) }

func isEnrolled(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, identity.CredentialsFile))
	return err == nil
}
