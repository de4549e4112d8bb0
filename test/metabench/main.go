// Command metabench measures the metadata servers alone, as real processes.
//
//	go run ./test/metabench cost --etcd PATH   CPU for each commit, against etcd
//	go run ./test/metabench faults             latency beside a dead or slow server
//	go run ./test/metabench data               behaviour as history grows
//	go run ./test/metabench features           large folders and large fleets
//	go run ./test/metabench rewind             undoing damage to a whole folder
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{Use: "metabench", SilenceUsage: true}
	root.PersistentFlags().String("dir", os.TempDir(), "where to keep data during the run")
	root.AddCommand(costCommand(), faultsCommand(), dataCommand(), featuresCommand(), rewindCommand(), serveCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// inScratch gives a benchmark a directory, and deletes it afterwards.
func inScratch(run func(ctx context.Context, dir string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		dir, err := os.MkdirTemp(cmd.Flag("dir").Value.String(), "metabench")
		if err != nil {
			return fmt.Errorf("make a scratch directory: %w", err)
		}
		defer os.RemoveAll(dir)
		return run(cmd.Context(), dir)
	}
}
