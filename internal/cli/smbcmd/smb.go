// Package smbcmd has the commands of a share host.
package smbcmd

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/sharehost"
)

// Command returns `vouch smb`.
func Command() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "smb",
		Short:   "Serve folders to Macs and PCs, as a share",
		Long:    "Serve folders to Macs and PCs, as the share \"vouch\". Each computer has a login, and a device that this machine runs for it.",
		Example: "  vouch smb add ana-mac --token vouch1-MIIC... --password-file password.txt\n  vouch smb serve --listen :445",
	}
	dir := cmd.PersistentFlags().String("dir", "/var/lib/vouch-smb", "the `directory` of the logins and their devices")
	_ = cmd.MarkPersistentFlagDirname("dir")
	cmd.AddCommand(addCommand(dir), listCommand(dir), passwordCommand(dir), removeCommand(dir), serveCommand(dir))
	return cmd
}

func needRoot() error {
	if os.Geteuid() != 0 {
		return errors.New("a share host needs root, since Samba runs each login as a user of its own")
	}
	return nil
}

func serveCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve",
		Short: "Run Samba and the logins' devices",
		Long: `Run Samba and the logins' devices in the foreground, and start again any that ends.
It finds smbd on the path, and Vouch's module for it at $VOUCH_SMB_MODULE or in the package.`,
		Example: "  vouch smb serve --listen :445\n  vouch smb serve --dir /srv/shares --listen 127.0.0.1:4450",
		Args:    cobra.NoArgs,
	}
	address := cmd.Flags().String("listen", "", "the `address`: IP:PORT, or :PORT for all of this machine's")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		listen, err := sharehost.ParseAddress(*address)
		if err != nil {
			return cliutil.Usagef("--listen: %v", err)
		}
		program, err := os.Executable()
		if err := cmp.Or(err, needRoot()); err != nil {
			return err
		}
		return sharehost.Serve(cmd.Context(), sharehost.Config{
			Dir: *dir, Listen: listen, Module: cmp.Or(os.Getenv("VOUCH_SMB_MODULE"), sharehost.PackagedModule(program)), Program: program,
			Logger: slog.New(slog.NewTextHandler(cmd.ErrOrStderr(), nil)),
			Ready: func(logins int) {
				fmt.Fprintf(cmd.OutOrStdout(), "The share vouch is ready at %s. Logins: %d\n", *address, logins)
				_, _ = daemon.SdNotify(false, daemon.SdNotifyReady)
			},
		})
	}
	return cmd
}
