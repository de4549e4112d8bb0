package devicecmd

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/config"
	"vouch/internal/device"
	"vouch/internal/device/upkeep/space"
)

func pinCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "pin PATH...",
		Short:   "Download files and keep them on this device",
		Example: "  vouch pin ~/Vouch/film/reel2",
		Args:    cobra.MinimumNArgs(1),
		RunE:    eachTree(calling(device.CallPin)),
	}
}

func unpinCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "unpin PATH...",
		Short:   "Let pinned files be evicted again",
		Example: "  vouch unpin ~/Vouch/film/reel2",
		Args:    cobra.MinimumNArgs(1),
		RunE:    eachTree(calling(device.CallUnpin)),
	}
}

func evictCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "evict PATH...",
		Short:   "Free the space of files, keeping them on demand",
		Long:    "Free the space of files. They stay listed, and reading them fetches what is needed.\nUnsaved and pinned content is never evicted.",
		Example: "  vouch evict ~/Vouch/film",
		Args:    cobra.MinimumNArgs(1),
		RunE: eachTree(func(cmd *cobra.Command, at target) error {
			freed, err := askInto(cmd, io.Discard, at.state, device.CallEvict, at.path, humanize.Comma)
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: freed %s\n", cliutil.Text(at.mounted(at.path)), formatBytes(freed))
			}
			return err
		}),
	}
}

func usageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "du PATH...",
		Short:   "Show how much of a file or a tree is on this device, and pinned",
		Example: "  vouch du ~/Vouch/film/*",
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var all []space.Usage
		failures := eachTree(func(cmd *cobra.Command, at target) error {
			usage, err := ask(cmd, at.state, device.CallUsage, at.path)
			if err == nil {
				all = append(all, usage)
			}
			return err
		})(cmd, args)
		headings := []string{"FILES", "SIZE", "STORED", "PINNED", "PATH"}
		return errors.Join(failures, cliutil.PrintList(cmd.OutOrStdout(), *asJSON, all, headings, func(u space.Usage) []string {
			return []string{humanize.Comma(u.Files), formatBytes(u.Size), formatBytes(u.Stored), formatBytes(u.Pinned), u.Path}
		}))
	}
	return cmd
}

// sizeFlag is a flag written like 2MiB.
type sizeFlag struct{ bytes *int64 }

func (sizeFlag) String() string { return "" }
func (sizeFlag) Type() string   { return "size" }

func (f sizeFlag) Set(text string) error {
	var size config.Size
	err := size.UnmarshalText([]byte(strings.TrimSuffix(text, "/s")))
	*f.bytes = int64(min(size.Bytes, math.MaxInt64))
	return err
}

func limitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "limit",
		Short:   "Show or set the limits on bandwidth and disk",
		Long:    "Show or set the limits on bandwidth and disk. They apply at once, and are kept in device.toml.\nZero removes a limit.",
		Example: "  vouch limit --upload 2MiB --download 10MiB\n  vouch limit --disk 200GiB\n  vouch limit --upload 0",
		Args:    cobra.NoArgs,
	}
	asJSON := cliutil.JSONFlag(cmd)
	change := device.Limits{Upload: device.Unchanged, Download: device.Unchanged, Disk: device.Unchanged}
	cmd.Flags().Var(sizeFlag{&change.Upload}, "upload", "the most to send each second")
	cmd.Flags().Var(sizeFlag{&change.Download}, "download", "the most to receive each second")
	cmd.Flags().Var(sizeFlag{&change.Disk}, "disk", "the most content to keep on this device")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		limits, err := askDevice(cmd, device.CallLimits, change)
		if err != nil {
			return err
		}
		if *asJSON {
			return cliutil.PrintJSON(cmd.OutOrStdout(), limits)
		}
		fmt.Fprintf(cmd.OutOrStdout(), "upload    %s\ndownload  %s\ndisk      %s\n",
			formatLimit(limits.Upload, "/s"), formatLimit(limits.Download, "/s"), formatLimit(limits.Disk, ""))
		return nil
	}
	return cmd
}

func formatLimit(bytes int64, per string) string {
	if bytes == 0 {
		return "no limit"
	}
	return formatBytes(bytes) + per
}
