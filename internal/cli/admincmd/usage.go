package admincmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/usage"
	"vouch/internal/wire"
)

func usageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "usage [FOLDER...]", Short: "Show how much room folders take, largest first",
		Long: "Show how much room folders take, largest first. WITH HISTORY counts each distinct block of the\n" +
			"files and their history once, and is what a quota limits. The disks hold three copies of it.",
	}
	asJSON := cliutil.JSONFlag(cmd)
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, names []string) (err error) {
		folders := make([]*wire.Folder, len(names))
		for i, name := range names {
			if folders[i], err = admin.Meta.Folder(ctx, name); err != nil {
				return err
			}
		}
		if len(names) == 0 {
			if folders, err = readAll(ctx, &wire.ListRequest{}, admin.Meta.Folders, (*wire.FolderList).GetFolders); err != nil {
				return err
			}
		}
		rows, err := admin.Usage(ctx, folders...)
		if err != nil {
			return err
		}
		slices.SortStableFunc(rows, func(a, b usage.Folder) int { return cmp.Compare(b.StoredBytes, a.StoredBytes) })
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, usage.Headings, usage.Folder.Cells)
	})
}

func quotaCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "quota FOLDER SIZE|none", Short: "Limit how much a folder may store, history included",
		Long:    "Limit how much a folder may store, history included. Saves that do not fit wait on their devices.\nNothing is deleted, even if the folder is over the limit already.",
		Example: "  vouch admin folder quota scratch 500GiB\n  vouch admin folder quota scratch none", Args: cobra.ExactArgs(2),
	}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		var size config.Size
		if !strings.EqualFold(args[1], "none") {
			if err := size.UnmarshalText([]byte(args[1])); err != nil {
				return cliutil.Usagef("%w", err)
			} else if size.Bytes == 0 {
				return cliutil.Usagef("a quota must be more than zero: write none to remove it")
			}
		}
		folder, err := admin.Meta.Folder(ctx, args[0])
		if err != nil {
			return err
		}
		if err := admin.SetQuota(ctx, folder, size.Bytes); err != nil {
			return err
		}
		now, err := admin.Usage(ctx, folder)
		if err == nil && size.Bytes != 0 && now[0].StoredBytes >= size.Bytes {
			cmd.PrintErrf("It stores %s already, so new content waits from now on.\n", humanize.IBytes(now[0].StoredBytes))
		}
		return err
	})
}

func dropHistoryCommand() *cobra.Command {
	return dropping(false, &cobra.Command{
		Use: "drop-history FOLDER", Short: "Free the room that a folder's earlier revisions and deleted files take",
		Long: "Free the room that a folder's earlier revisions and deleted files take, however new they are.\n" +
			"They can never be restored or rewound to again. The current files stay, and so does what labels keep.",
		Example: "  vouch admin folder drop-history scratch",
	})
}

func emptyCommand() *cobra.Command {
	return dropping(true, &cobra.Command{
		Use: "empty FOLDER", Short: "Delete a folder's files everywhere, drop its history and free its room",
		Long: "Delete a folder's files on every member, drop its history and free its room. This cannot be undone.\n" +
			"The folder keeps its members and its quota, and saves that are waiting on devices then come in.",
		Example: "  vouch admin folder empty scratch",
	})
}

func dropping(empty bool, cmd *cobra.Command) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	yes := cmd.Flags().BoolP("yes", "y", false, "do it without asking")
	asJSON := cliutil.JSONFlag(cmd)
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		var folder *wire.Folder
		var before []usage.Folder
		var shown uint64 // The figures cover all up to this position.
		if err := promptly(ctx, func(ctx context.Context) (err error) {
			if folder, err = admin.Meta.Folder(ctx, args[0]); err != nil {
				return err
			} else if shown, err = admin.Head(ctx, folder); err == nil {
				before, err = admin.Usage(ctx, folder)
			}
			return err
		}); err != nil {
			return err
		}
		if !*yes && !cliutil.Confirm(cmd, dropQuestion(before[0], empty)) {
			return errors.New("nothing was changed: answer yes, or add --yes")
		}
		defer showElapsed(cmd, "Dropping")()
		if empty && !*yes { // History is dropped from its beginning, so what came meanwhile would go with the deletions that follow it.
			if now, err := admin.Head(ctx, folder); err != nil {
				return err
			} else if now != shown {
				return errors.New("nothing was changed, because something was saved in the folder while the question waited: run it again, or add --yes")
			}
		}
		done, err := admin.DropHistory(ctx, folder, shown, empty)
		if err != nil {
			return err
		}
		warnUnreachable(cmd, done.Unreachable)
		if *asJSON {
			err = cliutil.PrintJSON(cmd.OutOrStdout(), done)
		} else {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Dropped %s of history. The block servers freed %s.\n", humanize.IBytes(done.DroppedBytes), humanize.IBytes(done.FreedBytes))
		}
		if labels, _ := admin.LabelNames(ctx, folder); len(labels) > 0 { // The order stands whether or not this is said.
			cmd.PrintErrf("%d labels, such as %q, keep what they name until `vouch admin label remove`.\n", len(labels), labels[0])
		}
		if done.Left > 0 {
			err = errors.Join(err, fmt.Errorf("%d files and directories are left, because they were locked or changed meanwhile", done.Left))
		}
		return err
	})
}

func dropQuestion(f usage.Folder, empty bool) string {
	facts := fmt.Sprintf("%s has %s files of %s, and stores %s with its history.",
		cliutil.Text(f.Name), humanize.Comma(int64(f.Files)), humanize.IBytes(f.FileBytes), humanize.IBytes(f.StoredBytes))
	if empty {
		return facts + "\nDelete all of it, on every member, for good?"
	}
	return facts + "\nDrop every earlier revision and deleted file, for good?"
}
