package devicecmd

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
)

func forgetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "forget FOLDER...",
		Short:   "Remove a folder that this device no longer has",
		Long:    "Remove a folder that this device no longer has from its disk.\nIt refuses while that would lose files or changes that were never sent, and names them.",
		Example: "  vouch forget ~/Vouch/finished",
		Args:    cobra.MinimumNArgs(1),
	}
	force := cmd.Flags().Bool("force", false, "remove what was never sent too")
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		if at.path == "" || strings.Contains(at.path, "/") {
			return fmt.Errorf("%s is not a whole folder", cliutil.Text(at.mounted(at.path)))
		}
		_, err := ask(cmd, at.state, device.CallForget, device.Forgetting{Folder: at.path, Force: *force})
		if err == nil {
			tell(cmd, "%s: removed from this device.", cliutil.Text(at.path))
		}
		return err
	})
	return cmd
}
