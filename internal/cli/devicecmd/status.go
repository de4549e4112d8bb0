package devicecmd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/clock"
	"vouch/internal/device"
	"vouch/internal/device/front/socket"
	"vouch/internal/device/rules/report"
)

const (
	watchEvery = 500 * time.Millisecond
	trickle    = 1000 // Bytes a second.
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status [PATH]",
		Short:   "Show what is syncing and what needs attention, or the state of one file",
		Example: "  vouch status\n  vouch status --watch\n  vouch status cover.psd --json",
		Args:    cobra.MaximumNArgs(1),
	}
	asJSON := cliutil.JSONFlag(cmd)
	watch := cmd.Flags().BoolP("watch", "w", false, "keep showing progress, rate and time left")
	all := cmd.Flags().Bool("all", false, "list every problem, and not just a few of each kind")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) > 0 && (*watch || *all) {
			return cliutil.Usagef("--watch and --all are for the whole device, and take no PATH")
		} else if len(args) > 0 {
			return printState(cmd, args[0], *asJSON)
		}
		found, err := findDevice(cmd)
		if err != nil {
			return err
		}
		if *watch {
			return watchStatus(cmd, found.state, *asJSON)
		}
		status, err := readStatus(cmd.Context(), found.state)
		if err != nil {
			return err
		}
		if *asJSON {
			return cliutil.PrintJSON(cmd.OutOrStdout(), status)
		}
		if !*all {
			status.Problems = summarise(status.Problems)
		}
		printStatus(cmd.OutOrStdout(), status, new(traffic).describe(status))
		return nil
	}
	return cmd
}

func readStatus(ctx context.Context, state string) (device.Status, error) {
	status, err := device.CallStatus.Do(ctx, state, false, socket.Watcher{})
	// Scripts expect empty lists, not null.
	status.Problems, status.Folders = append([]report.Problem{}, status.Problems...), append([]string{}, status.Folders...)
	return status, explain(state, err)
}

func watchStatus(cmd *cobra.Command, state string, asJSON bool) error {
	out, previous := cmd.OutOrStdout(), ""
	var traffic traffic
	for {
		status, err := readStatus(cmd.Context(), state)
		switch {
		case cmd.Context().Err() != nil:
			return nil //nolint:nilerr // An interrupt is how watching ends.
		case err != nil:
			return err
		case asJSON:
			if err := json.NewEncoder(out).Encode(status); err != nil {
				return err
			}
		case cliutil.IsTerminal(out):
			fmt.Fprint(out, "\x1b[H\x1b[2J")
			status.Problems = summarise(status.Problems)
			printStatus(out, status, traffic.describe(status))
		default:
			if line := traffic.describe(status); line != previous {
				fmt.Fprintln(out, time.Now().Format(time.TimeOnly), line)
				previous = line
			}
		}
		clock.Sleep(cmd.Context(), watchEvery)
	}
}

// traffic describes a series of statuses, with the rates between them.
type traffic struct {
	up, down          pace
	toSend, toReceive countdown
}

// countdown smooths what is left, which the device reports in whole blocks, by what has moved since.
type countdown struct{ reported, moved, left int64 }

func (c *countdown) update(reported, moved int64) int64 {
	left := c.left + max(0, reported-c.reported) - (moved - c.moved)
	if c.reported == 0 || left <= 0 || left > reported {
		left = reported
	}
	*c = countdown{reported, moved, left}
	return left
}

func (t *traffic) underWay(s device.Status) []string {
	now := time.Now()
	up, down := t.up.perSecond(now, s.Sent), t.down.perSecond(now, s.Received)
	// Below the slowest limit, what moves is other small saves, and says nothing of the time left.
	for _, rate := range []*float64{&up, &down} {
		if *rate < trickle {
			*rate = 0
		}
	}
	s.UploadBytes, s.DownloadBytes = t.toSend.update(s.UploadBytes, s.Sent), t.toReceive.update(s.DownloadBytes, s.Received)
	var parts []string
	if !s.Connected {
		parts = append(parts, connection(s))
	}
	if s.Pending > 0 || s.UploadBytes > 0 {
		parts = append(parts, fmt.Sprintf("uploading %s (%s%s)", count(s.Pending, "save"), formatBytes(s.UploadBytes), outlook(up, s.UploadBytes, formatBytes)))
	}
	if s.Incoming > 0 {
		parts = append(parts, fmt.Sprintf("downloading %s (%s%s)", count(s.Incoming, "file"), formatBytes(s.DownloadBytes), outlook(down, s.DownloadBytes, formatBytes)))
	}
	if s.Braked > 0 {
		parts = append(parts, "stopped by the brake")
	}
	return parts
}

// describe says "up to date" only if nothing is on its way, and no problem lasts.
func (t *traffic) describe(s device.Status) string {
	parts := t.underWay(s)
	if s.Held > 0 {
		parts = append(parts, "holding "+count(s.Held, "file"))
	}
	switch {
	case len(parts) > 0:
		return strings.Join(parts, "; ")
	case s.Troubled:
		return "needs attention"
	}
	return "up to date"
}

// waiting describes a device that is known not to be in sync.
func (t *traffic) waiting(s device.Status) string {
	return cmp.Or(strings.Join(t.underWay(s), "; "), "waiting for the servers or for a repair")
}

func connection(s device.Status) string {
	switch {
	case s.Connected:
		return "connected to " + cliutil.Text(s.Gateway)
	case s.Paused:
		return "paused"
	case s.Offline != "":
		return "offline: " + cliutil.Text(s.Offline)
	default:
		return "connecting"
	}
}

func count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}

