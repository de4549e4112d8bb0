// Command audit checks Vouch's promises from outside. See test/independent/README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"vouch/test/independent/agent"
	"vouch/test/independent/check"
	"vouch/test/independent/record"
)

const usage = `usage:
  audit local -vouch PROGRAM -dir DIR [run flags]     run and check on this machine, as root
  audit plan -vouch PROGRAM -dir DIR -data DIR HOST...  plan a run on separate machines
  audit node -layout FILE -records DIR -start UNIX [run flags] NAME
  audit check [-skew 250ms] RECORD...
run flags: -seed N -for DURATION -pace DURATION -often FAULT,FAULT -vault -vast`

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := dispatch(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "audit:", err)
		os.Exit(1)
	}
}

func dispatch(ctx context.Context, args []string) error {
	if len(args) == 0 {
		return errors.New(usage)
	}
	var run agent.Run
	flags := flag.NewFlagSet(args[0], flag.ContinueOnError)
	program := flags.String("vouch", "", "the absolute path of the vouch program")
	dir := flags.String("dir", "", "an absolute path for the cluster's settings")
	data := flags.String("data", "", "each machine's directory on the disk that loses power")
	start := flags.Int64("start", 0, "when the load starts, in Unix seconds")
	skew := flags.Duration("skew", 0, "how far the machines' clocks may differ")
	flags.StringVar(&run.Layout, "layout", "", "the layout.json that plan wrote")
	flags.StringVar(&run.Records, "records", "", "a directory that survives power cuts")
	flags.Uint64Var(&run.Seed, "seed", 1, "chooses the faults and the saves")
	flags.DurationVar(&run.Duration, "for", time.Minute, "how long load and faults last")
	flags.DurationVar(&run.Pace, "pace", 200*time.Millisecond, "an application's mean rest between saves")
	flags.BoolVar(&run.Vault, "vault", false, "keep a vault in -dir, let blocks go cold, and restore it at the end")
	flags.BoolVar(&run.Vast, "vast", false, "also fill a folder until its names are on demand")
	often := flags.String("often", "", "faults to prefer, such as old-index,full-disk,rot")
	if err := flags.Parse(args[1:]); err != nil {
		return err
	}
	for kind := range strings.FieldsFuncSeq(*often, func(r rune) bool { return r == ',' }) {
		if !slices.Contains(agent.Drawn, record.FaultKind(kind)) {
			return fmt.Errorf("-often %s: choose from %s", kind, agent.Drawn)
		}
		run.Often = append(run.Often, record.FaultKind(kind))
	}
	layout := agent.Layout{Data: *data}
	if run.Long() {
		layout.Zones = []string{"z1", "z2", "z3"}
	}
	switch args[0] {
	case "local":
		return isolated(ctx, append([]string{"lab"}, args[1:]...)...).Run()
	case "lab":
		return lab(ctx, *program, *dir, layout.Zones, args[1:])
	case "plan":
		return plan(*program, *dir, layout, flags.Args())
	case "node":
		run.Start = time.Unix(*start, 0)
		return run.Play(ctx, flags.Arg(0))
	case "check":
		return judge(flags.Args(), *skew)
	case "move":
		agent.Move(flags.Arg(0), flags.Arg(1))
		return nil
	case "program":
		return agent.Program(flags.Arg(0), flags.Arg(1))
	}
	return errors.New(usage)
}

func judge(records []string, skew time.Duration) error {
	events, err := record.Load(records...)
	if err != nil {
		return err
	}
	report := check.Check(events, skew)
	fmt.Print(report)
	if len(report.Violations) > 0 {
		return fmt.Errorf("%d violations", len(report.Violations))
	}
	return nil
}
