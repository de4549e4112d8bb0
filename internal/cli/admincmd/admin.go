// Package admincmd holds the commands under "vouch admin".
package admincmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/wire"
)

// answerTimeout outlasts a failover, so that only a real outage is an error.
const answerTimeout = 30 * time.Second

// Command returns "vouch admin" and everything under it.
func Command() *cobra.Command {
	cmd := group("admin", "Administer a cluster",
		group("cluster", "Create a cluster, or see how it is doing", initCommand(), statusCommand(), recoverCommand()),
		group("server", "Add, drain and remove servers", serverCommands()...),
		group("folder", "Create, rename, delete and list folders", folderCommands()...),
		group("user", "Add, list and disable people", userCommands()...),
		group("group", "Put people in groups", groupCommands()...),
		group("token", "Enrol farms of machines", tokenCommands()...),
		group("member", "Say who may read and write a folder", memberCommands()...),
		group("device", "Enrol, list, freeze and revoke devices, and deal with their alarms", deviceCommands()...),
		group("site", "Name offices, so that a large file enters each once", siteCommands()...),
		group("link", "List and end the links that people have shared", linkCommands()...),
		group("label", "List and remove the labels that keep folders' earlier states", labelCommands()...),
		group("lock", "List and break locks on files", lockCommands()...),
		vaultCommand(), purgeCommand(), gcCommand(), fsckCommand(), consoleCommand(), webCommand(), signInCommand(), auditCommand(), activityCommand(), authorityCommand(),
	)
	cmd.AddCommand(backupCommands()...)
	cmd.AddCommand(adminCommands()...)
	cmd.PersistentFlags().String("admin", os.Getenv("VOUCH_ADMIN"), "the administrator's `directory` (or set VOUCH_ADMIN)")
	return cmd
}

func group(name, short string, commands ...*cobra.Command) *cobra.Command {
	cmd := &cobra.Command{Use: name, Short: short}
	cmd.AddCommand(commands...)
	return cmd
}

// action is the body of a command that talks to the cluster.
type action func(ctx context.Context, admin *cluster.Admin, args []string) error

// quick makes cmd run act, and give up if the cluster does not answer.
func quick(cmd *cobra.Command, act action) *cobra.Command {
	return connected(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		return promptly(ctx, func(ctx context.Context) error { return act(ctx, admin, args) })
	})
}

// long makes cmd run act for as long as it takes, once the cluster has answered.
func long(cmd *cobra.Command, act action) *cobra.Command {
	return connected(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		if err := promptly(ctx, func(ctx context.Context) error {
			_, err := admin.Meta.FetchMap(ctx)
			return err
		}); err != nil {
			return err
		}
		return act(ctx, admin, args)
	})
}

func connected(cmd *cobra.Command, act action) *cobra.Command {
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir := cmd.Flag("admin").Value.String()
		if dir == "" {
			return cliutil.Usagef("name the administrator's directory with --admin or VOUCH_ADMIN")
		}
		admin, err := cluster.OpenAdmin(dir)
		if err != nil {
			return err
		}
		defer admin.Close()
		for i := range args { // The first name of a list that Excel or Notepad saved has a byte order mark.
			args[i] = strings.TrimPrefix(args[i], "\ufeff")
		}
		admin.Warn = teller(cmd)
		defer admin.KeepCurrent(cmd.Context())()
		return act(cmd.Context(), admin, args)
	}
	return cmd
}

func promptly(ctx context.Context, do func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout)
	defer cancel()
	err := do(ctx)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("no answer in %v (see 'vouch admin cluster status'): %w", answerTimeout, err)
	}
	return err
}

type pagedList interface{ GetNextPage() []byte }

// readAll follows a listing through its pages.
func readAll[List pagedList, Item any](ctx context.Context, request *wire.ListRequest,
	read func(context.Context, *wire.ListRequest) (List, error), items func(List) []Item,
) (all []Item, _ error) {
	for {
		list, err := read(ctx, request)
		if err != nil {
			return nil, err
		}
		if all = append(all, items(list)...); len(list.GetNextPage()) == 0 {
			return all, nil
		}
		request = request.CloneVT()
		request.Page = list.GetNextPage()
	}
}

func convert[From, To any](items []From, to func(From) To) []To {
	converted := make([]To, len(items))
	for i, item := range items {
		converted[i] = to(item)
	}
	return converted
}
