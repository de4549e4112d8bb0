package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"vouch/internal/sim/report"
)

func plotCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "plot REPORT.json", Short: "Draw a run's latency, commits and load over time, as SVG", Args: cobra.ExactArgs(1)}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		text, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		var r report.Report
		if err := json.Unmarshal(text, &r); err != nil || r.Seconds <= 0 {
			return fmt.Errorf("%s is not the report.json of a run", args[0])
		}
		return r.WritePlot(cmd.OutOrStdout())
	}
	return cmd
}
