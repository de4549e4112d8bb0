package devicecmd

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/rules/report"
	"vouch/internal/rewind"
)

func approveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve FOLDER...",
		Short: "Send the changes that the brake stopped",
		Long: `Send the changes that the brake stopped, and all others made in the folder so far.
Later changes count towards the brake afresh.`,
		Example: "  vouch approve ~/Vouch/shared && vouch wait",
		Args:    cobra.MinimumNArgs(1),
	}
	tags := ifFlag(cmd)
	cmd.RunE = eachTree(func(cmd *cobra.Command, at target) error {
		if err := checkStop(cmd, at, tags()); err != nil {
			return err
		}
		decision, err := ask(cmd, at.state, device.CallApprove, at.path)
		if decision.Released {
			tell(cmd, "%s: approved. The changes are on their way.", cliutil.Text(at.path))
		} else if err == nil {
			tell(cmd, "%s: nothing is braked.", cliutil.Text(at.path))
		}
		if decision.Through+decision.Earlier > 0 {
			tell(cmd, "What reached the others before the brake came on stays, unless you have undone it. If some was not meant, narrow this to its path:\n%s",
				rewindLine(at, decision, decision.First))
		}
		return err
	})
	return cmd
}

// checkStop fails if tags are given, and the folder's stop has none of them.
func checkStop(cmd *cobra.Command, at target, tags []string) error {
	if tags == nil {
		return nil
	}
	status, err := ask(cmd, at.state, device.CallStatus, false)
	if err != nil {
		return err
	}
	tag := ""
	for _, problem := range status.Problems {
		if problem.Kind == report.Braked && problem.Path == at.path {
			tag = problem.Tag
		}
	}
	return report.Named{Path: at.path, If: tags}.Check(tag)
}

func discardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "discard PATH...",
		Short: "Quarantine a held or braked file, or all in a directory, and go back to the last save",
		Long: `Quarantine a held or braked file, or all in a directory, and go back to the last save.
A deletion that the brake stopped is taken back too, and so is a save that waits for room on the servers, or for write access.
On a path that has been deleted, it withdraws the new files there that have yet to be sent.

This also offers to undo the changes that reached the others before the brake came on: those
under the path, or all in the folder once nothing there is braked. The brake is then off.`,
		Example: "  vouch discard render.mov\n  vouch discard ~/Vouch/shared --undo",
		Args:    cobra.MinimumNArgs(1),
	}
	undo := cmd.Flags().Bool("undo", false, "also undo what got past the brake, without asking")
	tags, stopped := ifFlag(cmd), false
	var named []target
	discard := eachTree(func(cmd *cobra.Command, at target) error {
		if tags() != nil && !*undo {
			_, err := ask(cmd, at.state, device.CallDiscardIf, report.Named{Path: at.path, If: tags()})
			return err
		}
		if err := checkStop(cmd, at, tags()); err != nil {
			return err
		}
		decision, err := ask(cmd, at.state, device.CallDiscard, at.path)
		named = append(named, at)
		if decision.Discarded > 0 {
			tell(cmd, "Discarded the waiting changes to %s. What they saved is in quarantine.", count(decision.Discarded, "file"))
		}
		if err == nil && decision.Discarded == 0 && !decision.WasHeld {
			tell(cmd, "%s: nothing there is held or braked.", cliutil.Text(at.path))
		}
		if decision.Left > 0 {
			tell(cmd, "Still braked: %s.", count(decision.Left, "file"))
		}
		if stopped = stopped || decision.Stopped; *undo && err == nil && decision.Left > 0 && !decision.Stopped {
			return errors.New("nothing was undone, since the servers did not say what got through: run this again when connected")
		}
		if err != nil {
			return err
		}
		// While other changes are braked, an undo keeps to the path, since those may build on what got through elsewhere.
		if decision.Released {
			at.path, _, _ = strings.Cut(at.path, "/")
		}
		return errors.Join(offerUndo(cmd, at, decision, *undo), tellEarlier(cmd, at, decision, *undo), tellElsewhere(cmd, at, decision, *undo))
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := discard(cmd, args); err != nil || !*undo {
			return err
		} else if stopped {
			return stopsElsewhere(cmd, named)
		}
		return errors.New("nothing was undone, since the brake was not on: see `vouch rewind`")
	}
	return cmd
}

