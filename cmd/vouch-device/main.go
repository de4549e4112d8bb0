// Vouch-device is vouch without the servers and the admin commands. A client that
// runs all day is better off with it: the servers' libraries initialise themselves
// in every process that links them, which keeps 11 MiB of the program in memory.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cli/devicecmd"
	"vouch/internal/version"
)

func main() {
	root := &cobra.Command{Use: "vouch", Short: "Vouch's commands for a device", Version: version.String()}
	root.AddCommand(devicecmd.Commands()...)
	os.Exit(cliutil.Main(root))
}
