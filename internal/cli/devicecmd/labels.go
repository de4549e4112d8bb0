package devicecmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/label"
	"vouch/internal/wire"
)

func labelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "label", Short: "Name a folder's state, and keep it",
		Long:    "Name a folder's state, and keep it past the 90 days. FOLDER/.vouchpast/NAME shows it, as FOLDER/.vouchpast/TIME does any time in its history.",
		Example: "  vouch label add film delivery-3\n  make -C film/.vouchpast/delivery-3 OUT=/tmp/build",
	}
	add := &cobra.Command{
		Use: "add FOLDER NAME", Short: "Send this device's saves, and name the folder as the servers then have it", Example: "  vouch label add film delivery-3",
		Args: cobra.ExactArgs(2), RunE: changeLabel(false),
	}
	remove := &cobra.Command{
		Use: "remove FOLDER NAME", Short: "Remove a label, and for good whatever only it keeps", Example: "  vouch label remove film delivery-3",
		Args: cobra.ExactArgs(2), RunE: changeLabel(true),
	}
	list := &cobra.Command{Use: "list FOLDER", Short: "List a folder's labels, oldest first", Example: "  vouch label list film --json", Args: cobra.ExactArgs(1)}
	asJSON := cliutil.JSONFlag(list)
	list.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		rows, err := ask(cmd, at.state, device.CallLabels, at.path)
		if err != nil {
			return err
		}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, label.Headings, label.Row.Cells)
	})
	cmd.AddCommand(add, list, remove)
	return cmd
}

func changeLabel(remove bool) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if err := wire.CheckLabel(args[1]); err != nil {
			return cliutil.Usagef("%v", err)
		}
		return eachPath(func(cmd *cobra.Command, at target) error {
			if _, err := ask(cmd, at.state, device.CallLabel, device.LabelRequest{Folder: at.path, Name: args[1], Remove: remove}); err != nil {
				return fmt.Errorf("%s: %w", cliutil.Text(at.path), err)
			}
			return nil
		})(cmd, args[:1])
	}
}