// stopsElsewhere fails if the device is stopped in another folder than those named, where its harm still stands.
func stopsElsewhere(cmd *cobra.Command, named []target) (left error) {
	status, err := ask(cmd, named[0].state, device.CallStatus, false)
	if err != nil {
		return err
	}
	for _, problem := range status.Problems {
		isNamed := func(at target) bool { return strings.HasPrefix(at.path+"/", problem.Path+"/") }
		if problem.Kind == report.Braked && !slices.ContainsFunc(named, isNamed) {
			left = errors.Join(left, fmt.Errorf("this device is stopped in %q too, where nothing was undone: discard or approve that as well", problem.Path))
		}
	}
	return left
}

// rewindLine is the command that undoes what the device has done at a path from a time on.
func rewindLine(at target, d device.Decision, from time.Time) string {
	path := "'" + strings.ReplaceAll(filepath.Join(at.mount, at.path), "'", `'\''`) + "'"
	return fmt.Sprintf("  vouch rewind %s --device %s --to %s", path, d.Device, from.Add(-1).UTC().Format(time.RFC3339Nano))
}

// tellEarlier leaves harm from before a pause to the person, since undoing it takes back the work in between too.
func tellEarlier(cmd *cobra.Command, at target, d device.Decision, undo bool) error {
	if d.Earlier == 0 && (d.Through == 0 || !d.First.Before(d.Began)) {
		return nil
	}
	tell(cmd, "This device also destroyed some files earlier. To look at all since then:\n%s", rewindLine(at, d, d.First))
	if undo && d.EarlierIsGrave {
		return fmt.Errorf("%s from before a pause reached the others too, and were not undone", count(int(d.Earlier), "harmful change"))
	}
	return nil
}

// tellElsewhere leaves other folders' harm to the person, since the device has gone on working there.
func tellElsewhere(cmd *cobra.Command, at target, d device.Decision, undo bool) (left error) {
	for _, damage := range d.Elsewhere {
		at.path = damage.Folder
		tell(cmd, "This device did harm in %s too. To look at all since then:\n%s", cliutil.Text(damage.Folder), rewindLine(at, d, damage.Since))
		left = errors.Join(left, fmt.Errorf("%s got through in %q too, and were not undone", count(int(damage.Through), "harmful change"), damage.Folder))
	}
	if d.ElsewhereUnknown {
		left = errors.Join(left, errors.New("the servers did not say what got through in every other folder: see `vouch log`"))
	}
	if !undo {
		return nil
	}
	return left
}

func offerUndo(cmd *cobra.Command, at target, d device.Decision, undo bool) error {
	if d.Through == 0 {
		return nil
	}
	later := rewindLine(at, d, d.Began)
	tell(cmd, "%s in the folder reached the others before the brake came on, beginning at %s.", count(int(d.Through), "harmful change"), formatTime(d.Began))
	if !undo && !cliutil.Offer(cmd, fmt.Sprintf("Undo all that this device has done in %s since then?", cliutil.Text(at.path))) {
		tell(cmd, "To undo those in %s:\n%s", cliutil.Text(at.path), later)
		return nil
	}
	plan, err := planRewind(cmd, at, device.RewindRequest{Path: at.path, To: d.Began.Add(-1), Device: d.Device})
	if err != nil {
		return fmt.Errorf("%w\nTo undo them later:\n%s", err, later)
	}
	if len(plan.Left) > 0 {
		if err := printPlan(cmd, false, &rewind.List{Left: plan.Left}); err != nil {
			return err
		}
	}
	return applyPlan(cmd, at, plan)
}
