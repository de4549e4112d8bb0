// Vouch syncs files without letting one sick device poison everyone's copy.
// This one program is the servers, the device client and all their commands.
package main

// The linker lays packages out in the order of their imports. With the client's first,
// its code lies together, and an idle client keeps 4 MiB less of the program in memory.
import _ "vouch/internal/cli/devicecmd"

import (
	"os"

	_ "vouch/cmd/vouch/early"
	"vouch/internal/cli"
	"vouch/internal/cli/cliutil"
)

func main() { os.Exit(cliutil.Main(cli.Root())) }
