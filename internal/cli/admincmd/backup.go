package admincmd

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/backup"
	"vouch/internal/cli/cliutil"
	"vouch/internal/clock"
	"vouch/internal/cluster"
	"vouch/internal/decisions"
)

func backupCommands() []*cobra.Command {
	return []*cobra.Command{
		backupCommand(),
		group("backups", "List, verify and drop backups, or the vault's restore points",
			orPoints(listBackupsCommand(), listPoints), orPoints(verifyBackupsCommand(), verifyPoints), orPoints(dropBackupsCommand(), dropPoints)),
		restoreCommand(),
		decisionsCommand(),
	}
}

// backupRow is a backup as scripts see it.
type backupRow struct {
	Number  int       `json:"number"`
	Began   time.Time `json:"began,omitzero"`
	Ended   time.Time `json:"ended,omitzero"`
	Added   uint64    `json:"added_bytes"`
	Lost    uint64    `json:"lost_blocks"`
	Problem string    `json:"problem,omitempty"`
}

func rowOf(m *backup.Manifest) backupRow {
	return backupRow{Number: m.Number, Began: m.Began, Ended: m.Ended, Added: m.Added, Lost: m.Lost}
}

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "backup [DIR]",
		Short: "Add a backup of the running cluster to DIR, or a restore point to its vault",
		Long: "Copy to DIR whatever it lacks of the cluster's metadata and retained blocks. If it is interrupted, run it again.\n" +
			"With no DIR, wait until the vault has a restore point with all that is acknowledged.\n" +
			"A restore also needs authority.pem, from a metadata server's settings directory. Keep a copy of that elsewhere.",
		Args: cobra.MaximumNArgs(1),
	}
	asJSON := cliutil.JSONFlag(cmd)
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		if len(args) == 0 {
			return awaitPoint(ctx, cmd, admin, *asJSON)
		}
		archive, err := backup.Create(args[0])
		if err != nil {
			return err
		}
		defer archive.Close()
		progress, stop := showProgress(cmd, "Copied")
		defer stop()
		m, err := archive.Take(ctx, admin.Servers(), progress)
		if err != nil {
			return fmt.Errorf("%w. No backup was added, and the next run uses whatever has been copied", err)
		}
		if *asJSON {
			err = cliutil.PrintJSON(cmd.OutOrStdout(), rowOf(m))
		} else {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Backup %d added %s, with %d new blocks.\n", m.Number, humanize.IBytes(m.Added), progress.Blocks.Load())
		}
		if err == nil {
			err = admin.KeepBeside(ctx, args[0], decisions.Copy.Mend)
		}
		if err == nil && m.Lost > 0 {
			err = fmt.Errorf("it lacks %d blocks, of which the cluster has no good copy. Run 'vouch admin fsck --repair', and back up again", m.Lost)
		}
		return err
	})
}

func listBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list DIR", Short: "List the finished backups, oldest first", Args: cobra.ExactArgs(1)}
	asJSON := cliutil.JSONFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		archive, err := backup.Peek(args[0])
		if err != nil {
			return err
		}
		numbers, err := archive.Numbers()
		if err != nil {
			return err
		}
		rows := convert(numbers, func(number int) backupRow {
			m, err := archive.Manifest(number)
			if err != nil {
				return backupRow{Number: number, Problem: err.Error()}
			}
			row := rowOf(m)
			if m.Lost > 0 {
				row.Problem = fmt.Sprintf("it lacks %d blocks that the cluster had lost", m.Lost)
			}
			return row
		})
		return cliutil.PrintList(cmd.OutOrStdout(), *asJSON, rows, []string{"BACKUP", "BEGAN", "TOOK", "ADDED", "PROBLEM"}, func(r backupRow) []string {
			return []string{strconv.Itoa(r.Number), r.Began.Format(time.RFC3339), r.Ended.Sub(r.Began).Round(time.Second).String(), humanize.IBytes(r.Added), r.Problem}
		})
	}
	return cmd
}

