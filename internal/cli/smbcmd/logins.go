package smbcmd

import (
	"cmp"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/config"
	"vouch/internal/device"
	"vouch/internal/sharehost"
	"vouch/internal/sharehost/samba"
)

// aboutLogin completes a command whose one argument is a login.
func aboutLogin(cmd *cobra.Command, run func(login string) error) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		login, err := samba.Login(args[0])
		if err != nil {
			return cliutil.Usagef("%v", err)
		}
		return run(login)
	}
	return cmd
}

func passwordFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("password-file", "", "the `file` with the login's password, or - for standard input")
}

func readHash(cmd *cobra.Command, path string) (string, error) {
	if path == "" {
		return "", cliutil.Usagef("--password-file is needed")
	}
	text, err := cliutil.ReadSecretFile(path, cmd.InOrStdin())
	if err != nil {
		return "", err
	}
	return samba.Hash(strings.TrimRight(text, "\r\n"))
}

func addCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add LOGIN",
		Short: "Enrol a device for one Mac or PC",
		Long: `Enrol a device for one Mac or PC, and give it a login. A running host serves it at once.
The token is from "vouch admin device add NAME --user PERSON". Computers must not share a login.

With a new token for the same device, a login enrols again, and keeps its unsent saves.
So remove a login before its computer goes to another person.`,
		Example: "  vouch smb add ana-mac --token vouch1-MIIC... --password-file password.txt --disk 50GiB",
	}
	token, password := cmd.Flags().String("token", "", "the device's one-time `token`, or - for standard input"), passwordFlag(cmd)
	disk := config.Size{Bytes: sharehost.DefaultDisk}
	cmd.Flags().TextVar(&disk, "disk", disk, "the `size` of the content to keep for it; the rest is fetched on demand")
	keep := cmd.Flags().Bool("keep", false, "give it what a removed login of that name has left")
	return aboutLogin(cmd, func(login string) error {
		if *token == "" || *token == "-" && *password == "-" {
			return cliutil.Usagef("--token is needed, and only one of it and the password can come from standard input")
		}
		hash, err := readHash(cmd, *password)
		if err := cmp.Or(err, needRoot()); err != nil {
			return err
		}
		text, err := cliutil.ReadToken(*token, cmd.InOrStdin())
		if err != nil {
			return err
		}
		budget := int64(device.Unchanged)
		if cmd.Flags().Changed("disk") {
			budget = int64(min(disk.Bytes, math.MaxInt64))
		}
		if err := sharehost.Add(cmd.Context(), *dir, login, text, hash, budget, *keep); err != nil {
			return err
		}
		cmd.PrintErrf("Enrolled. While `vouch smb serve` runs, %s has its folders in the share vouch.\n", login)
		return nil
	})
}

func passwordCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "password LOGIN",
		Short:   "Change a login's password, and end its connections",
		Example: "  vouch smb password ana-mac --password-file - < password.txt",
	}
	password := passwordFlag(cmd)
	return aboutLogin(cmd, func(login string) error {
		hash, err := readHash(cmd, *password)
		if err != nil {
			return err
		}
		return sharehost.SetPassword(cmd.Context(), *dir, login, hash)
	})
}

func removeCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove LOGIN",
		Short:   "End a login, and stop its device",
		Example: "  vouch smb remove ana-mac",
	}
	return aboutLogin(cmd, func(login string) error {
		state, err := sharehost.Remove(cmd.Context(), *dir, login)
		if err == nil {
			cmd.PrintErrf("Removed. Its unsent, held and ignored files stay in %s until you delete that. Revoke its device with `vouch admin device revoke`.\n", cliutil.Text(state))
		}
		return err
	})
}

func listCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list",
		Short:   "List the logins, and how their devices stand",
		Long:    "List the logins, and how their devices stand. Commands such as status, limit and quarantine take a device's directory as --state.",
		Example: "  vouch smb list",
		Args:    cobra.NoArgs,
	}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		logins, err := sharehost.List(cmd.Context(), *dir)
		if err != nil {
			return err
		}
		headings := []string{"LOGIN", "DEVICE", "STATUS", "PENDING", "HELD", "BRAKED", "UNSHARED", "STATE"}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, logins, headings, func(l sharehost.Listed) []string {
			return []string{l.Login, l.Device, l.Status, fmt.Sprint(l.Pending), fmt.Sprint(l.Held), fmt.Sprint(l.Braked), fmt.Sprint(l.Unshared), cliutil.Text(l.State)}
		})
	}
	return cmd
}
