package admincmd

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/brake"
	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/wire"
)

func brakeCommands() []*cobra.Command {
	freeze := quick(&cobra.Command{
		Use: "freeze NAME...", Short: "Stop devices' commits in every folder; they keep their work", Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		return admin.Freeze(ctx, names, true)
	})
	thaw := quick(&cobra.Command{
		Use: "thaw NAME...", Short: "Let frozen devices send their work", Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		return admin.Freeze(ctx, names, false)
	})
	approve := quick(&cobra.Command{
		Use: "approve NAME [FOLDER...]", Short: "Have a device send the changes that the brake stopped", Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		stops, err := admin.StopsOf(ctx, args[0], args[1:])
		for i := 0; i < len(stops) && err == nil; i++ {
			err = admin.Approve(ctx, stops[i])
		}
		return err
	})
	return []*cobra.Command{freeze, thaw, approve, discardCommand(), heldCommand(), acceptCommand(), quarantineCommand()}
}

func discardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "discard NAME [FOLDER...]", Short: "Have a device quarantine the changes that the brake stopped",
		Long: "Have a device take back all that it has yet to send in the folders where the brake stopped it.\n" +
			"What it saved goes to its quarantine. A device that is offline does so when it returns.",
		Example: "  vouch admin device discard ana-laptop --undo", Args: cobra.MinimumNArgs(1),
	}
	undo := cmd.Flags().Bool("undo", false, "also rewind what it has done there since the harm began")
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		var stops []*wire.Brake
		if err := promptly(ctx, func(ctx context.Context) (err error) {
			stops, err = admin.StopsOf(ctx, args[0], args[1:])
			return err
		}); err != nil {
			return err
		}
		var left error
		elsewhere := map[string]*wire.Brake{}
		for _, stop := range stops {
			files, err := offerUndo(ctx, cmd, admin, stop, *undo) // First, while the device can add nothing to it.
			if err != nil {
				return err
			} else if files > 0 {
				left = errors.Join(left, fmt.Errorf("%d files in %q are not as they were", files, stop.FolderName))
			}
			left = errors.Join(left, tellEarlier(cmd, stop, *undo))
			left = errors.Join(left, promptly(ctx, func(ctx context.Context) error {
				found, err := admin.Discard(ctx, stop)
				for _, damage := range found {
					elsewhere[damage.FolderName] = damage
				}
				return err
			}))
		}
		for _, name := range slices.Sorted(maps.Keys(elsewhere)) {
			left = errors.Join(left, tellElsewhere(cmd, elsewhere[name], *undo))
		}
		return left
	})
}

// tellElsewhere leaves another folder's harm to the administrator, since the device has gone on working there.
func tellElsewhere(cmd *cobra.Command, damage *wire.Brake, undo bool) error {
	through, since := brake.Damage(damage)
	cmd.PrintErrf("%s: it did harm there too. To look at all since then: vouch rewind FOLDER --device %s --to %s\n",
		cliutil.Text(damage.FolderName), damage.Device, justBefore(since))
	if undo {
		return fmt.Errorf("%d harmful changes got through in %q too, and were not undone", through, damage.FolderName)
	}
	return nil
}

func justBefore(timeNs int64) string { return time.Unix(0, timeNs-1).UTC().Format(time.RFC3339Nano) }

// tellEarlier leaves harm from before a pause to the administrator, since undoing it takes back the work in between too.
func tellEarlier(cmd *cobra.Command, stop *wire.Brake, undo bool) error {
	earlier, grave := brake.Earlier(stop)
	if earlier > 0 {
		cmd.PrintErrf("%s: it also destroyed some files earlier. To look at all since then: vouch rewind FOLDER --device %s --to %s\n",
			cliutil.Text(stop.FolderName), stop.Device, justBefore(stop.FirstNs))
	}
	if undo && grave {
		return fmt.Errorf("%d harmful changes from before a pause got through in %q too, and were not undone", earlier, stop.FolderName)
	}
	return nil
}

// offerUndo returns how many files a rewind could not put back.
func offerUndo(ctx context.Context, cmd *cobra.Command, admin *cluster.Admin, stop *wire.Brake, undo bool) (int, error) {
	if brake.Through(stop) == 0 {
		return 0, nil
	}
	before := justBefore(stop.BeganNs)
	cmd.PrintErrf("%s: %d harmful changes got through, after %s.\n", cliutil.Text(stop.FolderName), brake.Through(stop), before)
	if !undo && !cliutil.Offer(cmd, "Undo all that the device has done there since then?") {
		cmd.PrintErrf("To undo them, rewind in the console, or on any writer: vouch rewind FOLDER --device %s --to %s\n", stop.Device, before)
		return 0, nil
	}
	report, left, err := admin.Undo(ctx, stop)
	if err != nil {
		return 0, err
	}
	for _, step := range left {
		cmd.PrintErrf("%s: left, because %s\n", cliutil.Text(string(step.Path)), cliutil.Text(step.Left))
	}
	for _, setback := range report.Setbacks {
		cmd.PrintErrf("%s: %s\n", cliutil.Text(string(setback.Path)), cliutil.Text(setback.Why))
	}
	cmd.PrintErrf("Made %d of %d changes as planned.\n", report.Made, report.Planned)
	return len(left.Tainted()) + len(report.Setbacks), nil
}

func thresholdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "threshold FOLDER [FILES|default]", Short: "Show or set how many files a device may destroy in a day before the brake stops it",
		Long: fmt.Sprintf("Show or set how many files that others wrote a device may destroy in a day. A scrambled file counts as %d.\n"+
			"The default is %d. A device that is stopped already still needs approving.", brake.Scrambled, brake.DefaultThreshold),
		Example: "  vouch admin folder threshold renders 100000", Args: cobra.RangeArgs(1, 2),
	}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		var files uint64
		if len(args) == 2 && args[1] != "default" {
			var err error
			if files, err = strconv.ParseUint(args[1], 10, 32); err != nil || files == 0 || files > brake.MaxThreshold {
				return cliutil.Usagef("%q is neither \"default\" nor a number from 1 to %d", args[1], brake.MaxThreshold)
			}
		}
		folder, err := admin.Meta.Folder(ctx, args[0])
		if err != nil {
			return err
		} else if len(args) == 2 {
			return admin.SetThreshold(ctx, folder, uint32(files))
		}
		reply, err := admin.Meta.Brake(ctx, &wire.BrakeRequest{Folder: folder.Id})
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), reply.Threshold)
		}
		return err
	})
}