func printStatus(out io.Writer, s device.Status, activity string) {
	fmt.Fprintf(out, "%s: %s\n", s.Device, activity)
	if s.Connected {
		fmt.Fprintf(out, "  gateway      %s\n", cliutil.Text(s.Gateway))
	}
	fmt.Fprintf(out, "  mount        %s\n  folders      %s\n  stored       %s\n",
		cliutil.Text(s.Mount), cliutil.Text(strings.Join(s.Folders, ", ")), formatBytes(s.StoredBytes))
	if len(s.PartlyKnown) > 0 {
		fmt.Fprintf(out, "  on demand    the names in %s\n", cliutil.Text(strings.Join(s.PartlyKnown, ", ")))
	}
	for _, line := range []struct {
		label  string
		n      int
		advice string
	}{
		{"open", s.Open, "still being written"},
		{"held", s.Held, "not uploaded: see `vouch accept` and `vouch discard`"},
		{"braked", s.Braked, "not uploaded: see `vouch approve` and `vouch discard`"},
		{"doubted", s.Doubted, "shared, but may be wrong: see `vouch restore`, and `vouch accept --marks`, which also takes a directory"},
		{"unshared", s.Unshared, "once ignored, so only here: see `vouch accept`"},
		{"conflicts", s.Conflicts, "see `vouch conflicts`"},
		{"quarantined", s.Quarantined, "see `vouch quarantine list`"},
		{"repaired", s.Repaired, "since the device started"},
	} {
		if line.n > 0 {
			fmt.Fprintf(out, "  %-12s %d, %s\n", line.label, line.n, line.advice)
		}
	}
	for _, h := range s.Holdups {
		if h.Bytes > 0 {
			h.Reason += " " + formatBytes(h.Bytes)
		}
		fmt.Fprintf(out, "  waiting      %s, behind %s, which %s\n", count(h.Behind, "change"), cliutil.Text(h.Path), h.Reason)
	}
	printLocks(out, s)
	if len(s.Problems) > 0 {
		fmt.Fprintln(out)
	}
	printProblems(out, s.Problems)
}

func printProblems(out io.Writer, problems []report.Problem) {
	for _, problem := range problems {
		fmt.Fprintf(out, "%s: %s\n", cliutil.Text(problem.Path), cliutil.Text(problem.Message))
	}
}

func waitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait",
		Short: "Wait until this device is in sync",
		Long: `Wait until every finished save is acknowledged, held or quarantined, every
revision acknowledged so far can be read here, and repairs are done.
Each file that is held, or whose newer revision has to wait, is named on standard error.
While a file is held, or if a save goes to quarantine meanwhile, this exits 3.
If finished saves cannot leave until a person acts, this names them and exits 1.`,
		Example: "  cp report.pdf ~/Vouch/shared/ && vouch wait\n  vouch wait --timeout 10m",
		Args:    cobra.NoArgs,
	}
	timeout := cliutil.DurationFlag(cmd, "timeout", 30*time.Second, "give up, with exit status 1, after this long")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *timeout <= 0 {
			return cliutil.Usagef("--timeout must be above zero")
		}
		found, err := findDevice(cmd)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(cmd.Context(), *timeout)
		defer cancel()
		stop := showTraffic(ctx, cmd, found.state)
		stopped, err := awaitSync(ctx, found.state)
		stop()
		if err == nil || len(stopped) > 0 {
			status, failure := readStatus(cmd.Context(), found.state)
			printProblems(cmd.ErrOrStderr(), append(status.Unsynced, stopped...))
			if status.Held > 0 || len(stopped) > 0 {
				failure = cliutil.ErrOnlyHere
			}
			return cmp.Or(err, failure)
		} else if !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		ctx, cancel = context.WithTimeout(cmd.Context(), time.Second)
		defer cancel()
		status, err := readStatus(ctx, found.state)
		if err != nil {
			return fmt.Errorf("not in sync after %s: %w", *timeout, err)
		}
		printProblems(cmd.ErrOrStderr(), summarise(slices.DeleteFunc(status.Problems, func(p report.Problem) bool { return p.Aside })))
		return fmt.Errorf("not in sync after %s: %s", *timeout, new(traffic).waiting(status))
	}
	return cmd
}

// awaitSync also waits for a device that is starting or restarting.
func awaitSync(ctx context.Context, state string) ([]report.Problem, error) {
	for ctx.Err() == nil {
		if stopped, err := device.WaitAt(ctx, state); !errors.Is(err, socket.ErrNotRunning) && ctx.Err() == nil {
			return stopped, err
		}
		clock.Sleep(ctx, 10*time.Millisecond)
	}
	return nil, ctx.Err()
}

func showTraffic(ctx context.Context, cmd *cobra.Command, state string) (stop func()) {
	var traffic traffic
	return showEvery(ctx, cmd.ErrOrStderr(), func(ctx context.Context) string {
		status, err := readStatus(ctx, state)
		if err != nil {
			return "waiting for the device to start"
		}
		return traffic.waiting(status)
	})
}

func pauseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "pause",
		Short:   "Disconnect from the servers",
		Long:    "Disconnect from the servers until `vouch resume`, or until the machine restarts. Files stay usable, and saves queue.",
		Example: "  vouch pause\n  vouch pause --persist",
		Args:    cobra.NoArgs,
	}
	persist := cmd.Flags().Bool("persist", false, "stay paused when the machine restarts too, until vouch resume")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *persist {
			_, err = askDevice(cmd, device.CallStayPaused, false)
		} else {
			_, err = askDevice(cmd, device.CallPause, true)
		}
		return err
	}
	return cmd
}

func resumeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "resume",
		Short:   "Reconnect after a pause",
		Example: "  vouch resume && vouch wait",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := askDevice(cmd, device.CallPause, false)
			return err
		},
	}
}
