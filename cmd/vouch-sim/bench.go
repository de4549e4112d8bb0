package main

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/config"
	"vouch/internal/sim/bench"
)

func benchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bench [SCENARIO...]",
		Short: "Time saves from one mount to the others, checking every byte",
		Long:  "Time saves on a new cluster with new random data. Products take turns. The default scenario is mixed.\ncpu1_ms and cpu2_ms are the processor time of the first two devices, from their start.\n",
		Example: "  vouch-sim bench\n  vouch-sim bench pair large --syncthing syncthing --runs 3\n" +
			"  vouch-sim bench edit --size 300MB --round-trip 20ms --vouch old/vouch --vouch new/vouch",
		Args: cobra.OnlyValidArgs,
	}
	for _, s := range bench.Scenarios {
		cmd.ValidArgs = append(cmd.ValidArgs, s.Name)
		cmd.Long += fmt.Sprintf("\n  %-6s %2d devices, %7s: %s", s.Name, s.Devices, humanize.IBytes(uint64(s.Size)), s.About)
	}
	flags := cmd.Flags()
	programs := flags.StringArray("vouch", nil, "a vouch `executable` of any version to time (repeatable; default: this version)")
	syncthing := flags.String("syncthing", "", "also time this Syncthing 2 `executable`")
	seaweedFS := flags.String("seaweedfs", "", "also time this SeaweedFS `executable`, with three copies")
	nothing := flags.String("nothing", "", "also time the bare disk, and this `executable` of journal/mount-floor/nothing.c")
	var at bench.Setting
	flags.StringVar(&at.Dir, "dir", os.TempDir(), "a `directory` on the disk to use")
	flags.StringVar(&at.BlockDir, "block-dir", "", "a `directory` on another disk, for the block servers")
	runs := flags.Int("runs", 1, "how many times to run each")
	devices := flags.Int("devices", 0, "replace the scenario's number of devices")
	flags.DurationVar(&at.RoundTrip, "round-trip", 0, "add this delay to every device's links")
	var size config.Size
	flags.TextVar(&size, "size", config.Size{}, "replace the scenario's file `size`")
	asJSON := cliutil.JSONFlag(cmd)

	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		if *devices < 0 || *devices == 1 {
			return cliutil.Usagef("--devices must be at least 2")
		}
		if at.Dir == "" {
			return cliutil.Usagef("--dir must name a directory")
		}
		if len(*programs) == 0 {
			scratch, err := os.MkdirTemp(at.Dir, "vouch-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(scratch)
			program, err := copyAsVouch(scratch)
			if err != nil {
				return err
			}
			*programs = []string{program}
		}
		if len(names) == 0 {
			names = []string{"mixed"}
		}
		for _, name := range names {
			scenario := bench.Scenarios[slices.Index(cmd.ValidArgs, name)]
			scenario.Devices, scenario.Size = cmp.Or(*devices, scenario.Devices), cmp.Or(int(size.Bytes), scenario.Size)
			for _, product := range slices.Repeat(products(*programs, *syncthing, *seaweedFS, *nothing), max(*runs, 1)) {
				if !scenario.Suits(product) {
					continue
				}
				figures, err := scenario.Run(cmd.Context(), product, at)
				if err != nil {
					return fmt.Errorf("%s on %s: %w", name, product.Name, err)
				}
				if err := printFigures(cmd.OutOrStdout(), *asJSON, name, product.Name, figures); err != nil {
					return err
				}
			}
		}
		return nil
	}
	return cmd
}

func products(programs []string, syncthing, seaweedFS, nothing string) (all []bench.Product) {
	for _, program := range programs {
		name := "vouch"
		if len(programs) > 1 {
			name = program
		}
		all = append(all, bench.Vouch(name, program))
	}
	if syncthing != "" {
		all = append(all, bench.Syncthing(syncthing))
	}
	if seaweedFS != "" {
		all = append(all, bench.SeaweedFS(seaweedFS))
	}
	if nothing != "" {
		all = append(all, bench.Disk(), bench.Nothing(nothing))
	}
	return all
}

func printFigures(out io.Writer, asJSON bool, scenario, product string, figures []bench.Figure) error {
	if asJSON {
		return cliutil.PrintJSON(out, map[string]any{"scenario": scenario, "product": product, "figures": figures})
	}
	line := fmt.Sprintf("%-6s %-10s", scenario, product)
	for _, figure := range figures {
		line += fmt.Sprintf(" %s=%.1f", figure.Name, figure.Value)
	}
	_, err := fmt.Fprintln(out, line)
	return err
}
