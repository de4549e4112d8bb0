package admincmd

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/wire"
)

func folderCommands() []*cobra.Command {
	create := quick(&cobra.Command{
		Use: "create NAME...", Short: "Create folders", Example: "  vouch admin folder create art audio", Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		return admin.Change(ctx, &wire.Change{CreateFolders: names})
	})

	list := &cobra.Command{Use: "list", Short: "List folders", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(list)
	type row struct {
		Name  string `json:"name"`
		Shard uint32 `json:"shard"`
	}
	return []*cobra.Command{create, thresholdCommand(), usageCommand(), quotaCommand(), dropHistoryCommand(), emptyCommand(), quick(list, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		folders, err := readAll(ctx, &wire.ListRequest{}, admin.Meta.Folders, (*wire.FolderList).GetFolders)
		if err != nil {
			return err
		}
		rows := convert(folders, func(f *wire.Folder) row { return row{f.Name, wire.ShardOf(f.Id)} })
		return cliutil.PrintList(list.OutOrStdout(), *asJSON, rows, []string{"FOLDER", "SHARD"},
			func(r row) []string { return []string{r.Name, fmt.Sprint(r.Shard)} })
	})}
}

func memberCommands() []*cobra.Command {
	add := &cobra.Command{
		Use: "add FOLDER DEVICE...", Short: "Let devices write to a folder, or only read it",
		Example: "  vouch admin member add art ana-laptop ben-laptop\n  vouch admin member add art --read-only render01", Args: cobra.MinimumNArgs(2),
	}
	readOnly := add.Flags().Bool("read-only", false, "make them readers")
	quick(add, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		permission := wire.Permission_WRITE
		if *readOnly {
			permission = wire.Permission_READ
		}
		return admin.Change(ctx, &wire.Change{Memberships: memberships(args[:1], args[1:], permission)})
	})

	remove := quick(&cobra.Command{
		Use: "remove FOLDER DEVICE...", Short: "Take devices out of a folder; they keep their unsaved work", Args: cobra.MinimumNArgs(2),
	}, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		return admin.Change(ctx, &wire.Change{Memberships: memberships(args[:1], args[1:], wire.Permission_NONE)})
	})

	list := &cobra.Command{Use: "list FOLDER", Short: "List a folder's members", Args: cobra.ExactArgs(1)}
	asJSON := cliutil.JSONFlag(list)
	type row struct {
		Device     string `json:"device"`
		Permission string `json:"permission"`
	}
	return []*cobra.Command{add, remove, quick(list, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		members, err := readAll(ctx, &wire.ListRequest{Folder: args[0]}, admin.Meta.Members, (*wire.MemberList).GetMembers)
		if err != nil {
			return err
		}
		rows := convert(members, func(m *wire.Membership) row { return row{m.Device, strings.ToLower(m.Permission.String())} })
		return cliutil.PrintList(list.OutOrStdout(), *asJSON, rows, []string{"DEVICE", "PERMISSION"},
			func(r row) []string { return []string{r.Device, r.Permission} })
	})}
}

func memberships(folders, devices []string, permission wire.Permission) (all []*wire.Membership) {
	for _, folder := range folders {
		for _, device := range devices {
			all = append(all, &wire.Membership{Folder: folder, Device: device, Permission: permission})
		}
	}
	return all
}

func deviceCommands() []*cobra.Command {
	revoke := quick(&cobra.Command{
		Use: "revoke NAME...", Short: "Cut devices off from metadata and blocks", Example: "  vouch admin device revoke ana-laptop", Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		return admin.Change(ctx, &wire.Change{RevokeDevices: names})
	})
	return append(brakeCommands(), addDeviceCommand(), revoke, listDevicesCommand(), incidentsCommand(), clearCommand())
}

func addDeviceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NAME...",
		Short: "Register devices and print a one-time enrolment token for each",
		Long: "Register devices and print a one-time enrolment token for each: the token alone for one device,\n" +
			"otherwise a name and a token on each line.\n\n" +
			"The name of a revoked device starts afresh, with only the folders named here. So does one that has not\n" +
			"enrolled, unless no folder is named. With --keep it is the same device as before, such as one whose\n" +
			"certificate has expired. Either way, the name's earlier key or token stops working.",
		Example: "  vouch admin device add ana-laptop --write art --read audio\n  xargs vouch admin device add --read art < render-farm.txt > tokens.txt",
		Args:    cobra.MinimumNArgs(1),
	}
	write := cmd.Flags().StringArray("write", nil, "a `folder` that they may write to (repeatable)")
	read := cmd.Flags().StringArray("read", nil, "a `folder` that they may only read (repeatable)")
	valid := cliutil.DurationFlag(cmd, "valid", 7*24*time.Hour, "how long the tokens work")
	keep := cmd.Flags().Bool("keep", false, "they are the same devices as before, and keep their folders and incidents")
	asJSON := cliutil.JSONFlag(cmd)
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		if *valid <= 0 {
			return cliutil.Usagef("--valid must be more than zero")
		}
		add := admin.AddDevices
		if *keep {
			add = admin.AddDevicesAgain
		}
		tokens, err := add(ctx, names, *valid,
			append(memberships(*read, names, wire.Permission_READ), memberships(*write, names, wire.Permission_WRITE)...))
		if err != nil {
			return err
		}
		var rows []map[string]string
		var lines []string
		for i, name := range names {
			rows, lines = append(rows, map[string]string{"device": name, "token": tokens[i]}), append(lines, name+" "+tokens[i])
		}
		if *asJSON {
			return cliutil.PrintJSON(cmd.OutOrStdout(), rows)
		} else if len(names) == 1 {
			lines = tokens
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(lines, "\n"))
		return err
	})
}
