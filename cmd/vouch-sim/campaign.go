package main

import (
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"

	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"vouch/internal/cli/cliutil"
	"vouch/internal/sim/campaign"
)

func campaignCommand() *cobra.Command {
	var options campaign.Options
	cmd := &cobra.Command{
		Use:   "campaign",
		Short: "Inject thousands of disk faults into devices and check every promise",
		Example: `  vouch-sim campaign
  vouch-sim campaign --rescanner --faults 1000
  vouch-sim campaign --seed 77 --faults 1 --parallel 1    # one device again`,
		Args: cobra.NoArgs,
	}
	asJSON := cliutil.JSONFlag(cmd)
	flags := cmd.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the first device")
	flags.IntVar(&options.Faults, "faults", 30_000, "stop after at least this many faults")
	flags.IntVar(&options.Parallel, "parallel", 4*runtime.GOMAXPROCS(0), "devices at once")
	flags.StringVar(&options.Only, "only", "", "inject only the faults whose name starts with this")
	flags.BoolVar(&options.Rescanner, "rescanner", false, "test a client that rescans by size and time, for comparison")
	flags.IntVar(&options.MaxViolations, "max-violations", 0, "start no more devices after this many violations")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		progress := rate.Sometimes{Every: 1000}
		options.Progress = func(faults int) {
			progress.Do(func() { cmd.PrintErrf("%d of %d faults\n", faults, options.Faults) })
		}
		report, err := campaign.Run(cmd.Context(), options)
		if err != nil {
			return err
		}
		if *asJSON {
			err = cliutil.PrintJSON(cmd.OutOrStdout(), report)
		} else {
			printCampaign(cmd.OutOrStdout(), report)
		}
		if err == nil && len(report.Violations) > 0 {
			return fmt.Errorf("%d promises were broken", len(report.Violations))
		}
		return err
	}
	return cmd
}

func printCampaign(w io.Writer, report campaign.Report) {
	for _, violation := range report.Violations {
		fmt.Fprintln(w, violation)
	}
	for _, name := range slices.Sorted(maps.Keys(report.Rounds)) {
		fmt.Fprintf(w, "%7d rounds of %s\n", report.Rounds[name], name)
	}
	fmt.Fprintf(w, "%d faults and %d saves on %d devices: %d poisoned, %d lost, %d healthy saves quarantined, %d violations in all\n",
		report.FaultsInjected, report.Saves, report.Devices, report.Poisoned, report.Lost, report.HealthyQuarantined, len(report.Violations))
}
