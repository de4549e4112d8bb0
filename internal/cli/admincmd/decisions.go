package admincmd

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/backup"
	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/decisions"
	"vouch/internal/identity"
)

func decisionsCommand() *cobra.Command {
	return group("decisions", "Keep administrators' decisions beside the backups, and repeat lost ones", keepDecisionsCommand(), clearDecisionsCommand(), listOrdersCommand(), repeatDecisionsCommand())
}

func keepDecisionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "keep BACKUPS", Short: "Copy each decision beside the backups as it is made, until stopped", Args: cobra.ExactArgs(1),
		Long: "Run this as a service where the backups are, unless the console and every administrator can write to their directory.",
	}
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		return admin.FollowDecisions(ctx, args[0])
	})
}

func clearDecisionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "clear", Short: "End the alarm that decisions have not reached the backups, until those are next written", Args: cobra.NoArgs,
		Long: "For backups that are unplugged, moved or given up. No decision is dropped: administrators' directories keep them.",
	}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		err := admin.ClearUnkept(ctx)
		if err == nil {
			cmd.PrintErrln("Until the next backup, a restore needs the last decider's directory for 'vouch admin decisions repeat'.")
		}
		return err
	})
}

// tellOrdersSince lets a mistake be left out before a restore repeats it. 'restore load' reports a copy that cannot be read.
func tellOrdersSince(cmd *cobra.Command, dir string, source backup.Source) {
	m, logged := source.About(), map[string]bool{}
	all, _ := decisions.Copy{Home: dir, Cluster: m.Cluster}.Read()
	own, _ := backup.Decisions(cmd.Context(), source)
	for _, d := range own {
		logged[string(d.Order.GetId())] = true
	}
	for _, o := range decisions.Orders(all) {
		if !o.IsWaived() && (o.TimeNs >= m.Began.UnixNano() || !logged[string(o.Id)]) {
			cmd.PrintErrf("That will repeat %s. If it was a mistake, add --except %s\n", cliutil.Text(o.About()), o.Name())
		}
	}
}

// copyIn takes a directory of backups, or an administrator's.
func copyIn(dir string) (decisions.Copy, error) {
	if credentials, err := identity.LoadCredentials(dir); err == nil {
		return decisions.Copy{Home: dir, Cluster: credentials.Cluster()}, nil
	}
	archive, err := backup.Peek(dir)
	if err != nil {
		return decisions.Copy{}, fmt.Errorf("%s is neither a directory of backups nor an administrator's", dir)
	}
	m, err := archive.Manifest(0)
	if err != nil {
		return decisions.Copy{}, err
	}
	return decisions.Copy{Home: dir, Cluster: m.Cluster}, nil
}

// orderRow is an order as scripts see it.
type orderRow struct {
	Order  string    `json:"order"`
	Time   time.Time `json:"time"`
	Action string    `json:"action"`
}

func listOrdersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list DIR", Short: "List the orders on files and history that are kept in DIR, with no cluster", Args: cobra.ExactArgs(1)}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		kept, err := copyIn(args[0])
		if err != nil {
			return err
		}
		all, err := kept.Read()
		rows := []orderRow{}
		for _, o := range decisions.Orders(all) {
			if !o.IsWaived() {
				rows = append(rows, orderRow{o.Name(), time.Unix(0, o.TimeNs).UTC(), o.Action})
			}
		}
		return cmp.Or(cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, []string{"ORDER", "TIME", "ACTION"}, func(r orderRow) []string {
			return []string{r.Order, r.Time.Format(time.RFC3339), r.Action}
		}), err)
	}
	return cmd
}

func exceptFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringSlice("except", nil, "`orders` that were mistakes, and are never to be repeated: see 'vouch admin decisions list'")
}

func repeatDecisionsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "repeat [DIR...]", Short: "Repeat the decisions that the cluster has lost",
		Long: "Read the decisions in this administrator's directory, beside the backups, and in each DIR, which is another\n" +
			"administrator's directory or one of backups. Repeat those that the cluster lacks. Work done since is left alone.",
	}
	except := exceptFlag(cmd)
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		for _, dir := range args {
			if _, absent := os.Stat(filepath.Join(dir, decisions.Directory)); absent != nil {
				if _, err := copyIn(dir); err != nil {
					return err
				}
			}
		}
		return admin.Repeat(ctx, args, *except, teller(cmd))
	})
}

func teller(cmd *cobra.Command) func(string) {
	return func(line string) { cmd.PrintErrln(line) }
}
