// Package bench times saves from one device's folder to the others'. It sees a
// sync product only as directories, so Vouch and a peer get the same treatment.
package bench

import (
	"context"
	"path/filepath"
	"time"

	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/identity"
)

// Product starts one sync product with its default durability.
type Product struct {
	Name  string
	start func(ctx context.Context, s *system, dir string, devices int, roundTrip time.Duration) error
}

// system is a running product: devices that share one folder.
type system struct {
	folders []string
	pids    []int // Of the devices.
	stops   []func()
}

func (s *system) stop() {
	for _, stop := range s.stops {
		stop()
	}
}

// Vouch runs the demo from the given executable.
func Vouch(name, program string) Product {
	return Product{name, func(ctx context.Context, s *system, dir string, devices int, roundTrip time.Duration) error {
		if roundTrip > 0 {
			if err := distanceGateways(s, dir, roundTrip); err != nil {
				return err
			}
		}
		running, err := demo.Launch(ctx, demo.Config{Program: program, Dir: dir, Devices: devices})
		if err != nil {
			return err
		}
		s.stops = append(s.stops, running.Stop)
		for _, device := range running.Devices {
			s.folders, s.pids = append(s.folders, filepath.Join(device.Mount, demo.Folder)), append(s.pids, device.PID)
		}
		return nil
	}}
}

// distanceGateways founds a cluster whose gateways are far from devices, and
// near to the other servers.
func distanceGateways(s *system, dir string, roundTrip time.Duration) error {
	plan, err := cluster.LocalPlan(3, 4, 2)
	if err != nil {
		return err
	}
	for i, server := range plan.Servers {
		if server.Role == identity.Gateway {
			if plan.Servers[i].Address, err = s.delay(server.Listen, roundTrip); err != nil {
				return err
			}
		}
	}
	return cluster.Create(dir, plan)
}
