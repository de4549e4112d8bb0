package cli

import (
	"bufio"
	"cmp"
	"errors"
	"os"
	"os/exec"
	"syscall"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cli/devicecmd"
	"vouch/internal/device"
	"vouch/internal/signin/login"
)

// loginCommand is not among devicecmd's, so that the client's own program links no HTTP.
func loginCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "login URL",
		Short: "Join this machine to a cluster by signing in",
		Long: `Join this machine to a cluster as your device, by signing in with the studio's identity provider.
URL is the cluster's web front. The browser is $BROWSER, or the desktop's.

A device that was revoked, or whose certificate has expired, logs in again over its state.
It keeps its files, settings and unsent saves.`,
		Example: "  vouch login https://vouch.example.com\n  vouch login vouch.example.com --paste",
		Args:    cobra.ExactArgs(1),
	}
	paste := cmd.Flags().Bool("paste", false, "sign in on another machine, as over SSH, and paste the code here")
	return devicecmd.EnrolBy(cmd, func(url, state string) (string, error) {
		request := login.Request{URL: url, State: state, Device: device.FormerName(state), Visit: func(address string) {
			if cmd.PrintErrf("Sign in at %s\n", address); !*paste && openBrowser(address) != nil {
				cmd.PrintErrln("Open that in a browser on this machine. If it has none, run this again with --paste.")
			}
		}}
		if request.Host, _ = os.Hostname(); *paste {
			request.Paste = func() (string, error) {
				cmd.PrintErr("Then paste the code: ")
				if input := bufio.NewScanner(cmd.InOrStdin()); input.Scan() {
					return input.Text(), nil
				}
				return "", errors.New("no code was given")
			}
		}
		user, token, err := login.Token(cmd.Context(), request)
		if err == nil {
			cmd.PrintErrf("Signed in as %s.\n", cliutil.Text(user))
		}
		return token, err
	})
}

// openBrowser does not wait, since a browser that was not running stays.
func openBrowser(address string) error {
	browser := exec.Command(cmp.Or(os.Getenv("BROWSER"), "xdg-open"), address)
	browser.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return browser.Start()
}
