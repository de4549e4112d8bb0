package devicecmd

import (
	"bufio"
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/device/files/watch"
	"vouch/internal/device/front/socket"
)

func watchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "watch PATH",
		Short: "Print each change, from any device, once it can be read",
		Long: `Print a line for each write, mkdir, move, delete and change of attributes at or beneath PATH, which need not exist yet.
It says on standard error when it has begun. It exits 0 when interrupted, or when its output is closed.
It exits 1 rather than miss a change: when the device stops, or about 100,000 lines are waiting to be read.`,
		Example: "  vouch watch ~/Vouch/shared/renders\n  vouch watch shared --json | jq -r --unbuffered 'select(.change == \"write\").path'",
		Args:    cobra.ExactArgs(1),
	}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		at, err := findPath(cmd, args[0])
		if err != nil {
			return err
		}
		signal.Ignore(syscall.SIGPIPE)
		// A write to a full pipe cannot be interrupted, so the command does not wait for one.
		ended := make(chan error, 2)
		go func() { ended <- printChanges(cmd, at, *asJSON) }()
		if out, isFile := cmd.OutOrStdout().(*os.File); isFile {
			go func() { ended <- awaitHangUp(out) }()
		}
		select {
		case <-cmd.Context().Done():
		case err = <-ended:
		}
		if errors.Is(err, syscall.EPIPE) || errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	}
	return cmd
}

// awaitHangUp returns when nothing can read out any more, so that a pipeline ends without waiting for the next change.
func awaitHangUp(out *os.File) error {
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(out.Fd())}}, -1); !errors.Is(err, unix.EINTR) {
			return err
		}
	}
}

func printChanges(cmd *cobra.Command, at target, asJSON bool) error {
	stream, into := io.Pipe()
	defer stream.Close()
	go func() {
		_, err := device.CallWatch.Do(cmd.Context(), at.state, at.path, socket.Watcher{Output: into})
		into.CloseWithError(err)
	}()
	batches, out := gob.NewDecoder(stream), bufio.NewWriter(cmd.OutOrStdout())
	lines := json.NewEncoder(out)
	lines.SetEscapeHTML(false)
	for begun := false; ; begun = true {
		var batch []watch.Change
		switch err := batches.Decode(&batch); {
		case begun && errors.Is(err, socket.ErrNotRunning):
			return errors.New("the device has stopped, so later changes are missing")
		case err != nil:
			return explain(at.state, err)
		case !begun && exists(at.mounted(at.path)):
			tell(cmd, "watching %s", cliutil.Text(at.mounted(at.path)))
		case !begun:
			tell(cmd, "watching %s, which does not exist yet", cliutil.Text(at.mounted(at.path)))
		}
		for _, change := range batch { // Flush reports a failure.
			if asJSON {
				_ = lines.Encode(changeAsJSON(change))
			} else {
				fmt.Fprintln(out, changeAsText(change))
			}
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
}

// changeAsText separates its fields with tabs. A name that has one is quoted.
func changeAsText(c watch.Change) string {
	line := string(c.Verb) + "\t" + cliutil.Text(c.Device) + "\t" + cliutil.Text(c.Path)
	if c.From != "" {
		line += "\t" + cliutil.Text(c.From)
	} else if c.Doubt != "" {
		line += "\tdoubt: " + cliutil.Text(c.Doubt)
	}
	return line
}

// exactBytes is nil unless JSON's strings cannot hold the path.
func exactBytes(path string) []byte {
	if utf8.ValidString(path) {
		return nil
	}
	return []byte(path)
}

func changeAsJSON(c watch.Change) any {
	return struct {
		Path      string     `json:"path"`
		Change    watch.Verb `json:"change"`
		Device    string     `json:"device"`
		User      string     `json:"user,omitempty"`
		Kind      string     `json:"kind"`
		From      string     `json:"from,omitempty"`
		PathBytes []byte     `json:"path_base64,omitempty"`
		FromBytes []byte     `json:"from_base64,omitempty"`
		Doubt     string     `json:"doubt,omitempty"`
	}{c.Path, c.Verb, c.Device, c.User, strings.ToLower(c.Kind.String()), c.From, exactBytes(c.Path), exactBytes(c.From), c.Doubt}
}
