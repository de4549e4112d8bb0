package admincmd

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/wire"
)

func folderCommands() []*cobra.Command {
	create := quick(&cobra.Command{
		Use: "create NAME...", Short: "Create folders", Example: "  vouch admin folder create art audio", Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		return admin.Change(ctx, &wire.Change{CreateFolders: names})
	})
	rename := stepping(&cobra.Command{Use: "rename NAME NEW", Short: "Rename a folder, on every member too", Args: cobra.ExactArgs(2)},
		func(args []string) []*wire.AccessStep {
			return []*wire.AccessStep{{Verb: wire.AccessStep_RENAME_FOLDER, Folder: args[0], Name: args[1]}}
		})
	undelete := quick(&cobra.Command{Use: "undelete NAME [NEW]", Short: "Bring back a deleted folder, with its files and history and no members", Args: cobra.RangeArgs(1, 2)},
		func(ctx context.Context, admin *cluster.Admin, args []string) error {
			return admin.Undelete(ctx, args[0], args[len(args)-1])
		})
	return []*cobra.Command{
		create, rename, deleteFolderCommand(), undelete, listFoldersCommand(),
		thresholdCommand(), sharingCommand(), usageCommand(), quotaCommand(), dropHistoryCommand(), emptyCommand(),
	}
}

func deleteFolderCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Short: "Take a folder from all its members and free its name; it is kept for 90 days", Args: cobra.ExactArgs(1)}
	yes := cmd.Flags().BoolP("yes", "y", false, "do it without asking")
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		if !*yes && !cliutil.Confirm(cmd, fmt.Sprintf("Remove every member of %s, and delete it?", cliutil.Text(args[0]))) {
			return errors.New("nothing was changed: answer yes, or add --yes")
		}
		return promptly(ctx, func(ctx context.Context) error {
			return admin.DeleteFolder(ctx, args[0])
		})
	})
}

func listFoldersCommand() *cobra.Command {
	type row struct {
		Name    string     `json:"name"`
		Shard   uint32     `json:"shard"`
		Deleted *time.Time `json:"deleted,omitempty"`
	}
	cmd := &cobra.Command{Use: "list", Short: "List folders", Args: cobra.NoArgs}
	asJSON, deleted := cliutil.JSONFlag(cmd), cmd.Flags().Bool("deleted", false, "list the deleted ones instead")
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) (err error) {
		var folders []*wire.Folder
		headings := []string{"FOLDER", "SHARD"}
		if *deleted {
			folders, err = admin.DeletedFolders(ctx)
			headings = append(headings, "DELETED")
		} else {
			folders, err = readAll(ctx, &wire.ListRequest{}, admin.Meta.Folders, (*wire.FolderList).GetFolders)
		}
		if err != nil {
			return err
		}
		rows := convert(folders, func(f *wire.Folder) row { return row{f.Name, wire.ShardOf(f.Id), timeIfSet(f.DeletedNs)} })
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, headings,
			func(r row) []string {
				return []string{r.Name, fmt.Sprint(r.Shard), localTime(r.Deleted)}[:len(headings)]
			})
	})
}
