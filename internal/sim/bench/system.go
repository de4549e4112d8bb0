// Package bench times saves from one device's folder to the others'. It sees a
// sync product only as directories, so Vouch and a peer get the same treatment.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/demo"
	"vouch/internal/identity"
)

// Product starts one sync product with its default durability.
type Product struct {
	Name  string
	can   ability
	start func(ctx context.Context, s *system, at Setting, devices int) error
}

// ability is what a product can do. Each includes those before it.
type ability int

const (
	takesWrites ability = iota
	stores
	syncs
	fetchesOnDemand
)

// Setting is where a product runs.
type Setting struct {
	Dir       string
	BlockDir  string        // If set, block servers keep their data there instead.
	RoundTrip time.Duration // Added to every device's links.
}

// system is a running product: devices that share one folder.
type system struct {
	folders []string
	pids    []int // Of the devices.
	stops   []func()
	inputs  string                  // A directory outside the folders.
	evict   func(name string) error // From the second device, if that fetches ahead.
}

func (s *system) stop() {
	for _, stop := range s.stops {
		stop()
	}
}

// Vouch runs the demo of the given executable, which may be of any version.
func Vouch(name, program string) Product {
	return Product{name, fetchesOnDemand, func(ctx context.Context, s *system, at Setting, devices int) error {
		if err := found(ctx, s, program, at); err != nil {
			return err
		}
		layout, stop, err := demo.LaunchOutside(ctx, demo.Config{Program: program, Dir: at.Dir, Devices: devices})
		if err != nil {
			return err
		}
		s.stops = append(s.stops, stop)
		for _, device := range layout.Devices {
			s.folders, s.pids = append(s.folders, filepath.Join(device.Mount, demo.Folder)), append(s.pids, device.PID)
		}
		s.evict = func(name string) error {
			state := "--state=" + layout.Devices[1].State
			return errors.Join(exec.CommandContext(ctx, program, "wait", state).Run(), exec.CommandContext(ctx, program, "evict", state, filepath.Join(s.folders[1], name)).Run())
		}
		return nil
	}}
}

// found makes the demo's cluster. Its gateways are a round trip from the devices, and near to the other servers.
func found(ctx context.Context, s *system, program string, at Setting) error {
	plan, err := cluster.LocalPlan(3, 4, 2)
	if err != nil {
		return err
	}
	for i := range plan.Servers {
		server := &plan.Servers[i]
		if server.Role == identity.Block && at.BlockDir != "" {
			server.Data = filepath.Join(at.BlockDir, server.Name)
		}
		if server.Role == identity.Gateway && at.RoundTrip > 0 {
			if server.Address, err = s.delay(server.Listen, at.RoundTrip); err != nil {
				return err
			}
		}
	}
	path := filepath.Join(at.Dir, "plan.toml")
	if err := config.Save(path, plan); err != nil {
		return err
	}
	if output, err := exec.CommandContext(ctx, program, "admin", "cluster", "init", path, at.Dir).CombinedOutput(); err != nil {
		return fmt.Errorf("make a cluster: %w: %s", err, output)
	}
	return nil
}
