package admincmd

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/access"
	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/wire"
)

// stepping makes cmd apply the steps that its arguments stand for.
func stepping(cmd *cobra.Command, steps func(args []string) []*wire.AccessStep) *cobra.Command {
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		return admin.ChangeAccess(ctx, steps(args)...)
	})
}

func forEach(verb wire.AccessStep_Verb, kind wire.Party_Kind, short string) *cobra.Command {
	return stepping(&cobra.Command{Use: strings.ToLower(verb.String()) + " NAME...", Short: short, Args: cobra.MinimumNArgs(1)},
		func(names []string) []*wire.AccessStep { return access.Each(verb, kind, names...) })
}

func renameCommand(kind wire.Party_Kind) *cobra.Command {
	return stepping(&cobra.Command{Use: "rename NAME NEW", Short: "Change a " + access.Word(kind) + "'s name, and nothing else", Args: cobra.ExactArgs(2)},
		func(args []string) []*wire.AccessStep {
			return []*wire.AccessStep{{Verb: wire.AccessStep_RENAME, Party: &wire.Party{Kind: kind, Name: args[0]}, Name: args[1]}}
		})
}

func userCommands() []*cobra.Command {
	type row struct {
		Name     string `json:"name"`
		FullName string `json:"full_name"`
		Disabled bool   `json:"disabled"`
	}
	list := &cobra.Command{Use: "list", Short: "List people", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(list)
	return []*cobra.Command{
		forEach(wire.AccessStep_ADD, wire.Party_USER, "Add people"),
		forEach(wire.AccessStep_DISABLE, wire.Party_USER, "Revoke all of people's devices, unused tokens, logins and links, and let them have no more"),
		forEach(wire.AccessStep_ENABLE, wire.Party_USER, "Let people have devices again; those that were revoked stay so"),
		forEach(wire.AccessStep_DELETE, wire.Party_USER, "Disable people, take away their folders and groups, and free their names"),
		stepping(&cobra.Command{Use: "assign NAME DEVICE...", Short: "Give a person devices that are nobody's yet", Args: cobra.MinimumNArgs(2)},
			func(args []string) []*wire.AccessStep { return access.Assigning(wire.UserNamed(args[0]), args[1:]...) }),
		inviteCommand(),
		renameCommand(wire.Party_USER),
		showCommand(wire.Party_USER, "Show a person's devices, groups and folders"),
		quick(list, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
			users, err := admin.Parties(ctx, &wire.PartiesRequest{Kind: wire.Party_USER})
			if err != nil {
				return err
			}
			return cliutil.PrintList(list.OutOrStdout(), *asJSON, convert(users, func(u *wire.Party) row { return row{u.Name, u.DisplayName, u.Disabled} }),
				[]string{"USER", "STATE", "FULL NAME"}, func(r row) []string { return []string{r.Name, userStates[r.Disabled], r.FullName} })
		}),
	}
}

var userStates = map[bool]string{false: "enabled", true: "disabled"}

func groupCommands() []*cobra.Command {
	type row struct {
		Name  string `json:"name"`
		Users uint32 `json:"users"`
		Nodes uint32 `json:"nodes"`
	}
	list := &cobra.Command{Use: "list", Short: "List groups", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(list)
	return []*cobra.Command{
		stepping(&cobra.Command{
			Use: "add GROUP [USER...]", Short: "Make a group, or put people in it", Example: "  vouch admin group add lighting ana ben", Args: cobra.MinimumNArgs(1),
		}, func(args []string) []*wire.AccessStep {
			return append(access.Each(wire.AccessStep_ENSURE, wire.Party_GROUP, args[0]), access.Grouping(wire.AccessStep_JOIN, wire.GroupNamed(args[0]), args[1:]...)...)
		}),
		stepping(&cobra.Command{Use: "remove GROUP USER...", Short: "Take people out of a group", Args: cobra.MinimumNArgs(2)},
			func(args []string) []*wire.AccessStep {
				return access.Grouping(wire.AccessStep_LEAVE, wire.GroupNamed(args[0]), args[1:]...)
			}),
		forEach(wire.AccessStep_DELETE, wire.Party_GROUP, "Delete groups, with their grants and farm tokens"),
		renameCommand(wire.Party_GROUP),
		showCommand(wire.Party_GROUP, "Show a group's people and folders"),
		quick(list, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
			groups, err := admin.Parties(ctx, &wire.PartiesRequest{Kind: wire.Party_GROUP})
			if err != nil {
				return err
			}
			return cliutil.PrintList(list.OutOrStdout(), *asJSON, convert(groups, func(g *wire.Party) row { return row{g.Name, g.Users, g.Nodes} }),
				[]string{"GROUP", "USERS", "NODES"}, func(r row) []string { return []string{r.Name, fmt.Sprint(r.Users), fmt.Sprint(r.Nodes)} })
		}),
	}
}

// holding is one thing that a user or a group has.
type holding struct {
	Kind       string     `json:"kind"` // device, group, user or folder.
	Name       string     `json:"name"`
	State      string     `json:"state,omitempty"`
	Permission string     `json:"permission,omitempty"`
	Until      *time.Time `json:"until,omitempty"`
	Through    string     `json:"through,omitempty"` // A group.
	Device     string     `json:"device,omitempty"`  // The one that alone has the folder.
}

func showCommand(kind wire.Party_Kind, short string) *cobra.Command {
	cmd := &cobra.Command{Use: "show NAME", Short: short, Args: cobra.ExactArgs(1)}
	asJSON := cliutil.JSONFlag(cmd)
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		party, err := admin.Party(ctx, &wire.Party{Kind: kind, Name: args[0]})
		if err != nil {
			return err
		}
		var rows []holding
		if kind == wire.Party_GROUP {
			users, err := admin.Parties(ctx, &wire.PartiesRequest{Of: party.Party})
			if err != nil {
				return err
			}
			rows = convert(users, func(u *wire.Party) holding { return holding{Kind: "user", Name: u.Name, State: userStates[u.Disabled]} })
		} else {
			rows = []holding{{Kind: "user", Name: party.Name, State: userStates[party.Disabled]}}
		}
		for _, device := range party.Devices {
			rows = append(rows, holding{Kind: "device", Name: device.Name, State: device.State()})
		}
		for _, group := range party.Groups {
			rows = append(rows, holding{Kind: "group", Name: group.Name})
		}
		for _, g := range party.Grants {
			rows = append(rows, holding{Kind: "folder", Name: g.Folder.Name, Permission: strings.ToLower(g.Permission.String()), Until: timeIfSet(g.UntilNs), Through: g.Through, Device: g.Device})
		}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, []string{"KIND", "NAME", "STATE", "UNTIL", "THROUGH"},
			func(h holding) []string {
				return []string{h.Kind, h.Name, h.State + h.Permission, localTime(h.Until), h.Through + h.Device}
			})
	})
}

// localTime is empty for nil.
func localTime(t *time.Time) string {
	if t == nil {
		return ""
	}
	return t.Local().Format(time.RFC3339)
}

func timeIfSet(ns int64) *time.Time {
	if ns == 0 {
		return nil
	}
	return new(time.Unix(0, ns).UTC().Truncate(time.Second))
}
