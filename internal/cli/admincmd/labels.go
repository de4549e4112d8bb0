package admincmd

import (
	"context"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/label"
	"vouch/internal/wire"
)

func labelCommands() []*cobra.Command {
	list := &cobra.Command{Use: "list FOLDER", Short: "List a folder's labels, oldest first", Args: cobra.ExactArgs(1)}
	asJSON := cliutil.JSONFlag(list)
	remove := &cobra.Command{
		Use: "remove FOLDER NAME...", Short: "Remove labels, and for good whatever only they keep", Example: "  vouch admin label remove film delivery-3", Args: cobra.MinimumNArgs(2),
	}
	return []*cobra.Command{
		quick(list, func(ctx context.Context, admin *cluster.Admin, args []string) error {
			folder, err := admin.Meta.Folder(ctx, args[0])
			if err != nil {
				return err
			}
			labels, err := admin.Meta.Labels(ctx, &wire.LabelsRequest{Folder: folder.Id})
			if err != nil {
				return err
			}
			return cliutil.PrintList(list.OutOrStdout(), *asJSON, label.Rows(labels), label.Headings, label.Row.Cells)
		}),
		long(remove, func(ctx context.Context, admin *cluster.Admin, args []string) error {
			admin.Meta.GiveUpAfter(answerTimeout)
			folder, err := admin.Meta.Folder(ctx, args[0])
			if err != nil {
				return err
			}
			return admin.RemoveLabels(ctx, folder, args[1:])
		}),
	}
}
