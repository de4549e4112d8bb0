// Command fanoutbench plays one workload on a gateway and on nats-server with TLS, at the
// same time, and prints each server's processor time for a delivery.
//
//	go install github.com/nats-io/nats-server/v2@v2.15.3 && go install ./cmd/vouch-sim
//	go run ./test/fanoutbench -scale 0.06 workloads/peak.toml
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
	"vouch/test/benchkit"
)

var (
	natsProgram = flag.String("nats-server", "nats-server", "the `program`")
	simProgram  = flag.String("vouch-sim", "vouch-sim", "the `program`")
	scale       = flag.Float64("scale", 0.06, "the share of the workload's devices, folders and saves")
	seed        = flag.Int("seed", 11, "replaces the workload's. At 6% of peak, 11 gives the fan-out of the whole")
	duration    = flag.Duration("duration", 30*time.Second, "replaces the workload's")
)

// cost is what one server did.
type cost struct{ deliveriesPerS, microsEach float64 }

func main() { benchkit.Main("fanoutbench", run) }

func run(ctx context.Context, root string) error {
	if flag.NArg() != 1 {
		return errors.New("name one workload file")
	}
	path := filepath.Join(root, "workload.toml")
	if err := copyWorkload(flag.Arg(0), path); err != nil {
		return err
	}
	w, err := workload.Load(path)
	if err != nil {
		return err
	}
	w = w.Scale(*scale)
	w.Full = new(0)
	var nats, gateway cost
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) { nats, err = playOnNATS(ctx, root, workload.NewPlan(w, nil)); return err })
	group.Go(func() (err error) { gateway, err = playOnGateway(ctx, root, path); return err })
	if err := group.Wait(); err != nil {
		return err
	}
	fmt.Printf("nats-server  %6.0f deliveries/s  %4.0f µs each\n", nats.deliveriesPerS, nats.microsEach)
	fmt.Printf("gateway      %6.0f deliveries/s  %4.0f µs each: %.2f of nats-server's\n", gateway.deliveriesPerS, gateway.microsEach, gateway.microsEach/nats.microsEach)
	return nil
}

func copyWorkload(from, to string) error {
	text, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	text = regexp.MustCompile(`(?m)^(seed|duration) *=.*$`).ReplaceAll(text, nil)
	return os.WriteFile(to, fmt.Appendf(nil, "seed = %d\nduration = %q\n%s", *seed, *duration, text), 0o600)
}

func playOnGateway(ctx context.Context, root, path string) (cost, error) {
	sim := exec.CommandContext(ctx, *simProgram, "run", path, "--dir", filepath.Join(root, "vouch"),
		"--scale", fmt.Sprint(*scale), "--full", "0", "--gateway", "1", "--block", "3", "--json")
	sim.Stderr, sim.Cancel = os.Stderr, func() error { return sim.Process.Signal(os.Interrupt) }
	printed, err := sim.Output()
	if err != nil {
		return cost{}, fmt.Errorf("%s: %w", *simProgram, err)
	}
	var r report.Report
	err = json.Unmarshal(printed, &r)
	return cost{r.DeliveriesPerS, r.Cost.GatewayCPUPerDelivery}, err
}
