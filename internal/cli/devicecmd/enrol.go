package devicecmd

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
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
  vouch enrol - --state /srv/vouch/state --mount /srv/projects --allow-other < token.txt`,
		Args: cobra.ExactArgs(1),
	}
	return enrolling(cmd, func(arg, _ string) (string, error) { return cliutil.ReadToken(arg, cmd.InOrStdin()) })
}

// enrolling completes a command that gets a token, by its argument, for the device in state.
func enrolling(cmd *cobra.Command, getToken func(arg, state string) (string, error)) *cobra.Command {
	mount := cmd.Flags().String("mount", "", "the empty `directory` where folders will appear (default ~/Vouch)")
	_ = cmd.MarkFlagDirname("mount")
	budget := int64(device.Unchanged)
	cmd.Flags().Var(sizeFlag{&budget}, "disk", "the most content to keep on this device; the rest is fetched on demand")
	allowOther := cmd.Flags().Bool("allow-other", false, "let other users of this machine into the mount, as the files' modes allow")
	owner := cmd.Flags().String("owner", "", "the `user`, or UID:GID, that the mount's files belong to (default: the one who runs the client)")
	share := func(settings *device.Settings) {
		if settings.Owner = cmp.Or(*owner, settings.Owner); cmd.Flags().Changed("allow-other") {
			settings.AllowOther = *allowOther
		}
	}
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
		if err := device.CheckEnrolment(state, *mount, share); notEnrolled == nil && err != nil {
			return err
		}
		token, err := getToken(args[0], state)
		if err != nil {
			return err
		}
		if err := device.Enrol(cmd.Context(), token, state, *mount, budget, share); err != nil {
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
