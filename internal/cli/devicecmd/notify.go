package devicecmd

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/desktop"
	"vouch/internal/device"
	"vouch/internal/device/front/socket"
	"vouch/internal/device/rules/report"
)

func notifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "notify",
		Short: "Show desktop notifications about files that need you",
		Long: `Show a desktop notification, with the buttons that settle it, when a file is held, doubted, in conflict,
locked by someone, braked or unavailable offline. It stays in the foreground. The package starts it at each login.`,
		Example: "  vouch notify &",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			state, err := givenState(cmd)
			program, lost := os.Executable()
			if err = errors.Join(err, lost); err != nil {
				return err
			}
			return desktop.Run(cmd.Context(), notified{program, state}, slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)))
		},
	}
}

// notified is a device that need be neither running nor enrolled yet.
type notified struct{ program, state string }

func (n notified) Problems(ctx context.Context) (string, []report.Problem, error) {
	settings, err := device.LoadSettings(n.state)
	if err != nil {
		return "", nil, err
	}
	all, err := device.CallMatters.Do(ctx, n.state, false, socket.Watcher{})
	return settings.Mount, all, err
}

func (n notified) Command(ctx context.Context, args []string) error {
	output, err := exec.CommandContext(ctx, n.program, append(args, "--state", n.state)...).CombinedOutput()
	if said := strings.TrimSpace(string(output)); err != nil && said != "" {
		return errors.New(said)
	}
	return err
}
