package admincmd

import (
	"cmp"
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
		if *valid <= 0 || *valid > 365*24*time.Hour {
			return cliutil.Usagef("--valid must be above zero, and at most 365d")
		}
		address, err := admin.Meta.WebAddress(ctx, &wire.WebAddress{})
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

func everyLink(ctx context.Context, admin *cluster.Admin) ([]weblink.Row, error) {
	return readAll(ctx, &wire.ListRequest{}, func(ctx context.Context, request *wire.ListRequest) (*wire.Links, error) {
		return weblink.Answer(ctx, admin.Meta, "", &wire.LinkRequest{Page: request.Page}, nil)
	}, weblink.Rows)
}

func linkCommands() []*cobra.Command {
	list := &cobra.Command{Use: "list", Short: "List everyone's links", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(list)
	remove := &cobra.Command{Use: "remove URL|NAME", Short: "End a link, by its address or by its name in the logs", Args: cobra.ExactArgs(1)}
	return []*cobra.Command{
		long(list, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
			rows, err := everyLink(ctx, admin)
			if err != nil {
				return err
			}
			return cliutil.PrintList(list.OutOrStdout(), *asJSON, rows, weblink.Headings, weblink.Row.Cells)
		}),
		long(remove, func(ctx context.Context, admin *cluster.Admin, args []string) error {
			secret, isAddress := weblink.SecretIn(args[0])
			if !isAddress {
				rows, err := everyLink(ctx, admin)
				i := slices.IndexFunc(rows, func(row weblink.Row) bool { return row.Name == args[0] })
				if i < 0 {
					return cmp.Or(err, fmt.Errorf("there is no link %q", args[0]))
				}
				secret, _ = weblink.SecretIn(rows[i].URL)
			}
			_, err := admin.Meta.Links(ctx, &wire.LinkRequest{Remove: secret})
			return err
		}),
	}
}
