package cliutil

import (
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/config"
)

// DurationFlag adds a flag that takes days too.
func DurationFlag(cmd *cobra.Command, name string, usual time.Duration, usage string) *time.Duration {
	var value config.Duration
	cmd.Flags().TextVar(&value, name, config.Duration{Duration: usual}, usage+" (a `duration` in s, m, h or d)")
	return &value.Duration
}
