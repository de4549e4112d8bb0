package devicecmd

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/config"
	"vouch/internal/device"
	"vouch/internal/heap"
	"vouch/internal/logpipe"
)

func enrolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "enrol TOKEN",
		Aliases: []string{"enroll"},
		Short:   "Join this machine to a cluster",
		Long: `Join this machine to a cluster, with a one-time token from an administrator.
A TOKEN of "-" is read from standard input, which keeps it out of the process list.

A device whose certificate has expired, or that was revoked, enrols again over its state
with a new token in its name. It keeps its files, settings and unsent saves.`,
		Example: `  vouch enrol vouch1-MIIC...
  vouch enrol vouch1-MIIC... --disk 200GiB
  vouch enrol - --state /srv/vouch/state --mount /srv/projects < token.txt`,
		Args: cobra.ExactArgs(1),
	}
	mount := cmd.Flags().String("mount", "", "the empty `directory` where folders will appear (default ~/Vouch)")
	_ = cmd.MarkFlagDirname("mount")
	budget := int64(device.Unchanged)
	cmd.Flags().Var(sizeFlag{&budget}, "disk", "the most content to keep on this device; the rest is fetched on demand")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		state, err := givenState(cmd)
		if err != nil {
			return err
		}
		earlier, notEnrolled := device.LoadSettings(state)
		if *mount = cmp.Or(*mount, earlier.Mount); *mount == "" {
			home, err := os.UserHomeDir()
			if err != nil {
				return err
			}
			*mount = filepath.Join(home, "Vouch")
		}
		token, err := readToken(args[0], cmd.InOrStdin())
		if err != nil {
			return err
		}
		if err := device.Enrol(cmd.Context(), token, state, *mount, budget); err != nil {
			return err
		}
		if notEnrolled == nil {
			tell(cmd, "Enrolled again. If the client is running, restart it: systemctl --user restart vouch")
			return nil
		}
		tell(cmd, "Enrolled. Folders appear in %s once you run: vouch device --state %s", cliutil.Text(*mount), cliutil.Text(state))
		return nil
	}
	return cmd
}

func readToken(arg string, stdin io.Reader) (string, error) {
	const longestToken = 1 << 20
	if arg != "-" {
		return arg, nil
	}
	raw, err := io.ReadAll(io.LimitReader(stdin, longestToken))
	if err != nil {
		return "", err
	}
	text, err := config.Text(raw)
	return string(text), err
}

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "device",
		Short: "Mount this device's folders and keep them in sync",
		Long: `Mount this device's folders and keep them in sync. It stays in the foreground,
and unmounts on SIGINT or SIGTERM. After a crash, run it again.`,
		Example: "  vouch device\n  vouch device --state /srv/vouch/state",
		Args:    cobra.NoArgs,
	}
	verbose := cmd.Flags().BoolP("verbose", "v", false, "log in detail")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		state, err := givenState(cmd)
		if err != nil {
			return err
		}
		options := &slog.HandlerOptions{}
		if *verbose {
			options.Level = slog.LevelDebug
		}
		// Started inside its own old mount, the device would depend on it.
		if err := os.Chdir("/"); err != nil {
			return err
		}
		heap.FitClient(cmd.Context())
		log := logpipe.New(context.WithoutCancel(cmd.Context()), cmd.ErrOrStderr()) // Stopping is logged too.
		logger := slog.New(slog.NewTextHandler(log, options))
		return device.Run(cmd.Context(), device.Config{State: state, Logger: logger, Build: cmd.Root().Version})
	}
	return cmd
}
