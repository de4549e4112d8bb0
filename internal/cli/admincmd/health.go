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
	"vouch/internal/health"
	"vouch/internal/wire"
)

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show how the servers and devices are; exit 1 if anything is wrong", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(cmd)
	return connected(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) (err error) {
		briefly, cancel := context.WithTimeout(ctx, 2*time.Second) // The cluster may be down.
		defer cancel()
		admin.HandBack(briefly)
		report := health.Judge(admin.Survey.Facts(ctx, 0))
		if *asJSON {
			err = cliutil.PrintJSON(cmd.OutOrStdout(), struct {
				Messages []string `json:"problems"`
				health.Report
			}{report.Messages(), report})
		} else {
			err = printReport(cmd, report)
		}
		return errors.Join(append(convert(report.Messages(), errors.New), err)...)
	})
}

func printReport(cmd *cobra.Command, r health.Report) error {
	if err := cliutil.PrintList(cmd.OutOrStdout(), false, r.Servers, []string{"SERVER", "ROLE", "ZONE", "ADDRESS", "STATE", "DETAIL"},
		func(s health.Server) []string { return []string{s.Name, s.Role, s.Zone, s.Address, s.State, s.Detail} }); err != nil {
		return err
	}
	_, err := fmt.Fprintf(cmd.OutOrStdout(), "\nDevices: %v enrolled, %v connected, %v behind, %v sick, %v with lost work, %v with a mass change, %v braked, %v frozen, %v with held files\n",
		r.Devices.Enrolled, r.Devices.Connected, r.Counts[health.Behind], r.Counts[health.Sick], r.Counts[health.LostSaves], r.Counts[health.MassChanges],
		r.Counts[health.Braked], r.Counts[health.Frozen], r.Counts[health.Holding])
	for _, warning := range r.Warnings {
		cmd.PrintErrln("Warning:", warning)
	}
	for _, doubt := range r.Doubts {
		cmd.PrintErrln("Note:", doubt)
	}
	return err
}

func listDevicesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List devices, with when each was last seen, its version and its problems", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(cmd)
	logins := cmd.Flags().Bool("logins", false, "also list the logins to the web app that have no problem")
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		reader, err := admin.Survey.Devices(ctx)
		if err != nil {
			return err
		}
		page := func(ctx context.Context, request *wire.ListRequest) (list *wire.DeviceList, err error) {
			err = promptly(ctx, func(ctx context.Context) error {
				list, err = admin.Meta.Devices(ctx, request)
				return err
			})
			return list, err
		}
		devices, err := readAll(ctx, &wire.ListRequest{}, page, func(list *wire.DeviceList) []health.Device { return reader.Judge(ctx, list) })
		if err != nil {
			return err
		}
		devices = slices.DeleteFunc(devices, func(d health.Device) bool { return !*logins && !d.IsListed() })
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, devices, []string{"DEVICE", "STATE", "CONNECTION", "LAST SEEN", "VERSION", "USER", "SITE", "PROBLEMS"},
			func(d health.Device) []string {
				seen, version := "unknown", "unknown"
				if d.LastSeen != nil {
					seen, version = d.LastSeen.Local().Format(time.RFC3339), d.Version
				}
				return []string{d.Name, d.State, d.Connection, seen, version, d.User, d.Site, d.Summary()}
			})
	})
}

func clearCommand() *cobra.Command {
	return quick(&cobra.Command{
		Use: "clear NAME...", Short: "End devices' alarms, once their damage, lost work or mass change is dealt with",
		Long: "End devices' alarms. Their incidents stay listed, and only what happens afterwards raises a new alarm.\n" +
			"A stop by the brake, or held files, can be cleared only for a device that is away, and only until it returns.",
		Example: "  vouch admin device clear ana-laptop", Args: cobra.MinimumNArgs(1),
	}, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		return admin.ClearAlarms(ctx, names)
	})
}
