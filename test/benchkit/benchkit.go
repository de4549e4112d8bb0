// Package benchkit is what the benchmark commands share.
package benchkit

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
)

// Main parses the flags, and runs a benchmark in a scratch directory that it removes afterwards.
func Main(name string, run func(ctx context.Context, root string) error) {
	parent := flag.String("dir", "", "a `directory` on the disk to measure")
	flag.Parse()
	root, err := os.MkdirTemp(*parent, name+"-")
	if err == nil {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		err = run(ctx, root)
		stop()
		os.RemoveAll(root)
	}
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", name, err)
		os.Exit(1)
	}
}
