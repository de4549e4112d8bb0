package admincmd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/web/session"
	"vouch/internal/weblink"
	"vouch/internal/wire"
)

func inviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "invite NAME", Short: "Print an address that signs one browser in to the web app as a person", Example: "  vouch admin user invite ana", Args: cobra.ExactArgs(1),
	}
	valid := cliutil.DurationFlag(cmd, "valid", 7*24*time.Hour, "how long it may go unused")
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		if *valid <= 0 || *valid > 30*24*time.Hour {
			return cliutil.Usagef("--valid must be above zero, and at most 30d")
		}
		address, err := admin.Meta.WebAddress(ctx)
		if err != nil {
			return err
		} else if address.Url == "" {
			return errors.New("the cluster has no web front: run `vouch admin web --url ADDRESS` first")
		}
		secret, err := session.Invite(ctx, admin, args[0], *valid)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), address.Url+session.InvitationPath+string(secret))
		}
		return err
	})
}

func linkCommands() []*cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List everyone's links, without their addresses", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(list)
	remove := &cobra.Command{Use: "remove URL|NAME", Short: "End a link, by its address or by its name in the list and the logs", Args: cobra.ExactArgs(1)}
	return []*cobra.Command{
		long(list, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
			rows, err := readAll(ctx, &wire.ListRequest{}, func(ctx context.Context, request *wire.ListRequest) (*wire.Links, error) {
				return weblink.Answer(ctx, admin.Meta, "", &wire.LinkRequest{Page: request.Page}, nil)
			}, weblink.Rows)
			if err != nil {
				return err
			}
			return cliutil.PrintList(list.OutOrStdout(), *asJSON, rows, weblink.Headings[1:], func(row weblink.Row) []string { return row.Cells()[1:] })
		}),
		quick(remove, func(ctx context.Context, admin *cluster.Admin, args []string) error {
			name, found := weblink.NameIn(args[0])
			if !found {
				return fmt.Errorf("%q is neither a link's address nor its name: see `vouch admin link list`", args[0])
			}
			_, err := admin.Meta.Links(ctx, &wire.LinkRequest{Remove: name})
			return err
		}),
	}
}

func sharingCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "sharing FOLDER", Short: "Show or set who may make links to a folder, and on what terms",
		Long: "Show or set a folder's policy on links. At first, " + weblink.Describe(weblink.UsualSharing(0)) + ".\n" +
			"A stricter policy shortens or ends the links that it forbids, for good.",
		Example: "  vouch admin folder sharing scripts --by nobody\n  vouch admin folder sharing renders --longest 30d --password", Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	by := flags.String("by", "writers", "`who` may make links: nobody, writers or members")
	longest := flags.String("longest", "365d", "the longest `duration` before one expires, or never")
	password := flags.Bool("password", false, "each must have a password; --password=false ends that")
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		least, known := map[string]wire.Permission{"nobody": wire.Permission_NONE, "writers": wire.Permission_WRITE, "members": wire.Permission_READ}[*by]
		life, err := weblink.ParseLife(*longest)
		if !known {
			return cliutil.Usagef("--by takes nobody, writers or members")
		} else if err != nil {
			return cliutil.Usagef("--longest: %v", err)
		}
		folder, err := admin.Meta.Folder(ctx, args[0])
		if err != nil {
			return err
		}
		policy, err := admin.Meta.Sharing(ctx, folder.Id)
		if err != nil {
			return err
		}
		if flags.Changed("by") {
			policy.Least = least
		}
		if flags.Changed("longest") {
			policy.LongestNs = int64(life)
		}
		if flags.Changed("password") {
			policy.NeedsPassword = *password
		}
		if slices.ContainsFunc([]string{"by", "longest", "password"}, flags.Changed) {
			err = admin.SetSharing(ctx, policy)
		}
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "In %q %s.\n", folder.Name, weblink.Describe(policy))
		}
		return err
	})
}
