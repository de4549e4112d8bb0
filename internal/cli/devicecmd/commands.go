// Package devicecmd holds the commands that people run on a device.
package devicecmd

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/device/front/socket"
)

// Commands returns every device command.
func Commands() []*cobra.Command {
	commands := []*cobra.Command{
		enrolCommand(), runCommand(), keepCommand(), lendExitsCommand(),
		statusCommand(), waitCommand(), pauseCommand(), resumeCommand(), limitCommand(), doctorCommand(), notifyCommand(),
		logCommand(), catCommand(), restoreCommand(), rewindCommand(), labelCommand(), conflictsCommand(),
		acceptCommand(), approveCommand(), discardCommand(), scrubCommand(), quarantineCommand(),
		pinCommand(), unpinCommand(), evictCommand(), forgetCommand(), usageCommand(), ignoredCommand(), folderUsageCommand(),
		lockCommand(), unlockCommand(), locksCommand(), watchCommand(), linkCommand(),
	}
	return withState(commands...)
}

func withState(commands ...*cobra.Command) []*cobra.Command {
	for _, cmd := range commands {
		cmd.PersistentFlags().String(stateFlag, "", "the device's state `directory` (default: that of the mount in use, then $"+
			stateVariable+", then ~/.local/state/vouch)")
		_ = cmd.MarkPersistentFlagDirname(stateFlag)
		if !strings.Contains(cmd.Use, "PATH") && !strings.Contains(cmd.Use, "FOLDER") {
			cmd.ValidArgsFunction = cobra.NoFileCompletions
		}
	}
	return commands
}

// ask makes a call on a device, showing progress if it takes a while.
func ask[Request, Reply any](cmd *cobra.Command, state string, call socket.Call[Request, Reply], request Request) (Reply, error) {
	return askInto(cmd, cmd.OutOrStdout(), state, call, request, formatBytes)
}

// askInto is ask with a choice of where the output goes, and of what progress counts.
func askInto[Request, Reply any](cmd *cobra.Command, output io.Writer, state string, call socket.Call[Request, Reply], request Request, unit func(int64) string) (Reply, error) {
	var latest atomic.Pointer[[2]int64]
	var pace pace
	began := time.Now()
	defer showEvery(cmd.Context(), cmd.ErrOrStderr(), func(context.Context) string {
		if progress := latest.Load(); progress != nil && progress[0] < progress[1] {
			return pace.describe(progress[0], progress[1], unit)
		}
		return fmt.Sprintf("working, for %s so far", time.Since(began).Round(time.Second))
	})()
	reply, err := call.Do(cmd.Context(), state, request, socket.Watcher{
		Output:   output,
		Progress: func(done, total int64) { latest.Store(&[2]int64{done, total}) },
	})
	return reply, explain(state, err)
}

func explain(state string, err error) error {
	if errors.Is(err, socket.ErrNotRunning) {
		return fmt.Errorf("%w: start it with `vouch device --state %s`", err, state)
	}
	return err
}

// askDevice is ask for a command that takes no path.
func askDevice[Request, Reply any](cmd *cobra.Command, call socket.Call[Request, Reply], request Request) (reply Reply, err error) {
	found, err := findDevice(cmd)
	if err != nil {
		return reply, err
	}
	return ask(cmd, found.state, call, request)
}

// eachPath makes a command that does the same to each of its arguments.
func eachPath(do func(cmd *cobra.Command, at target) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		if slices.Contains(args, "") {
			return errEmptyPath
		}
		var failures error
		for _, arg := range args {
			at, err := findPath(cmd, arg)
			if err == nil {
				err = do(cmd, at)
			}
			failures = errors.Join(failures, err)
		}
		return failures
	}
}

// eachTree is eachPath, and takes the mount itself for all its folders.
func eachTree(do func(cmd *cobra.Command, at target) error) func(*cobra.Command, []string) error {
	return eachPath(func(cmd *cobra.Command, at target) error {
		if at.path != "" {
			return do(cmd, at)
		}
		return eachFolder(cmd, at, do)
	})
}

func eachFolder(cmd *cobra.Command, at target, do func(cmd *cobra.Command, at target) error) error {
	status, failures := readStatus(cmd.Context(), at.state)
	for _, at.path = range status.Folders {
		failures = errors.Join(failures, do(cmd, at))
	}
	return failures
}

// calling makes a call that takes a path and has no reply.
func calling(call socket.Call[string, socket.None]) func(*cobra.Command, target) error {
	return func(cmd *cobra.Command, at target) error {
		_, err := ask(cmd, at.state, call, at.path)
		return err
	}
}

// tell prints a message, which is not a result.
func tell(cmd *cobra.Command, format string, args ...any) {
	fmt.Fprintf(cmd.ErrOrStderr(), format+"\n", args...)
}
