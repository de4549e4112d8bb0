package devicecmd

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/device"
	"vouch/internal/weblink"
)

func linkCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "link", Short: "Share a file or a directory with anyone who has a browser", Example: "  vouch link add renders/final"}
	cmd.AddCommand(addLinkCommand(), listLinksCommand(), removeLinkCommand())
	return cmd
}

func addLinkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add PATH",
		Short:   "Print a new link to a file or a directory",
		Long:    "Print a new link. It gives the newest revision unless one is named, works while this device is offline, and ends if this device loses the folder.",
		Example: "  vouch link add trailer.mp4\n  vouch link add renders/final --expires 30d --password-file password.txt\n  vouch link add cut.mov --revision 3f9c01ab",
		Args:    cobra.ExactArgs(1),
	}
	expires := cmd.Flags().String("expires", "", "how long it works: a `duration` in s, m, h or d, or never if the folder allows that (default 7d, or the folder's longest if less)")
	passwordFile := cmd.Flags().String("password-file", "", "a `file` with its password, or - for standard input")
	revision := revisionFlag(cmd)
	request, checkRevision := device.LinkRequest{Valid: weblink.Usual}, cmd.PreRunE
	cmd.PreRunE = func(cmd *cobra.Command, args []string) (err error) {
		if cmd.Flags().Changed("expires") {
			if request.Valid, err = weblink.ParseLife(*expires); err != nil {
				return cliutil.Usagef("--expires: %v", err)
			}
		}
		request.Revision = *revision
		return checkRevision(cmd, args)
	}
	cmd.RunE = eachPath(func(cmd *cobra.Command, at target) (err error) {
		if request.Path = at.path; cmd.Flags().Changed("password-file") {
			if request.Password, err = readLinkPassword(cmd, *passwordFile); err != nil {
				return err
			}
		}
		rows, err := ask(cmd, at.state, device.CallAddLink, request)
		if err != nil {
			return fmt.Errorf("link to %s: %w", cliutil.Text(at.path), err)
		} else if len(rows) == 0 {
			return errors.New("the link has expired already")
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), rows[0].URL)
		return err
	})
	return cmd
}

func readLinkPassword(cmd *cobra.Command, path string) (string, error) {
	const longest = 1024
	password, err := cliutil.ReadSecretFile(path, cmd.InOrStdin())
	if password = strings.TrimRight(password, "\r\n"); err == nil && (password == "" || len(password) > longest || strings.ContainsAny(password, "\r\n")) {
		err = fmt.Errorf("%s must hold the password alone, on one line of at most %d bytes", path, longest)
	}
	return password, err
}

func listLinksCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List the links of this device and its person", Example: "  vouch link list --json", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		rows, err := askDevice(cmd, device.CallLinks, false)
		if err != nil {
			return err
		}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, weblink.Headings, weblink.Row.Cells)
	}
	return cmd
}

func removeLinkCommand() *cobra.Command {
	return &cobra.Command{
		Use: "remove URL", Short: "Take a link back", Example: "  vouch link remove https://vouch.example.com/s/q3zk7w2m5xw4h6tbn2c7a5dfje", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name, found := weblink.NameIn(args[0])
			if !found {
				return fmt.Errorf("%q is not a link's address: see `vouch link list`", args[0])
			}
			_, err := askDevice(cmd, device.CallRemoveLink, name)
			return err
		},
	}
}
