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

func incidentsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "incidents [NAME]", Short: "List the damage that devices have reported, newest first", Args: cobra.MaximumNArgs(1)}
	asJSON := cliutil.JSONFlag(cmd)
	type row struct {
		Time     string `json:"time"`
		Device   string `json:"device"`
		Path     string `json:"path"`
		Verdict  string `json:"verdict"`
		Repaired bool   `json:"repaired"`
	}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		incidents, err := readAll(ctx, &wire.ListRequest{Device: strings.Join(args, "")}, admin.Meta.Incidents, (*wire.IncidentList).GetIncidents)
		if err != nil {
			return err
		}
		rows := convert(incidents, func(i *wire.Incident) row {
			return row{date(i.TimeNs), i.Device, string(i.Path), i.Verdict, i.Repaired}
		})
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, []string{"TIME", "DEVICE", "PATH", "VERDICT", "REPAIRED"},
			func(r row) []string { return []string{r.Time, r.Device, r.Path, r.Verdict, fmt.Sprint(r.Repaired)} })
	})
}

func auditCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "audit", Short: "List what administrators have done, newest first", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(cmd)
	type row struct {
		Time    string   `json:"time"`
		Actor   string   `json:"actor"`
		Actions []string `json:"actions"`
	}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		entries, err := readAll(ctx, &wire.ListRequest{}, admin.Meta.Audit, (*wire.AuditList).GetEntries)
		if err != nil {
			return err
		}
		rows := convert(entries, func(e *wire.AuditEntry) row { return row{date(e.TimeNs), e.Actor, e.Actions} })
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, []string{"TIME", "ACTOR", "ACTIONS"},
			func(r row) []string { return []string{r.Time, r.Actor, strings.Join(r.Actions, "; ")} })
	})
}

func date(ns int64) string { return time.Unix(0, ns).Format(time.RFC3339) }
