package devicecmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
)

// printState is `vouch status PATH`.
func printState(cmd *cobra.Command, path string, asJSON bool) error {
	at, err := findPath(cmd, path)
	if err != nil {
		return err
	} else if at.path == "" {
		return fmt.Errorf("name a folder or a file inside %s, or nothing for the whole device", at.mount)
	}
	state, err := ask(cmd, at.state, device.CallState, at.path)
	switch {
	case err != nil:
	case asJSON:
		err = cliutil.PrintJSON(cmd.OutOrStdout(), map[string]string{"path": at.path, "state": state.String()})
	default:
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", cliutil.Text(at.path), state)
	}
	return err
}
