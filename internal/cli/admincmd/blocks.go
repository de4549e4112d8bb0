package admincmd

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/collect"
)

func gcCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "gc",
		Short: "Run one whole collection now",
		Long:  "Remove blocks that no retained revision names, and give their space back. Servers also do this by themselves, bit by bit.",
		Args:  cobra.NoArgs,
	}
	grace := cliutil.DurationFlag(cmd, "grace", collect.DefaultGrace, "spare blocks this new; 0 is safe, but uploads in progress may have to resend")
	asJSON := cliutil.JSONFlag(cmd)
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		defer showElapsed(cmd, "Collecting")()
		admin.Meta.GiveUpAfter(answerTimeout)
		bookmark := openBookmark(cmd, admin, grace.String())
		report, err := admin.Collect(ctx, *grace, bookmark)
		if err != nil {
			return err
		}
		bookmark.End()
		if warnUnreachable(cmd, report.Unreachable); len(report.Unerased) > 0 {
			cmd.PrintErrf("A purged file's bytes may remain on %s. Run gc again once each is back, and upgraded.\n", strings.Join(report.Unerased, ", "))
		}
		if place := admin.UnerasedVault(ctx); place != "" {
			report.Unerased = append(report.Unerased, "vault")
			cmd.PrintErrf("A purged file's bytes may remain in the vault at %s, for a week. To end that now: vouch admin backups drop --before now\n", cliutil.Text(place))
		}
		if *asJSON {
			return cliutil.PrintJSON(cmd.OutOrStdout(), report)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Examined %d copies, deleted %d, freed %s.\n", report.Examined, report.DeletedCopies, humanize.IBytes(report.FreedBytes))
		return err
	})
}

func fsckCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "fsck",
		Short:   "Read every copy of every retained block; exit 1 unless each has three good ones",
		Example: "  vouch admin fsck --repair",
		Args:    cobra.NoArgs,
	}
	repair := cmd.Flags().Bool("repair", false, "heal first, and report what remains")
	asJSON := cliutil.JSONFlag(cmd)
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		defer showElapsed(cmd, "Checking")()
		admin.Meta.GiveUpAfter(answerTimeout)
		if err := admin.AuditVault(ctx); err != nil {
			return fmt.Errorf("the vault has the only copy of some blocks, and cannot be checked: %w", err)
		}
		collector := admin.Collector()
		collector.Bookmark = openBookmark(cmd, admin, "") // It passes only blocks that needed no repair, or have had it.
		health, err := collector.Fsck(ctx, *repair)
		if err != nil {
			return err
		}
		collector.Bookmark.End()
		warnUnreachable(cmd, health.Unreachable)
		if *asJSON {
			err = cliutil.PrintJSON(cmd.OutOrStdout(), health)
		} else {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "%d blocks: %d missing, %d with a corrupt copy, %d with fewer than three good copies.\n",
				health.Blocks, health.Missing, health.Corrupt, health.UnderReplicated)
		}
		if health.InVault > 0 && !*asJSON {
			cmd.PrintErrf("%d of them need be only in the vault, which lists their objects. 'vouch admin vault verify' reads those.\n", health.InVault)
		}
		if err == nil && health.OneZone > 0 {
			err = fmt.Errorf("%d blocks have all their good copies in one zone", health.OneZone)
		} else if err == nil && !health.OK() {
			err = errors.New("some blocks lack three good copies")
		}
		return err
	})
}

func openBookmark(cmd *cobra.Command, admin *cluster.Admin, settings string) *collect.Bookmark {
	path := filepath.Join(admin.Dir, cmd.Name()+".bookmark")
	bookmark := collect.OpenBookmark(path, settings)
	if !bookmark.Began.IsZero() {
		cmd.PrintErrf("Going on from the run that began at %s. To start again, delete %s.\n", bookmark.Began.Local().Format(time.DateTime), path)
	}
	return bookmark
}

func warnUnreachable(cmd *cobra.Command, servers []string) {
	if len(servers) > 0 {
		cmd.PrintErrf("Not reached, so not counted: %s\n", strings.Join(servers, ", "))
	}
}

// showElapsed gives signs of life until stop is called.
func showElapsed(cmd *cobra.Command, doing string) (stop func()) {
	ctx, stop := context.WithCancel(cmd.Context())
	go func() {
		for began := time.Now(); ; {
			select {
			case <-ctx.Done():
				return
			case <-time.After(5 * time.Second):
				cmd.PrintErrf("%s: %v so far\n", doing, time.Since(began).Round(time.Second))
			}
		}
	}()
	return stop
}
