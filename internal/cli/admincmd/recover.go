package admincmd

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/identity"
)

func recoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "recover", Short: "Restart metadata that two faults at once have stopped", Args: cobra.NoArgs,
		Long: `A restarted metadata server cannot tell whether its disk is up to date, so it waits to hear
from all its peers. It also waits if a majority have lost their disks.

Try this first, since it loses nothing: start every metadata server that still has its disk.
If one machine is gone, start its settings directory on another, at the same address, with an
empty data directory.

Otherwise this command makes the stopped groups go on with the servers that answer. A majority
must be running, and one of them must have its disk. Commits that only the missing disks held are lost.
No device gets in until it has repeated the revocations that it finds. It exits 1 if any group
stays stopped. If it fails or is interrupted, run it again.`,
	}
	accept := cmd.Flags().Bool("accept-loss", false, "go on, although acknowledged commits may be lost")
	return connected(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		if !*accept {
			return cliutil.Usagef("this may lose acknowledged commits: read --help, then add --accept-loss")
		}
		if err := admin.Recover(ctx, teller(cmd)); err != nil {
			return err
		}
		cmd.PrintErrln("Every group has a leader.")
		if admin.Dialer.Credentials.Peer().Role != identity.Admin {
			cmd.PrintErrln("Decisions that are not beside the backups, and orders on files, may have been lost. Run 'vouch admin decisions repeat' now, from an administrator's directory.")
			return nil
		} else if err := admin.Repeat(ctx, nil, nil, teller(cmd)); err != nil {
			return fmt.Errorf("%w. Run 'vouch admin decisions repeat'", err)
		}
		cmd.PrintErrln("If another administrator or the console made the last decision, give its directory to 'vouch admin decisions repeat'.")
		return nil
	})
}
