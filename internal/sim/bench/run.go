package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// Run starts the product afresh, plays the scenario, and removes everything again.
func (scenario Scenario) Run(ctx context.Context, product Product, at Setting) ([]Figure, error) {
	for _, dir := range []*string{&at.Dir, &at.BlockDir} {
		if *dir == "" {
			continue
		}
		own, err := os.MkdirTemp(*dir, "vouch-bench-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(own)
		if *dir, err = filepath.Abs(own); err != nil {
			return nil, err
		}
	}
	var s system
	defer s.stop()
	if err := product.start(ctx, &s, at, scenario.Devices); err != nil {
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
