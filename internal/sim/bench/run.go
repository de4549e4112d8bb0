package bench

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"
)

// Run starts the product afresh below dir, plays the scenario, and removes everything again.
func (scenario Scenario) Run(ctx context.Context, product Product, dir string, roundTrip time.Duration) ([]Figure, error) {
	dir, err := os.MkdirTemp(dir, "vouch-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	var s system
	defer s.stop()
	if err := product.start(ctx, &s, dir, scenario.Devices, roundTrip); err != nil {
		return nil, err
	}
	// Each device saves once, which proves that all are connected.
	for device := range s.folders {
		if _, err := s.deliver(ctx, save{name: fmt.Sprint("hello", device), content: fresh(100)}, device); err != nil {
			return nil, err
		}
	}
	syscall.Sync() // An earlier run's writes must not slow this one.
	return scenario.play(ctx, &s, scenario.Size)
}
