package admincmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
)

func purgeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "purge FOLDER/PATH", Short: "Remove a file and its history from the servers and every device, for good",
		Long: "Remove a file and its history, and those of the deleted files that had its path. Devices drop it, with its\n" +
			"unsent edits and its copies in quarantine. Its bytes leave the servers' disks at the next 'vouch admin gc'.\n" +
			"This cannot be undone, and whoever has read the file may have kept it: change any secret that it held.",
		Example: "  vouch admin purge film/app/payroll.csv --yes && vouch admin gc", Args: cobra.ExactArgs(1),
	}
	yes := cmd.Flags().BoolP("yes", "y", false, "do it without asking")
	asJSON := cliutil.JSONFlag(cmd)
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		name, within, _ := strings.Cut(path.Clean(args[0]), "/")
		if name == "" || within == "" {
			return cliutil.Usagef("name a file as FOLDER/PATH")
		}
		admin.Meta.GiveUpAfter(answerTimeout)
		folder, err := admin.Meta.Folder(ctx, name)
		if err != nil {
			return err
		}
		purge, err := admin.PlanPurge(ctx, folder, within)
		if err != nil {
			return err
		}
		if !*yes && !cliutil.Confirm(cmd, fmt.Sprintf("Remove %s and its %d revisions everywhere, for good?", cliutil.Text(purge.Path), purge.Revisions)) {
			return errors.New("nothing was changed: answer yes, or add --yes")
		}
		if err := admin.Purge(ctx, purge); err != nil {
			return err
		}
		if *asJSON {
			return cliutil.PrintJSON(cmd.OutOrStdout(), purge.Purged)
		}
		_, err = io.WriteString(cmd.OutOrStdout(), describePurge(purge.Purged))
		return err
	})
}

func describePurge(done cluster.Purged) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Purged %s and its %d revisions. Run 'vouch admin gc' to erase its bytes from the servers' disks.\n", cliutil.Text(done.Path), done.Revisions)
	list := func(heading string, names []string) {
		if len(names) > 0 {
			fmt.Fprintln(&text, heading)
		}
		for _, name := range names {
			fmt.Fprintln(&text, " ", cliutil.Text(name))
		}
	}
	list("These files, or their history, keep some of the same bytes:", done.SharedWith)
	list("These files of other folders, or their history, have the same content:", done.Elsewhere)
	if done.Unsearched {
		fmt.Fprintln(&text, "Not every other folder could be searched for copies. Take a backup now, since a restore of an earlier one would not bring them back.")
	}
	list("These conflict copies remain:", done.ConflictCopies)
	fmt.Fprintln(&text, "A device that no longer has the folder keeps its copy until it has the folder again, or is wiped.")
	list("Of those, these are known to have had it:", done.Untold)
	fmt.Fprintln(&text, "Backups from before now may still have it. A restore purges it again.")
	list("Backups have been made to:", done.Backups)
	if done.Vault != "" {
		fmt.Fprintf(&text, "The vault at %s keeps it for a week, for its restore points. To end that now: vouch admin backups drop --before now\n", cliutil.Text(done.Vault))
	}
	return text.String()
}