// onArchive makes cmd take DIR and then backups' numbers.
func onArchive(cmd *cobra.Command, act func(archive *backup.Archive, named, all []int) error) *cobra.Command {
	cmd.Args = cobra.MinimumNArgs(1)
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		var named []int
		for _, arg := range args[1:] {
			number, err := strconv.Atoi(arg)
			if err != nil || number < 1 {
				return cliutil.Usagef("%q is not a backup's number: see 'vouch admin backups list'", arg)
			}
			named = append(named, number)
		}
		archive, err := backup.Open(args[0])
		if err != nil {
			return err
		}
		defer archive.Close()
		all, err := archive.Numbers()
		if err != nil {
			return err
		}
		return act(archive, named, all)
	}
	return cmd
}

func verifyBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "verify DIR [NUMBER...]", Short: "Read everything that backups need and check its hash; exit 1 unless all is good"}
	asJSON := cliutil.JSONFlag(cmd)
	return onArchive(cmd, func(archive *backup.Archive, numbers, all []int) error {
		if len(numbers) == 0 {
			if numbers = all; len(all) == 0 {
				return errors.New("there is no finished backup")
			}
		}
		progress, stop := showProgress(cmd, "Checked")
		defer stop()
		verdicts, err := archive.Verify(cmd.Context(), numbers, progress)
		if err != nil {
			return err
		}
		if *asJSON {
			err = cliutil.PrintJSON(cmd.OutOrStdout(), verdicts)
		}
		for _, v := range verdicts {
			if !*asJSON {
				printVerdict(cmd, v)
			}
			if v.Damaged > 0 && err == nil {
				err = errors.New("the backups are damaged. The next 'vouch admin backup' copies again whatever the cluster still has")
			}
		}
		if kept, unknown := copyIn(cmd.Flags().Arg(0)); err == nil && unknown == nil {
			_, err = kept.Read()
		}
		return err
	})
}

func printVerdict(cmd *cobra.Command, v backup.Verdict) {
	out := cmd.OutOrStdout()
	if v.Damaged == 0 {
		fmt.Fprintf(out, "Backup %d is whole.\n", v.Backup)
		return
	}
	fmt.Fprintf(out, "Backup %d has %d parts missing or damaged:\n", v.Backup, v.Damaged)
	for _, d := range v.Damage {
		if fmt.Fprint(out, "  ", cliutil.Text(d.Problem)); d.File != "" {
			fmt.Fprintf(out, ", of %q in the folder %q", d.File, d.Folder)
		}
		fmt.Fprintln(out)
	}
}

func dropBackupsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drop DIR [NUMBER...]", Short: "Remove backups, and free what only they needed",
		Long:    "Remove backups, and free all that the others do not need. With none named, only free what interrupted commands left.",
		Example: "  vouch admin backups drop /mnt/backup --keep 30",
	}
	keep := cmd.Flags().Uint("keep", 0, "drop all but the newest `N`")
	return onArchive(cmd, func(archive *backup.Archive, numbers, all []int) error {
		if cmd.Flags().Changed("keep") {
			if len(numbers) > 0 {
				return cliutil.Usagef("give either --keep or numbers")
			}
			numbers = all[:uint(len(all))-min(*keep, uint(len(all)))]
		}
		defer showElapsed(cmd, "Dropping")()
		freed, err := archive.Drop(cmd.Context(), numbers)
		if err == nil {
			_, err = fmt.Fprintf(cmd.OutOrStdout(), "Dropped %d backups, and freed %s.\n", len(numbers), humanize.IBytes(freed))
		}
		return err
	})
}

// showProgress gives signs of life until stop is called.
func showProgress(cmd *cobra.Command, done string) (_ *backup.Progress, stop func()) {
	progress := &backup.Progress{}
	ctx, stop := context.WithCancel(cmd.Context())
	go func() {
		for clock.Sleep(ctx, 5*time.Second) {
			if keys, blocks := progress.Keys.Load(), progress.Blocks.Load(); keys > 0 && blocks == 0 {
				cmd.PrintErrf("%s %d keys of metadata so far\n", done, keys)
			} else {
				cmd.PrintErrf("%s %d blocks so far\n", done, blocks)
			}
		}
	}()
	return progress, stop
}
