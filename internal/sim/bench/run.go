package bench

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// Suits reports whether a product can play the scenario.
func (scenario Scenario) Suits(product Product) bool { return product.can >= scenario.needs }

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
	s := system{inputs: filepath.Join(at.Dir, "inputs")}
	defer s.stop()
	if err := product.start(ctx, &s, at, scenario.Devices); err != nil {
		return nil, err
	}
	if err := os.Mkdir(s.inputs, 0o700); err != nil {
		return nil, err
	}
	// Each device saves once, which proves that all are connected.
	for device := range s.folders {
		if _, err := s.deliver(ctx, save{name: fmt.Sprint("hello", device), content: fresh(100)}, device); err != nil {
			return nil, err
		}
	}
	syscall.Sync() // An earlier run's writes must not slow this one.
	figures, err := scenario.play(ctx, &s, scenario.Size)
	for i, pid := range s.pids[:min(len(s.pids), 2)] {
		used, _ := usage(pid)
		figures = append(figures, Figure{fmt.Sprintf("cpu%d_ms", i+1), milliseconds(used)})
	}
	return figures, err
}
