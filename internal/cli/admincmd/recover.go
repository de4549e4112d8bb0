package admincmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/clock"
	"vouch/internal/cluster"
	"vouch/internal/health"
	"vouch/internal/meta/replica/consensus"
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
must be running, and one of them must have its disk. Commits that only the missing disks held are lost.
It exits 1 if any group stays stopped.`,
	}
	accept := cmd.Flags().Bool("accept-loss", false, "go on, although acknowledged commits may be lost")
	return connected(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		if !*accept {
			return cliutil.Usagef("this may lose acknowledged commits: read --help, then add --accept-loss")
		}
		var remaining []string
		if err := promptly(ctx, func(ctx context.Context) (err error) {
			remaining, err = overrideGates(ctx, cmd, admin)
			return err
		}); err != nil {
			return err
		}
		stopped, err := awaitLeaders(ctx, admin)
		if err != nil {
			return err
		}
		if len(stopped) < len(admin.Meta.Map().Groups) {
			note := "recover metadata, accepting loss, with " + strings.Join(remaining, ", ")
			if err := promptly(ctx, func(ctx context.Context) error { return admin.Meta.Note(ctx, note) }); err != nil {
				cmd.PrintErrln("The audit log does not show this:", err)
			}
		}
		if len(stopped) > 0 {
			return fmt.Errorf("groups %v are still stopped: each needs a majority of its servers running, and one of those with its disk; see 'vouch admin cluster status'", stopped)
		}
		cmd.PrintErrln("Every group has a leader.")
		return nil
	})
}

// overrideGates tells the servers that answer to wait for no others, and lists them.
func overrideGates(ctx context.Context, cmd *cobra.Command, admin *cluster.Admin) ([]string, error) {
	statuses, err := admin.Meta.Status(ctx)
	if err != nil {
		return nil, err
	}
	var remaining wire.RaftOverride
	for _, status := range statuses {
		if len(status.Groups) == 0 && status.Problem != "" {
			cmd.PrintErrf("%s is left out: %s\n", status.Server, status.Problem)
		} else {
			remaining.Servers = append(remaining.Servers, status.Server)
		}
	}
	waiting := 0
	for _, name := range remaining.Servers {
		server, err := admin.Meta.Server(name)
		if err != nil {
			return nil, err
		}
		reply, err := wire.OverrideRestartGate.Do(ctx, server, &remaining)
		if err != nil {
			return nil, err
		}
		waiting += len(reply.Groups)
		cmd.PrintErrf("%s was waiting in %d groups.\n", name, len(reply.Groups))
	}
	if waiting == 0 {
		return nil, errors.New("no group is waiting for a missing disk; see 'vouch admin cluster status'")
	}
	return remaining.Servers, nil
}

// awaitLeaders lists the groups that still have none once the overrides have lapsed.
func awaitLeaders(ctx context.Context, admin *cluster.Admin) (stopped []uint32, _ error) {
	const patience, pause = consensus.OverrideTicks*consensus.TickInterval + 3*time.Second, 200 * time.Millisecond
	for began := time.Now(); ; clock.Sleep(ctx, pause) {
		late := time.Since(began) > patience
		statuses, err := admin.Meta.Status(ctx)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		stopped = nil
		for _, group := range admin.Meta.Map().Groups {
			if health.LeaderView(group.Id, statuses).Leader == "" {
				stopped = append(stopped, group.Id)
			}
		}
		if stopped == nil || late {
			return stopped, nil
		}
	}
}
