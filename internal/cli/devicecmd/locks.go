package devicecmd

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/rules/report"
	"vouch/internal/wire"
)

func lockCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "lock PATH...",
		Short: "Keep other devices from changing a file, or taking a name",
		Long: `Lock a file until ` + "`vouch unlock`" + `. Other devices can read it, but not change, move or delete it.
It returns once the file's newest revision can be read here. If another device has the lock, it names that device and exits 1.
A directory or an absent name can be locked too. That leaves what is in the directory free.`,
		Example: "  vouch lock cover.psd\n  vouch lock renders/v003 && mkdir renders/v003",
		Args:    cobra.MinimumNArgs(1),
		RunE: eachPath(naming(func(cmd *cobra.Command, at target) error {
			isAbsent, err := ask(cmd, at.state, device.CallLock, at.path)
			if err == nil && isAbsent {
				tell(cmd, "%s does not exist yet, and its name is now locked", cliutil.Text(at.path))
			}
			return err
		})),
	}
}

func unlockCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "unlock PATH...",
		Short:   "Release this device's lock on a file",
		Long:    "Release a lock, once this device's saves of the file are acknowledged.",
		Example: "  vouch unlock cover.psd",
		Args:    cobra.MinimumNArgs(1),
		RunE: eachPath(naming(func(cmd *cobra.Command, at target) error {
			held, err := ask(cmd, at.state, device.CallUnlock, at.path)
			if err == nil && !held {
				tell(cmd, "%s was not locked", cliutil.Text(at.path))
			}
			return err
		})),
	}
}

// naming says which command and path an error is about.
func naming(do func(*cobra.Command, target) error) func(*cobra.Command, target) error {
	return func(cmd *cobra.Command, at target) error {
		if err := do(cmd, at); err != nil {
			return fmt.Errorf("%s %s: %w", cmd.Name(), cliutil.Text(at.path), err)
		}
		return nil
	}
}

type lockRow struct {
	report.Lock
	PathBytes []byte `json:"path_base64,omitempty"`
}

func locksCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "locks [PATH]",
		Short:   "List the locked files, and who holds each",
		Example: "  vouch locks\n  vouch locks ~/Vouch/shared/art --json",
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		at, err := findDevice(cmd)
		if len(args) == 1 {
			at, err = findPath(cmd, args[0])
		}
		if err != nil {
			return err
		}
		list, err := ask(cmd, at.state, device.CallLocks, false)
		if err != nil {
			return err
		}
		if list.Stale != "" {
			tell(cmd, "these are the locks as last heard of, because %s", cliutil.Text(list.Stale))
		}
		var beneath []lockRow
		for _, l := range list.Locks {
			if at.path == "" || strings.HasPrefix(l.Path+"/", at.path+"/") {
				beneath = append(beneath, lockRow{l, exactBytes(l.Path)})
			}
		}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, beneath, []string{"PATH", "DEVICE", "SINCE", "UNTIL"}, func(l lockRow) []string {
			until := map[bool]string{false: "unlocked", true: "closed"}[l.Automatic]
			return []string{l.Path, wire.Author(l.User, l.Device), l.Since.Local().Format(time.DateTime), until}
		})
	}
	return cmd
}

// printLocks is the part of a status that says who holds what.
func printLocks(out io.Writer, s device.Status) {
	const shown = 5
	label := "locked"
	for _, lock := range s.Locks[:min(len(s.Locks), shown)] {
		fmt.Fprintf(out, "  %-12s %s, by %s\n", label, cliutil.Text(lock.Path), cliutil.Text(wire.Author(lock.User, lock.Device)))
		label = ""
	}
	if s.Locked > shown {
		fmt.Fprintf(out, "  %-12s and %d more: see `vouch locks`\n", label, s.Locked-shown)
	}
}
