package admincmd

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/clock"
	"vouch/internal/cluster"
	"vouch/internal/health"
	"vouch/internal/wire"
)

const obeyPause = 200 * time.Millisecond

func heldCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "held NAME", Short: "List the files that a device holds, or held when it was last connected", Args: cobra.ExactArgs(1)}
	asJSON := cliutil.JSONFlag(cmd)
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		list, err := admin.Meta.Held(ctx, args[0])
		if err != nil {
			return err
		}
		defer tellUnlisted(cmd, list)
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, convert(list.Files, health.DescribeHeld), []string{"FILE", "SIZE", "WHY"},
			func(f health.HeldFile) []string { return []string{f.Path, humanize.IBytes(f.Size), f.Summary()} })
	})
}

func tellUnlisted(cmd *cobra.Command, list *wire.HeldFiles) {
	if more := int(list.Count) - len(list.Files); more > 0 {
		cmd.PrintErrf("%s holds %d more, which it lists as these are dealt with.\n", list.Device, more)
	}
}

func acceptCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "accept NAME FOLDER[/PATH]...", Short: "Have a device publish held files as they stand",
		Long: "Have a device publish the files that `device held` lists at or under each path. One that is offline\n" +
			"does so when it returns. A file that has been written to since it was listed stays held.",
		Example: "  vouch admin device accept render17 film/shots/0110/0042.exr", Args: cobra.MinimumNArgs(2),
	}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		list, err := admin.Meta.Held(ctx, args[0])
		if err != nil {
			return err
		}
		defer tellUnlisted(cmd, list)
		order := &wire.AcceptOrder{Device: list.Device}
		for _, top := range args[1:] {
			within := slices.DeleteFunc(slices.Clone(list.Files), func(f *wire.HeldFile) bool { return !strings.HasPrefix(string(f.Path)+"/", path.Clean(top)+"/") })
			if order.Files = append(order.Files, within...); len(within) == 0 {
				return fmt.Errorf("nothing was accepted: %s lists no held file at %q", list.Device, top)
			}
		}
		if err := admin.Meta.Accept(ctx, order); err != nil {
			return err
		}
		return awaitObeyed(ctx, cmd, admin, order)
	})
}

func awaitObeyed(ctx context.Context, cmd *cobra.Command, admin *cluster.Admin, order *wire.AcceptOrder) error {
	_, err := admin.Meta.FetchMap(ctx)
	for err == nil && clock.Sleep(ctx, obeyPause) {
		var list *wire.HeldFiles
		if list, err = admin.Meta.Held(ctx, order.Device); err != nil {
			break
		}
		left := slices.DeleteFunc(convert(list.Files, health.DescribeHeld), func(f health.HeldFile) bool {
			return !slices.ContainsFunc(order.Files, func(ordered *wire.HeldFile) bool { return string(ordered.Path) == f.Path })
		})
		if !slices.ContainsFunc(left, func(f health.HeldFile) bool { return f.Accepted }) {
			return errors.Join(convert(left, func(f health.HeldFile) error {
				return fmt.Errorf("%q is still held: %s", f.Path, cliutil.Text(f.Summary()))
			})...)
		}
		if admin.Survey.Connected(ctx, []string{order.Device})[order.Device] == nil && ctx.Err() == nil {
			cmd.PrintErrf("%s is not connected. It sends them when it returns.\n", order.Device)
			return nil
		}
	}
	return fmt.Errorf("the order stands, but %s is not known to have carried it out: %w", order.Device, errors.Join(err, ctx.Err()))
}
