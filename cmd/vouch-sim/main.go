// Command vouch-sim injects faults, plays workloads on simulated fleets and
// checks what happened against Vouch's promises.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
)

// commands lists every subcommand, one a line.
var commands = []func() *cobra.Command{
	// Keep this list in alphabetical order.
	campaignCommand,
	benchCommand,
	checkCommand,
	deviceCommand,
	hostCommand,
	loadCommand,
	machineCommand,
	plotCommand,
	prepareCommand,
	runCommand,
	serverCommand,
	tourCommand,
}

func main() {
	actAsVouch()
	root := &cobra.Command{Use: "vouch-sim", Short: "Fault injection, simulated fleets and the promise checker for Vouch"}
	for _, command := range commands {
		root.AddCommand(command())
	}
	os.Exit(cliutil.Main(root))
}
