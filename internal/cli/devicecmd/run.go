package devicecmd

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"vouch/internal/device"
	"vouch/internal/device/front/tether"
	"vouch/internal/heap"
	"vouch/internal/logpipe"
)

func runCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "device",
		Short: "Mount this device's folders and keep them in sync",
		Long: `Mount this device's folders and keep them in sync. It stays in the foreground,
and unmounts on SIGINT or SIGTERM. After a crash, run it again.

To restart or upgrade it under running programs, end it with SIGHUP instead. That leaves
the mount up, and programs wait up to a minute for the next client.`,
		Example: "  vouch device\n  vouch device --state /srv/vouch/state",
		Args:    cobra.NoArgs,
	}
	verbose := cmd.Flags().BoolP("verbose", "v", false, "log in detail")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		_ = os.Unsetenv("PWD") // Go would check it, and wait if that is in the mount which this client is to serve.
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
		restart := make(chan os.Signal, 1)
		if !signal.Ignored(syscall.SIGHUP) { // As it is under nohup.
			signal.Notify(restart, syscall.SIGHUP)
		}
		return device.Run(cmd.Context(), device.Config{State: state, Restart: restart, Logger: logger, Build: cmd.Root().Version})
	}
	return cmd
}

// keepCommand is what the mount's guard becomes when the client has gone.
func keepCommand() *cobra.Command {
	return &cobra.Command{Use: tether.KeeperCommand, Example: "  vouch keep-mount ID", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
		context.AfterFunc(cmd.Context(), func() { os.Exit(0) })
		return tether.Keep(args[0])
	}}
}
