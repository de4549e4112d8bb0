package admincmd

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/health"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

func siteCommands() []*cobra.Command {
	return []*cobra.Command{
		addSiteCommand(), listSitesCommand(),
		changeSites(&cobra.Command{Use: "remove NAME", Short: "Forget a site, and who was assigned to it", Args: siteAnd(cobra.ExactArgs(1))},
			func(args []string) *wire.SiteChange { return &wire.SiteChange{Remove: args[0]} }),
		changeSites(&cobra.Command{Use: "assign NAME DEVICE...", Short: "Put devices in a site, whatever their addresses", Args: siteAnd(cobra.MinimumNArgs(2))},
			func(args []string) *wire.SiteChange { return &wire.SiteChange{AssignTo: args[0], Devices: args[1:]} }),
		unassignCommand(),
	}
}

// siteAnd also needs the first argument to be a site's name.
func siteAnd(count cobra.PositionalArgs) cobra.PositionalArgs {
	return cobra.MatchAll(count, func(_ *cobra.Command, args []string) error { return identity.CheckName(args[0]) })
}

func changeSites(cmd *cobra.Command, change func(args []string) *wire.SiteChange) *cobra.Command {
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		return admin.Meta.ChangeSites(ctx, change(args))
	})
}

func unassignCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "unassign [NAME] DEVICE...", Short: "Let devices' addresses decide their sites again", Args: cobra.MinimumNArgs(1)}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, devices []string) error {
		all, err := admin.Meta.Sites(ctx)
		if err != nil {
			return err
		}
		if site := devices[0]; len(devices) > 1 && slices.ContainsFunc(all.Sites, func(s *wire.ListedSite) bool { return s.Site.Name == site }) {
			devices = devices[1:]
			for _, device := range devices {
				if access, err := admin.Meta.Access(ctx, &wire.AccessRequest{Device: device}); err != nil {
					return err
				} else if other := access.AssignedSite; other != "" && other != site {
					return fmt.Errorf("%s is assigned to %s, not to %s", device, other, site)
				}
			}
		}
		return admin.Meta.ChangeSites(ctx, &wire.SiteChange{Devices: devices})
	})
}

func addSiteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "add NAME",
		Short:   "Name an office, whose devices then take large files from each other",
		Example: "  vouch admin site add london --subnet 10.20.0.0/16",
		Args:    siteAnd(cobra.ExactArgs(1)),
	}
	change := &wire.SiteChange{Add: &wire.Site{}}
	site := change.Add
	cmd.Flags().Func("subnet", "a device is in the site while its own address is in this `CIDR` (may be repeated)", func(text string) error {
		subnet, err := netip.ParsePrefix(strings.TrimSpace(text))
		if err != nil {
			return fmt.Errorf("write a subnet like 10.20.0.0/16: %w", err)
		} else if subnet.Addr().Is4In6() {
			return errors.New("write an IPv4 subnet like 10.20.0.0/16")
		} else if text = subnet.Masked().String(); !slices.Contains(site.Subnets, text) {
			site.Subnets = append(site.Subnets, text)
		}
		return nil
	})
	port := cmd.Flags().Uint16("port", 0, "the TCP `port` at which its devices listen (default: any)")
	cmd.Flags().BoolVar(&site.NoNeighbours, "no-neighbours", false, "allow no traffic between its devices")
	cmd.Flags().BoolVar(&change.Replace, "replace", false, "give a site that exists these settings instead of its own")
	return changeSites(cmd, func(args []string) *wire.SiteChange {
		site.Name, site.Port = args[0], uint32(*port)
		return change
	})
}

func listSitesCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List sites, with what each takes from the servers and from itself", Args: cobra.NoArgs}
	asJSON := cliutil.JSONFlag(cmd)
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		sites, err := admin.Survey.Sites(ctx)
		if err != nil {
			return err
		}
		headings := []string{"SITE", "SUBNETS", "ASSIGNED", "CONNECTED", "SOURCES", "FROM SERVERS", "FROM ITSELF", "PROBLEMS"}
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, sites, headings, func(s health.Site) []string {
			return []string{
				s.Name, strings.Join(s.Subnets, " "), s.Assigned(), fmt.Sprint(s.Connected), s.Sources(),
				s.Bytes(s.Received.Servers), s.Bytes(s.Received.Site), s.Summary(),
			}
		})
	})
}
