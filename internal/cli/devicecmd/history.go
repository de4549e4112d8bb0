package devicecmd

import (
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/rules/report"
	"vouch/internal/rewind"
	"vouch/internal/wire"
)

// shortID is how much of a revision's id a table shows. Commands take any unique prefix.
const shortID = 12

func logCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "log PATH",
		Short:   "List the revisions of a file or a directory",
		Long:    "List revisions, oldest first. For a directory, that is of everything in it, deleted files too.",
		Example: "  vouch log cover.psd\n  vouch log ~/Vouch/shared --last 20 --json",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := cliutil.JSONFlag(cmd)
	last := cmd.Flags().Uint32P("last", "n", 0, "list only this `many` of the newest")
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		yieldTerminal(cmd)
		headings := []string{"REVISION", "TIME", "DEVICE", "SIZE", "CHANGE", "PATH"}
		list := cliutil.NewList(cmd.OutOrStdout(), *asJSON, headings, func(v device.Version) []string {
			if v.Doubt != "" {
				v.Change += " (doubt: " + v.Doubt + ")"
			}
			if v.Coming {
				v.Change += " (coming)"
			}
			return []string{v.Revision[:shortID], rewind.Keeping(v.Time.Local()), wire.Author(v.User, v.Device), humanize.IBytes(v.Size), v.Change, v.Path}
		})
		if err := readLog(cmd, at, int(*last), list.Add); err != nil {
			return err
		}
		return list.End()
	})
	return cmd
}

// readLog uses each page as it comes, since a folder may have millions of revisions.
func readLog(cmd *cobra.Command, at target, last int, use func([]device.Version) error) error {
	pages, sink := io.Pipe()
	defer pages.Close()
	go func() {
		_, err := askInto(cmd, sink, at.state, device.CallLog, device.LogRequest{Path: at.path, Last: last}, humanize.Comma)
		sink.CloseWithError(cmp.Or(err, errEndOfLog))
	}()
	for decoder := gob.NewDecoder(pages); ; {
		var page []device.Version
		err := decoder.Decode(&page)
		if errors.Is(err, errEndOfLog) {
			return nil
		} else if err == nil {
			err = use(page)
		}
		if err != nil {
			return err
		}
	}
}

var errEndOfLog = errors.New("the log has ended")

func revisionFlag(cmd *cobra.Command) *string {
	id := cmd.Flags().StringP("revision", "r", "", "the revision's `id` from vouch log, or its first digits")
	_ = cmd.RegisterFlagCompletionFunc("revision", completeRevisions)
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		if cmd.Flags().Changed("revision") && *id == "" {
			return cliutil.Usagef("--revision is empty: take an id from `vouch log`")
		}
		return nil
	}
	return id
}

// completeRevisions offers the newest first.
func completeRevisions(cmd *cobra.Command, args []string, _ string) (ids []cobra.Completion, _ cobra.ShellCompDirective) {
	_ = eachPath(func(cmd *cobra.Command, at target) error {
		return readLog(cmd, at, 50, func(versions []device.Version) error {
			for _, v := range slices.Backward(versions) {
				ids = append(ids, cobra.CompletionWithDesc(v.Revision[:shortID], fmt.Sprint(formatTime(v.Time), ", ", v.Change, " by ", cliutil.Text(v.Device))))
			}
			return nil
		})
	})(cmd, args)
	return ids, cobra.ShellCompDirectiveNoFileComp | cobra.ShellCompDirectiveKeepOrder
}

func catCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cat PATH --revision ID",
		Short:   "Print a revision, fetched from the servers",
		Example: "  vouch cat notes.md --revision 3f9c01ab | diff - notes.md",
		Args:    cobra.ExactArgs(1),
	}
	revision := revisionFlag(cmd)
	_ = cmd.MarkFlagRequired("revision")
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		yieldTerminal(cmd)
		_, err := ask(cmd, at.state, device.CallCat, device.RevisionRequest{Path: at.path, Revision: *revision})
		return err
	})
	return cmd
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore PATH... [--revision ID]",
		Short: "Bring back a revision, or a deleted file or tree",
		Long: `Save an earlier revision's content as a new revision. Without --revision,
bring back a deleted file or directory as it was just before the deletion.`,
		Example: "  vouch restore cover.psd --revision 3f9c01ab\n  vouch restore ~/Vouch/shared/deleted-project",
		Args: func(cmd *cobra.Command, args []string) error {
			if cmd.Flags().Changed("revision") {
				return cobra.ExactArgs(1)(cmd, args)
			}
			return cobra.MinimumNArgs(1)(cmd, args)
		},
	}
	revision, tags := revisionFlag(cmd), ifFlag(cmd)
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		switch hasRevision := cmd.Flags().Changed("revision"); {
		case tags() != nil && !hasRevision:
			return cliutil.Usagef("--if needs --revision: copy the command from `vouch status`")
		case tags() != nil:
			_, err := ask(cmd, at.state, device.CallRestoreIf, device.UndoRequest{Named: report.Named{Path: at.path, If: tags()}, Revision: *revision})
			return err
		case hasRevision:
			_, err := ask(cmd, at.state, device.CallRestore, device.RevisionRequest{Path: at.path, Revision: *revision})
			return err
		}
		plan, err := ask(cmd, at.state, device.CallPlanRewind, device.RewindRequest{Path: at.path})
		// A directory that everyone else has lost stays here if it holds an ignored file.
		bringsBack := slices.ContainsFunc(plan.Steps, func(s *wire.RewindStep) bool {
			return string(s.Path) == at.path && len(s.Ops) > 0 && s.Ops[0].Kind == wire.Kind_DIRECTORY
		})
		if !bringsBack && exists(at.mounted(at.path)) && at.linkAbove(at.path) == "" {
			return cliutil.Usagef("%s is not deleted: name a --revision from `vouch log`, or use `vouch rewind`", at.path)
		} else if err != nil {
			return err
		}
		if len(plan.Steps) == 0 {
			return fmt.Errorf("no deletion of %s is on record", at.path)
		}
		for _, step := range plan.Steps.Left() {
			tell(cmd, "%s: %s", cliutil.Text(string(step.Path)), cliutil.Text(step.Left))
		}
		return applyPlan(cmd, at, plan)
	})
	return cmd
}

func rewindCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rewind FOLDER --to TIME [--device NAME]",
		Short: "Take a folder or a directory back to an earlier time",
		Long: `Take a folder, or a directory in it, back to an earlier time. It lists the changes
and asks before making them. A rewind adds revisions and erases none, so another can undo it.
It also lists each file that it cannot put back as it was, and says why.

TIME is RFC 3339, a local "2027-01-05 14:30" or "2027-01-05", or an age such as 90m or 3d.`,
		Example: `  vouch rewind shared --to 2h
  vouch rewind shared --to "2027-01-05 09:00" --device laptop7 --yes`,
		Args: cobra.ExactArgs(1),
	}
	to := cmd.Flags().String("to", "", "the `time` to go back to")
	_ = cmd.MarkFlagRequired("to")
	only := cmd.Flags().String("device", "", "undo only what the device with this `name` did")
	yes := cmd.Flags().BoolP("yes", "y", false, "make the changes without asking")
	dryRun := cmd.Flags().BoolP("dry-run", "n", false, "only list the changes")
	cmd.MarkFlagsMutuallyExclusive("yes", "dry-run")
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) error {
		when, err := cliutil.ParseTime(*to, time.Now())
		if err != nil {
			return cliutil.Usagef("--to: %w", err)
		}
		if time.Until(when) > time.Minute { // The servers' clocks may be a little ahead.
			return cliutil.Usagef("--to: %s is in the future", formatTime(when))
		}
		if cmd.Flags().Changed("device") && *only == "" {
			return cliutil.Usagef("--device is empty: name a device, or leave it out to undo everyone's changes")
		}
		plan, err := ask(cmd, at.state, device.CallPlanRewind, device.RewindRequest{Path: at.path, To: when, Device: *only})
		if err != nil {
			return err
		}
		if err := printPlan(cmd, *asJSON, plan.Steps); err != nil {
			return err
		}
		changes := len(plan.Steps.Changes())
		switch {
		case len(plan.Steps) == 0:
			tell(cmd, "Nothing to undo since %s.", formatTime(when))
			return nil
		case *dryRun:
			tellLeft(cmd, plan.Steps)
			return nil
		case changes == 0:
			tellLeft(cmd, plan.Steps)
			return errTainted(plan.Steps)
		}
		if !*yes && !cliutil.Confirm(cmd, fmt.Sprintf("Make %s, going back to %s?", count(changes, "change"), formatTime(when))) {
			return errors.New("nothing was changed: answer y, or pass --yes")
		}
		return applyPlan(cmd, at, plan)
	})
	return cmd
}

// printPlan lists the files that are left last, where a long list does not hide them.
func printPlan(cmd *cobra.Command, asJSON bool, plan rewind.Plan) error {
	type row struct {
		Path   string `json:"path"`
		Change string `json:"change"`
		Left   string `json:"left,omitempty"`
	}
	var whole, left []row
	for _, step := range plan {
		if r := (row{string(step.Path), step.Summary, step.Left}); r.Left == "" {
			whole = append(whole, r)
		} else {
			left = append(left, r)
		}
	}
	return cliutil.PrintList(cmd.OutOrStdout(), asJSON, append(whole, left...), []string{"CHANGE", "PATH"}, func(r row) []string {
		if r.Left != "" {
			r.Change += " (" + r.Left + ")"
		}
		return []string{r.Change, r.Path}
	})
}

func tellLeft(cmd *cobra.Command, plan rewind.Plan) {
	if left := len(plan.Left()); left > 0 {
		tell(cmd, "%s above cannot be put back whole. See `vouch log PATH` and `vouch restore`.", count(left, "file"))
	}
}

func errTainted(plan rewind.Plan) error {
	if tainted := len(plan.Tainted()); tainted > 0 {
		return fmt.Errorf("%s may still hold what was to be undone, under a colleague's save or a lock", count(tainted, "file"))
	}
	return nil
}

func applyPlan(cmd *cobra.Command, at target, plan device.Plan) error {
	report, err := askInto(cmd, io.Discard, at.state, device.CallRewind, plan, humanize.Comma)
	if err != nil {
		return err
	}
	for _, setback := range report.Setbacks {
		tell(cmd, "%s: %s", cliutil.Text(string(setback.Path)), cliutil.Text(setback.Why))
	}
	tell(cmd, "Made %s.", count(report.Made, "change"))
	if report.Already > 0 {
		tell(cmd, "Someone else had made %s since the list.", count(report.Already, "change"))
	}
	tellLeft(cmd, plan.Steps)
	if len(report.Setbacks) > 0 {
		return fmt.Errorf("%s could not be made as planned", count(len(report.Setbacks), "change"))
	}
	return errTainted(plan.Steps)
}
