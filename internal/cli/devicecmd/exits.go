package devicecmd

import (
	"github.com/spf13/cobra"

	"vouch/internal/device/front/process"
)

// lendExitsCommand is what vouch-exits@.service runs, with a client's connection for its standard input.
func lendExitsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "lend-exits", Example: "  vouch lend-exits <&3", Hidden: true, Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return process.LendConnector(0) },
	}
}
