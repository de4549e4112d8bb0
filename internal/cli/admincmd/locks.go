package admincmd

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/wire"
)

func lockCommands() []*cobra.Command { return []*cobra.Command{listLocksCommand(), breakLockCommand()} }

func listLocksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list [FOLDER[/PATH]]",
		Short:   "List locks, and who holds each",
		Example: "  vouch admin lock list\n  vouch admin lock list film/shots --device ana-laptop",
		Args:    cobra.MaximumNArgs(1),
	}
	device := cmd.Flags().String("device", "", "only those of this `device`")
	asJSON := cliutil.JSONFlag(cmd)
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		locks, err := admin.Locks(ctx, lockPath(args), *device)
		if err != nil {
			return err
		}
		type row struct {
			Path      string    `json:"path"`
			Device    string    `json:"device"`
			User      string    `json:"user"`
			Since     time.Time `json:"since"`
			Automatic bool      `json:"automatic"`
		}
		rows := convert(locks, func(l cluster.Lock) row {
			return row{l.Path, l.Device, l.User, time.Unix(0, l.TimeNs).UTC(), l.Automatic}
		})
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, []string{"PATH", "DEVICE", "SINCE", "TAKEN BY"}, func(r row) []string {
			return []string{r.Path, wire.Author(r.User, r.Device), r.Since.Format(time.RFC3339), map[bool]string{false: "command", true: "opening"}[r.Automatic]}
		})
	})
}

func lockPath(args []string) string { return strings.Trim(strings.Join(args, ""), "/") }

func breakLockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "break [FOLDER/PATH]",
		Short: "End a lock without its holder's word",
		Long: `End a file's lock or, with --device, all that one device holds at or beneath a path.
The holder loses no work: a save that it has yet to send becomes a conflict copy if another device gets there first.`,
		Example: "  vouch admin lock break film/shots/010.blend\n  vouch admin lock break --device ana-laptop",
		Args:    cobra.MaximumNArgs(1),
	}
	device := cmd.Flags().String("device", "", "every lock of this `device`")
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		path := lockPath(args)
		if path == "" && *device == "" {
			return cliutil.Usagef("name a file, or a device with --device")
		}
		locks, err := admin.Locks(ctx, path, *device)
		switch {
		case err != nil:
			return err
		case len(locks) == 0:
			return errors.New("there is no such lock: see `vouch admin lock list`")
		case *device == "" && locks[0].Path == path:
			locks = locks[:1] // A directory's own.
		case *device == "":
			return fmt.Errorf("%s is a directory: name one file in it, or whose locks to break with --device", path)
		}
		for _, lock := range locks {
			if err := admin.BreakLock(ctx, lock); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Broke the lock of %s on %s.\n", lock.Device, cliutil.Text(lock.Path))
		}
		return nil
	})
}
