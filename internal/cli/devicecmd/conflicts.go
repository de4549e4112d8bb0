package devicecmd

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/rules/report"
)

func conflictsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "conflicts",
		Short:   "List conflict copies, and resolve them",
		Example: "  vouch conflicts\n  vouch conflicts resolve cover.psd --keep copy",
		Args:    cobra.NoArgs,
	}
	list := &cobra.Command{Use: "list", Short: "List conflict copies", Example: "  vouch conflicts list --json", Args: cobra.NoArgs}
	cmd.AddCommand(listingConflicts(list), resolveCommand())
	return listingConflicts(cmd)
}

func listingConflicts(cmd *cobra.Command) *cobra.Command {
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		conflicts, err := askDevice(cmd, device.CallConflicts, false)
		if err != nil {
			return err
		}
		if status, err := askDevice(cmd, device.CallStatus, false); err == nil && len(status.PartlyKnown) > 0 {
			cmd.PrintErrf("Names are on demand in %s, so this covers only the directories that have been used here.\n", cliutil.Text(strings.Join(status.PartlyKnown, ", ")))
		}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, conflicts, []string{"COPY", "ORIGINAL"},
			func(c report.Conflict) []string { return []string{c.Path, c.Original} })
	}
	return cmd
}

func resolveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "resolve PATH... --keep original|copy",
		Short: "Keep one side of a conflict",
		Long: `Keep one side of a conflict. PATH is a conflict copy, its original, or a directory for every conflict in it.
The other side stays in the history. To keep both, rename the copy.`,
		Example: "  vouch conflicts resolve cover.psd --keep original\n  vouch conflicts resolve renders --keep copy\n  vouch conflicts resolve 'cover (conflict from dev2 2027-01-05 1412).psd' --keep copy",
		Args:    cobra.MinimumNArgs(1),
	}
	sides, tags := []string{"original", "copy"}, ifFlag(cmd)
	keep := cmd.Flags().String("keep", "", "the `side` that takes the original's name: original or copy")
	_ = cmd.RegisterFlagCompletionFunc("keep", cobra.FixedCompletions(sides, cobra.ShellCompDirectiveNoFileComp))
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if !slices.Contains(sides, *keep) {
			return cliutil.Usagef("say which side to keep: --keep original or --keep copy")
		}
		return nil
	}
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		conflicts, err := ask(cmd, at.state, device.CallConflicts, false)
		if err != nil {
			return err
		}
		conflicts = conflictsAt(conflicts, at.path)
		if len(conflicts) == 0 {
			return fmt.Errorf("%s is not part of a conflict, and holds none", at.mounted(at.path))
		}
		if tags() != nil {
			named := report.Named{Path: at.path, If: tags()}
			isOther := func(c report.Conflict) bool { return c.Path != at.path || named.Check(c.Tag) != nil }
			if conflicts = slices.DeleteFunc(conflicts, isOther); len(conflicts) == 0 {
				return named.Check("")
			}
		}
		return resolveAllOf(cmd, at, conflicts, *keep == "copy")
	})
	return cmd
}

// conflictsAt returns those that a path is a side of, or else those beneath it.
// They come deepest first, so that resolving one does not move the rest.
func conflictsAt(all []report.Conflict, path string) []report.Conflict {
	found := slices.DeleteFunc(slices.Clone(all), func(c report.Conflict) bool { return path == "" || c.Path != path && c.Original != path })
	if len(found) == 0 {
		found = slices.DeleteFunc(all, func(c report.Conflict) bool { return path != "" && !strings.HasPrefix(c.Path, path+"/") })
	}
	slices.SortStableFunc(found, func(a, b report.Conflict) int { return strings.Count(b.Path, "/") - strings.Count(a.Path, "/") })
	return found
}

// resolveAllOf goes on past a conflict that needs a person's choice.
func resolveAllOf(cmd *cobra.Command, at target, conflicts []report.Conflict, keepCopy bool) error {
	copies, isCopy := map[string]int{}, map[string]bool{}
	for _, c := range conflicts {
		copies[c.Original], isCopy[c.Path] = copies[c.Original]+1, true
	}
	var failures []error
	for _, c := range conflicts {
		var err error
		switch {
		case cmd.Context().Err() != nil:
			return cmd.Context().Err()
		case keepCopy && c.Original != "" && copies[c.Original] > 1:
			err = fmt.Errorf("%s has %d conflict copies: name the one to keep, such as %s", c.Original, copies[c.Original], c.Path)
		case keepCopy && (isCopy[c.Original] || copies[c.Path] > 0):
			err = fmt.Errorf("%s is one of a chain of conflict copies: name the one to keep", c.Path)
		default:
			err = resolveConflict(cmd, at, c, keepCopy)
		}
		if err != nil {
			failures = append(failures, err)
		}
	}
	if len(conflicts) > 1 {
		tell(cmd, "Resolved %d of %s.", len(conflicts)-len(failures), count(len(conflicts), "conflict"))
	}
	return errors.Join(failures...)
}

// resolveConflict does through the mount what a person would.
func resolveConflict(cmd *cobra.Command, at target, conflict report.Conflict, keepCopy bool) error {
	if conflict.Original == "" {
		return fmt.Errorf("the original of %s is gone: rename or remove the copy", conflict.Path)
	}
	for _, side := range []string{conflict.Original, conflict.Path} {
		if side == conflict.Original && !keepCopy { // It is neither removed nor renamed.
			continue
		}
		if _, err := ask(cmd, at.state, device.CallRemovable, side); err != nil {
			return err
		}
	}
	switch {
	case !keepCopy:
		return removeSide(at, conflict.Path)
	case isDirectory(at.mounted(conflict.Path)) || isDirectory(at.mounted(conflict.Original)):
		if err := removeSide(at, conflict.Original); err != nil {
			return err
		}
	}
	return os.Rename(at.mounted(conflict.Path), at.mounted(conflict.Original))
}

// removeSide leaves a tree to a person, since it may hold ignored files, which have no history.
func removeSide(at target, path string) error {
	err := os.Remove(at.mounted(path))
	if errors.Is(err, syscall.ENOTEMPTY) {
		return fmt.Errorf("%s is a directory with files in it: move them out or remove them first", path)
	}
	return err
}

func isDirectory(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.IsDir()
}
