// Vouch syncs files without letting one sick device poison everyone's copy.
// This one program is the servers, the device client and all their commands.
package main

import (
	"os"

	"vouch/internal/cli"
	"vouch/internal/cli/cliutil"
)

func main() { os.Exit(cliutil.Main(cli.Root())) }
