package devicecmd

import (
	"errors"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/rules/report"
)

func ignoredCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "ignored [PATH...]",
		Short: "List the files that stay on this device, and why",
		Long: `List the ignored files under each PATH, or in every folder. No server has a copy of them.
A directory stands for all that is in it. The reasons are:

  rule      .vouchignore or a built-in rule matches it
  secret    its name is a likely secret's; vouch accept publishes it
  unshared  it was once ignored; vouch accept publishes it
  journal   it belongs to an SQLite database
  waiting   the folder's rules have yet to arrive or settle`,
		Example: "  vouch ignored\n  vouch ignored ~/Vouch/film --json",
	}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (failures error) {
		var all []report.Ignored
		list := func(cmd *cobra.Command, at target) error {
			ignored, err := ask(cmd, at.state, device.CallIgnored, at.path)
			all = append(all, ignored...)
			return err
		}
		if len(args) > 0 {
			failures = eachTree(list)(cmd, args)
		} else if found, err := findDevice(cmd); err != nil {
			return err
		} else if err := eachFolder(cmd, found, list); err != nil {
			return err
		}
		return errors.Join(failures, cliutil.PrintList(cmd.OutOrStdout(), *asJSON, all, []string{"WHY", "FILES", "SIZE", "PATH"}, func(i report.Ignored) []string {
			if i.Directory {
				i.Path += "/"
			}
			return []string{i.Why, humanize.Comma(i.Files), formatBytes(i.Size), i.Path}
		}))
	}
	return cmd
}
