package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/sim/tour"
)

func tourCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "tour",
		Short: "Show a flipped bit, a torn save and a race on a live cluster, in half a minute",
		Args:  cobra.NoArgs,
	}
	pace := cmd.Flags().Duration("pace", 2*time.Second, "time to read each step")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		dir, err := os.MkdirTemp("", "vouch-tour-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		program, err := copyAsVouch(dir)
		if err != nil {
			return err
		}
		return tour.Run(cmd.Context(), program, dir, *pace, cmd.OutOrStdout())
	}
	return cmd
}
