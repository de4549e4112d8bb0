package admincmd

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/wire"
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
must be running, even if with empty disks. Commits that only the missing disks held are lost.`,
	}
	accept := cmd.Flags().Bool("accept-loss", false, "go on, although acknowledged commits may be lost")
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		if !*accept {
			return cliutil.Usagef("this may lose acknowledged commits: read --help, then add --accept-loss")
		}
		statuses, err := admin.Meta.Status(ctx)
		if err != nil {
			return err
		}
		released := 0
		for _, status := range statuses {
			groups, err := overrideGate(ctx, admin, status)
			if released += len(groups); err != nil {
				cmd.PrintErrf("%s is left out: %v\n", status.Server, err)
			} else {
				cmd.PrintErrf("%s goes on with %d stopped groups.\n", status.Server, len(groups))
			}
		}
		if released == 0 {
			return errors.New("no group is waiting for a missing disk; see 'vouch admin cluster status'")
		}
		return nil
	})
}

func overrideGate(ctx context.Context, admin *cluster.Admin, status *wire.MetaStatus) ([]uint32, error) {
	if len(status.Groups) == 0 && status.Problem != "" {
		return nil, errors.New(status.Problem)
	}
	server, err := admin.Meta.Server(status.Server)
	if err != nil {
		return nil, err
	}
	reply, err := wire.OverrideRestartGate.Do(ctx, server, &wire.Empty{})
	return reply.GetGroups(), err
}
