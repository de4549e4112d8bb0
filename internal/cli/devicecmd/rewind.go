package devicecmd

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/front/socket"
	"vouch/internal/rewind"
)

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
		plan, err := planRewind(cmd, at, device.RewindRequest{Path: at.path, To: when, Device: *only})
		if err != nil {
			return err
		}
		if err := printPlan(cmd, *asJSON, plan.List); err != nil {
			return err
		}
		changes := plan.Changes
		switch {
		case plan.IsEmpty():
			tell(cmd, "Nothing to undo since %s.", formatTime(when))
			return nil
		case *dryRun:
			tellLeft(cmd, plan.Left)
			return nil
		case changes == 0:
			tellLeft(cmd, plan.Left)
			return errTainted(plan.Left)
		}
		if !*yes && !cliutil.Confirm(cmd, fmt.Sprintf("Make %s, going back to %s?", count(changes, "change"), formatTime(when))) {
			return errors.New("nothing was changed: answer y, or pass --yes")
		}
		return applyPlan(cmd, at, plan)
	})
	return cmd
}

// listedRewind is a plan, and the folder that it is for.
type listedRewind struct {
	*rewind.List
	folder uint64
}

func planRewind(cmd *cobra.Command, at target, request device.RewindRequest) (listedRewind, error) {
	plan := listedRewind{List: &rewind.List{}}
	err := readPages(cmd, at, device.CallPlanRewind, request, nil, func(page device.Plan) error {
		plan.folder = page.Folder
		return plan.Add(page.Steps, page.Anew)
	})
	return plan, err
}

// printPlan lists the files that are left last, where a long list does not hide them.
func printPlan(cmd *cobra.Command, asJSON bool, plan *rewind.List) error {
	type row struct {
		Path   string `json:"path"`
		Change string `json:"change"`
		Left   string `json:"left,omitempty"`
	}
	list := cliutil.NewList(cmd.OutOrStdout(), asJSON, []string{"CHANGE", "PATH"}, func(r row) []string {
		if r.Left != "" {
			r.Change += " (" + r.Left + ")"
		}
		return []string{r.Change, r.Path}
	})
	var rows []row
	for page, err := range plan.From(0) {
		if err == nil && len(rows) > 0 {
			rows, err = rows[:0], list.Add(rows)
		}
		if err != nil {
			return err
		}
		for _, step := range page {
			if step.Left == "" {
				rows = append(rows, row{Path: string(step.Path), Change: step.Summary})
			}
		}
	}
	for _, step := range plan.Left {
		rows = append(rows, row{string(step.Path), step.Summary, step.Left})
	}
	if len(rows) > 0 {
		if err := list.Add(rows); err != nil {
			return err
		}
	}
	return list.End()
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

func applyPlan(cmd *cobra.Command, at target, plan listedRewind) error {
	var made atomic.Int64
	var pace pace
	stop := showEvery(cmd.Context(), cmd.ErrOrStderr(), func(context.Context) string {
		return pace.describe(made.Load(), int64(plan.Changes), humanize.Comma)
	})
	report, err := plan.Apply(func(page rewind.Plan, last bool) (rewind.Report, error) {
		report, err := device.CallRewind.Do(cmd.Context(), at.state, device.Plan{Folder: plan.folder, Steps: page, More: !last}, socket.Watcher{})
		return report, explain(at.state, err)
	}, func(done, _ int64) { made.Store(done) })
	if stop(); err != nil {
		return fmt.Errorf("%w\nThe same command makes the rest", err)
	}
	for _, setback := range report.Setbacks {
		tell(cmd, "%s: %s", cliutil.Text(string(setback.Path)), cliutil.Text(setback.Why))
	}
	tell(cmd, "Made %s.", count(report.Made, "change"))
	if report.Already > 0 {
		tell(cmd, "Someone else had made %s since the list.", count(report.Already, "change"))
	}
	tellLeft(cmd, plan.Left)
	if len(report.Setbacks) > 0 {
		return fmt.Errorf("%s could not be made as planned", count(len(report.Setbacks), "change"))
	}
	return errTainted(plan.Left)
}
