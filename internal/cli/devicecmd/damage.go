package devicecmd

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/quarantine"
)

func acceptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "accept PATH...",
		Short:   "Publish a held, still-open or once-ignored file as it stands, or all in a directory",
		Long:    "Publish a held, still-open or once-ignored file as it stands, or settle the doubt on one. For a directory, do so for all in it that `vouch status` lists.",
		Example: "  vouch accept render.mov",
		Args:    cobra.MinimumNArgs(1),
	}
	tags, marks := ifFlag(cmd), cmd.Flags().Bool("marks", false, "only settle marks of doubt and notices, and publish nothing")
	cmd.MarkFlagsMutuallyExclusive("if", "marks")
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) (err error) {
		switch {
		case tags() != nil:
			_, err = ask(cmd, at.state, device.CallAcceptIf, report.Named{Path: at.path, If: tags()})
		case *marks:
			_, err = ask(cmd, at.state, device.CallAcceptMarks, at.path)
		default:
			_, err = ask(cmd, at.state, device.CallAccept, at.path)
		}
		return err
	})
	return cmd
}

// ifFlag gives nil only without the flag, so that an empty one fits nothing.
func ifFlag(cmd *cobra.Command) func() []string {
	tags := cmd.Flags().String("if", "", "act only on what still has one of these `tags`, which vouch status and the buttons give")
	return func() []string {
		if !cmd.Flags().Changed("if") {
			return nil
		}
		return strings.Split(*tags, ",")
	}
}

func scrubCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "scrub",
		Short:   "Check every stored file now, and repair it",
		Long:    "Check every stored file against the write record, past the page cache, and repair it.\nThe exit status is 1 only if damage remains.",
		Example: "  vouch scrub",
		Args:    cobra.NoArgs,
	}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		result, err := askDevice(cmd, device.CallScrub, false)
		if err != nil {
			return err
		}
		if result.Damaged = append([]report.Problem{}, result.Damaged...); *asJSON {
			err = cliutil.PrintJSON(cmd.OutOrStdout(), result)
		} else {
			fmt.Fprintf(cmd.OutOrStdout(), "Checked %s (%s): %d repaired, %s quarantined.\n",
				count(result.Files, "file"), formatBytes(result.Bytes), result.Repaired, count(result.Strays, "stray"))
			printProblems(cmd.OutOrStdout(), result.Damaged)
		}
		if len(result.Damaged) > 0 {
			return fmt.Errorf("damage remains in %s", count(len(result.Damaged), "file"))
		}
		return err
	}
	return cmd
}

func quarantineCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "quarantine", Short: "See what the device has set aside"}
	list := &cobra.Command{Use: "list", Short: "List what is in quarantine, oldest first", Example: "  vouch quarantine list", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(list)
	list.RunE = func(cmd *cobra.Command, _ []string) error {
		items, err := askDevice(cmd, device.CallQuarantine, false)
		if err != nil {
			return err
		}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, items, []string{"ID", "TIME", "SIZE", "PATH", "REASON"}, func(item quarantine.Item) []string {
			return []string{item.ID, formatTime(item.Time), formatBytes(item.Size), item.Path, item.Reason}
		})
	}
	cmd.AddCommand(list, releaseCommand(), dropCommand())
	return cmd
}

func dropCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drop ID... | --all", Short: "Delete items for good", ValidArgsFunction: completeItems,
		Example: "  vouch quarantine drop 9f2c41d07be3\n  vouch quarantine drop --all",
	}
	all := cmd.Flags().Bool("all", false, "every item, including any that is the only copy of some work")
	cmd.RunE = func(cmd *cobra.Command, ids []string) (failures error) {
		if *all == (len(ids) > 0) {
			return cliutil.Usagef("name the items to drop, or else give --all")
		}
		found, err := findDevice(cmd)
		if err != nil {
			return err
		}
		if *all {
			items, err := ask(cmd, found.state, device.CallQuarantine, false)
			if err != nil {
				return err
			}
			for _, item := range items {
				ids = append(ids, item.ID)
			}
		}
		dropped := 0
		for _, id := range ids {
			if _, err := ask(cmd, found.state, device.CallDrop, id); err == nil {
				dropped++
			} else if failures = errors.Join(failures, err); cmd.Context().Err() != nil {
				break
			}
		}
		if *all {
			tell(cmd, "Dropped %s.", count(dropped, "item"))
		}
		return failures
	}
	return cmd
}

func completeItems(cmd *cobra.Command, _ []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	items, _ := askDevice(cmd, device.CallQuarantine, false)
	var ids []cobra.Completion
	for _, item := range items {
		ids = append(ids, cobra.CompletionWithDesc(item.ID, cliutil.Text(item.Path)))
	}
	return ids, cobra.ShellCompDirectiveNoFileComp
}

func releaseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore ID [--to PATH]",
		Short: "Save an item's bytes back into the folder",
		Long: `Save an item's bytes under its old name, as a new revision that syncs like any other.
Look at them first: the list gives their place on disk. The item stays until it is dropped.`,
		Example: "  vouch quarantine restore 9f2c41d07be3\n  vouch quarantine restore 9f2c41d07be3 --to ~/Desktop/torn.psd",
		Args:    cobra.ExactArgs(1), ValidArgsFunction: completeItems,
	}
	to := cmd.Flags().String("to", "", "save them at this new `path` instead")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cmd.Flags().Changed("to") && *to == "" {
			return cliutil.Usagef("--to is empty: name a new path, or leave it out")
		}
		found, err := findDevice(cmd)
		if err != nil {
			return err
		}
		items, err := ask(cmd, found.state, device.CallQuarantine, false)
		if err != nil {
			return err
		}
		var replaced report.Occupant
		i := slices.IndexFunc(items, func(item quarantine.Item) bool { return item.ID == args[0] })
		if i < 0 {
			return fmt.Errorf("%q: %w", args[0], quarantine.ErrNotFound)
		}
		if items[i].IsFragment() {
			whole, err := ask(cmd, found.state, device.CallComplete, args[0])
			if err != nil {
				return fmt.Errorf("it holds only parts of %s, and could not be completed: %w. The parts are at %s", items[i].Path, err, items[i].File)
			}
			items[i] = whole
		}
		item := items[i]
		switch {
		case *to != "" && exists(*to):
			return fmt.Errorf("%s already exists", *to)
		case *to == "":
			item = ownerOf(item, items)
			if replaced, err = ask(cmd, found.state, device.CallOccupant, item.Path); err != nil {
				return err
			}
			if *to, err = homeOf(item, replaced, found); err != nil {
				return err
			}
		}
		if err := copyWithJournals(item, items, *to); err != nil {
			return err
		}
		if len(journalsOf(item, items)) > 0 {
			tell(cmd, "The database and its journal are restored together. Open and close it with SQLite, which recovers it.")
		}
		if replaced.Author != "" {
			tell(cmd, "It replaces what %s saved at %s, which history keeps.", cliutil.Text(replaced.Author), formatTime(replaced.Time))
		}
		tell(cmd, "Saved as %s. When you no longer need the item: vouch quarantine drop %s", cliutil.Text(*to), args[0])
		return nil
	}
	return cmd
}
