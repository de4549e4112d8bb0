package admincmd

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

const openListNote = "Anyone who has had an administrator's directory from an earlier release has the signing key, and can get in under any name.\n" +
	"Only 'vouch admin authority rotate' ends that."

func adminCommands() []*cobra.Command {
	add := quick(&cobra.Command{
		Use: "add-admin NAME DIR", Short: "Write a directory for another administrator, with a certificate of their own",
		Long: "Write a directory for another administrator, with a certificate of their own.\n" +
			"If every administrator's is lost, run this on a metadata server's machine, with its settings directory as --admin.",
		Example: "  vouch admin add-admin ana ./ana-admin\n  vouch admin add-admin ana ./ana-admin --admin /etc/vouch/meta1", Args: cobra.ExactArgs(2),
	}, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		return admin.AddAdmin(ctx, args[0], args[1])
	})
	return []*cobra.Command{add, listAdminsCommand(), removeAdminCommand()}
}

// adminRow is an administrator, with what they added that is still there.
type adminRow struct {
	Name         string   `json:"name"`
	Key          string   `json:"key"`
	You          bool     `json:"you"`
	AddedBy      string   `json:"added_by"`
	Added        string   `json:"added"`
	RemovedBy    string   `json:"removed_by"`
	Removed      string   `json:"removed"`
	Admins       []string `json:"administrators"`
	Servers      []string `json:"servers"`
	Devices      []string `json:"devices"`
	UnusedTokens []string `json:"unused_tokens"`
	// CancelledTokens names the devices that they invited, and that now need another token.
	CancelledTokens []string `json:"cancelled_tokens"`
}

func keyID(admin *wire.Administrator) string {
	return hex.EncodeToString(admin.PublicKey[:min(8, len(admin.PublicKey))])
}

func dateIfSet(ns int64) string {
	if ns == 0 {
		return ""
	}
	return date(ns)
}

func readAdmins(ctx context.Context, admin *cluster.Admin) ([]adminRow, error) {
	if _, err := admin.Meta.FetchMap(ctx); err != nil {
		return nil, err
	}
	_ = admin.CheckIn(ctx) // It fails while the servers are being upgraded, when nobody is listed.
	m := admin.Meta.Map()
	devices, unused, cancelled := map[string][]string{}, map[string][]string{}, map[string][]string{}
	err := admin.EachDevice(ctx, func(d *wire.Device, _ *wire.Sighting) {
		switch {
		case d.Revoked:
		case d.Invited():
			unused[d.AddedBy] = append(unused[d.AddedBy], d.Name)
		case len(d.PublicKey) == 0:
			cancelled[d.AddedBy] = append(cancelled[d.AddedBy], d.Name)
		default:
			devices[d.AddedBy] = append(devices[d.AddedBy], d.Name)
		}
	})
	some := func(names []string) []string { return append([]string{}, names...) }
	return convert(m.Trust.GetAdmins(), func(a *wire.Administrator) adminRow {
		admins, servers := m.AddedBy(a.Name)
		row := adminRow{
			Name: a.Name, Key: keyID(a), You: admin.Is(a), AddedBy: a.AddedBy, Added: dateIfSet(a.AddedNs), RemovedBy: a.RemovedBy, Removed: dateIfSet(a.RemovedNs),
			Admins: some(admins), Servers: some(servers), Devices: some(devices[a.Name]), UnusedTokens: some(unused[a.Name]), CancelledTokens: some(cancelled[a.Name]),
		}
		if a.AddedBy == "" && a.RemovedBy != "" {
			row.CancelledTokens = append(row.CancelledTokens, cancelled[""]...)
		}
		return row
	}), err
}

func few(names []string) string {
	const shown = 5
	if len(names) > shown {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shown], ", "), len(names)-shown)
	}
	return cmp.Or(strings.Join(names, ", "), "-")
}

func listAdminsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list-admins", Short: "List administrators, removed ones too, and what each has added", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(cmd)
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		rows, err := readAdmins(ctx, admin)
		if err != nil {
			return err
		}
		if !admin.Meta.Map().Trust.GetClosed() {
			defer cmd.PrintErrln("This list may be incomplete. " + openListNote)
		}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, []string{"NAME", "KEY", "STATE", "ADDED BY", "ADMINISTRATORS", "SERVERS", "DEVICES", "UNUSED TOKENS"},
			func(r adminRow) []string {
				state := "active"
				if r.RemovedBy != "" {
					state = "removed by " + r.RemovedBy
				} else if r.You {
					state = "you"
				}
				return []string{r.Name, cmp.Or(r.Key, "-"), state, cmp.Or(r.AddedBy, "-"), few(r.Admins), few(r.Servers), few(r.Devices), few(r.UnusedTokens)}
			})
	})
}

func removeAdminCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remove-admin NAME...", Short: "Have every server refuse administrators, and cancel their unused tokens",
		Long: "Have every server refuse administrators, and cancel their unused tokens. Nobody can remove themselves.\n\n" +
			"Whoever adds a server or an administrator sees its key. So if they added any, remove those first or\n" +
			"with them, or say with --keep-added that those may stay. Devices that have enrolled always stay.",
		Example: "  vouch admin remove-admin ana", Args: cobra.MinimumNArgs(1),
	}
	keep := cmd.Flags().Bool("keep-added", false, "the servers and administrators that they added are in good hands")
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		if err := admin.RemoveAdmins(ctx, names, *keep); err != nil {
			return err
		}
		rows, err := readAdmins(ctx, admin)
		if err != nil {
			return fmt.Errorf("they are removed, but what they had added cannot be read: %w", err)
		}
		m, told := admin.Meta.Map(), map[string]bool{}
		for _, row := range slices.Backward(rows) {
			if slices.Contains(names, row.Name) && !told[row.Name] {
				told[row.Name] = true
				reportRemoval(cmd, row, m)
			}
		}
		if !m.Trust.Closed {
			cmd.PrintErrln("That does not yet keep them out. " + openListNote)
		}
		settings, _ := admin.Meta.SignIn(ctx) // Servers that lack the call have no sign-in.
		if string(settings.GetScimTokenSum()) == wire.EndedSCIMToken {
			cmd.PrintErrln("The SCIM token has ended with its maker, so leavers are not reported. Give the provider a new one: vouch admin signin scim")
		}
		if settings.GetProvider().GetClientSecret() != "" {
			cmd.PrintErrln("They may have the client's secret, which lets nobody in here. To end it, replace it at the provider, and then: vouch admin signin set")
		}
		return nil
	})
}

func reportRemoval(cmd *cobra.Command, row adminRow, m *wire.ClusterMap) {
	if row.Key == "" {
		cmd.PrintErrf("%s was never listed. The name is refused from now on.\n", row.Name)
	} else {
		cmd.PrintErrf("%s is removed.\n", row.Name)
	}
	for _, part := range []struct {
		what  string
		names []string
	}{
		{"Cancelled tokens, which 'vouch admin device add' makes again", row.CancelledTokens},
		{"Devices that they added, which stay", row.Devices},
		{"Administrators that they added, who stay", row.Admins},
		{"Servers that they added, which stay", row.Servers},
	} {
		if len(part.names) > 0 {
			cmd.PrintErrf("  %s: %s\n", part.what, few(part.names))
		}
	}
	if len(row.Servers) > 0 {
		cmd.PrintErrf("  To end any copies of those servers' directories: vouch admin server rekey %s\n", strings.Join(row.Servers, " "))
	}
	if slices.ContainsFunc(row.Servers, func(name string) bool { return m.Server(name).GetRole() == string(identity.Meta) }) {
		cmd.PrintErrln("  A copy of a metadata server's gives the signing key, so then also: vouch admin authority rotate")
	}
}
