package admincmd

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/points"
)

// pointRow is a restore point as scripts see it.
type pointRow struct {
	Time time.Time `json:"time"`
	Lost uint64    `json:"lost_blocks,omitempty"`
}

func awaitPoint(ctx context.Context, cmd *cobra.Command, admin *cluster.Admin, asJSON bool) error {
	admin.Meta.GiveUpAfter(answerTimeout)
	defer showVault(cmd, admin, "Uploading")()
	made, err := admin.FlushVault(ctx)
	if err != nil {
		return err
	}
	row := pointRow{time.Unix(0, made.GetNewestNs()).UTC(), made.GetLacks()}
	if asJSON {
		err = cliutil.PrintJSON(cmd.OutOrStdout(), row)
	} else {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "The vault has a restore point of %s.\n", row.Time.Local().Format(time.RFC3339))
	}
	if err == nil && row.Lost > 0 {
		err = errors.New("it lacks blocks, of which the cluster has no good copy. Run 'vouch admin fsck --repair', and back up again")
	}
	return err
}

// orPoints lets a command on a directory of backups go without one, and act on the vault.
func orPoints(cmd *cobra.Command, onVault func(*cobra.Command)) *cobra.Command {
	check, onDirectory := cmd.Args, cmd.RunE
	onVault(cmd)
	run := cmd.RunE
	cmd.Use, cmd.Args = strings.Replace(cmd.Use, "DIR", "[DIR]", 1), cobra.ArbitraryArgs
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if len(args) == 0 {
			return run(cmd, args)
		} else if err := check(cmd, args); err != nil {
			return cliutil.Usagef("%v", err)
		} else if cmd.Flags().Changed("before") || cmd.Flags().Changed("key") {
			return cliutil.Usagef("--before and --key are for the vault, which takes no DIR")
		}
		return onDirectory(cmd, args)
	}
	return cmd
}

func listPoints(cmd *cobra.Command) {
	cmd.Long = "With no DIR, list the vault's oldest and newest restore points. With --key, list one for each hour, and need no cluster."
	keyPath := cmd.Flags().String("key", "", "the vault's key `file`")
	show := func(times []time.Time) error {
		slices.SortFunc(times, time.Time.Compare)
		asJSON, _ := cmd.Flags().GetBool("json") // The command has that flag.
		rows := convert(slices.Compact(times), func(t time.Time) pointRow { return pointRow{Time: t} })
		return cliutil.PrintList(cmd.OutOrStdout(), asJSON, rows, []string{"RESTORE POINT"}, func(r pointRow) []string { return []string{r.Time.Format(time.RFC3339Nano)} })
	}
	ofCluster := quick(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		v, err := admin.VaultStatus(ctx)
		if err != nil {
			return err
		}
		return show(slices.DeleteFunc([]time.Time{v.OldestPoint, v.NewestPoint}, time.Time.IsZero))
	}).RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *keyPath == "" {
			return ofCluster(cmd, args)
		}
		key, err := vault.LoadKey(*keyPath)
		if err != nil {
			return err
		}
		v, err := vault.Open(key)
		if err == nil {
			_, err = v.Owner(cmd.Context())
		}
		if err != nil {
			return err
		}
		ids, err := points.List(cmd.Context(), v)
		if err != nil {
			return err
		}
		var times []time.Time
		for i, id := range ids {
			if i == 0 || i == len(ids)-1 || id.Owner != ids[i-1].Owner || id.TimeNs/int64(time.Hour) != ids[i-1].TimeNs/int64(time.Hour) {
				times = append(times, id.Time())
			}
		}
		return show(times)
	}
}

func verifyPoints(cmd *cobra.Command) {
	cmd.Long = "With no DIR, this is 'vouch admin vault verify'."
	long(cmd, verifyVault(cmd))
}

func dropPoints(cmd *cobra.Command) {
	cmd.Long += "\nWith no DIR, drop the vault's restore points from before a time. That also rids it of the files that were purged by then."
	cmd.Example += "\n  vouch admin backups drop --before now"
	before := cmd.Flags().String("before", "", "a `time`, an age such as 2d, or now")
	long(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		when := time.Now()
		if *before == "" || cmd.Flags().Changed("keep") {
			return cliutil.Usagef("name a directory of backups, or give --before for the vault")
		} else if *before != "now" {
			var err error
			if when, err = cliutil.ParseTime(*before, when); err != nil {
				return cliutil.Usagef("%v", err)
			}
		}
		admin.Meta.GiveUpAfter(answerTimeout)
		defer showElapsed(cmd, "Dropping")()
		if err := admin.DropPoints(ctx, when); err != nil {
			return err
		}
		return reportVault(ctx, cmd, admin, false, false)
	})
}

// pointRestoreFlags returns what reads them, which gives nil for a directory of backups.
func pointRestoreFlags(cmd *cobra.Command) func(place string) (*cluster.PointRestore, error) {
	keyPath, address := cmd.Flags().String("key", "", "the vault's key `file`"), addressFlags(cmd)
	at := cmd.Flags().String("at", "", "restore the vault as it was at this `time`, or this long ago (default: the newest point)")
	rehearse := cmd.Flags().Bool("rehearse", false, "only read the vault, which stays the living cluster's")
	return func(place string) (*cluster.PointRestore, error) {
		readdressed := slices.ContainsFunc([]string{"endpoint", "region", "credentials"}, cmd.Flags().Changed)
		switch {
		case *keyPath == "" && (bucket.IsS3(place) || readdressed || *at != "" || *rehearse || vault.IsIn(place)):
			return nil, cliutil.Usagef("a restore from a vault needs its --key")
		case *keyPath == "":
			return nil, nil
		case cmd.Flags().Changed("backup"):
			return nil, cliutil.Usagef("a vault's points have no numbers: choose one with --at")
		}
		key, err := vault.LoadKey(*keyPath)
		if err != nil {
			return nil, err
		}
		if key.Address, err = address(place, key.Address); err != nil {
			return nil, err
		}
		how := &cluster.PointRestore{Key: key, AtNs: math.MaxInt64, Rehearsal: *rehearse, Warn: teller(cmd)}
		if *at != "" {
			when, err := cliutil.ParseTime(*at, time.Now())
			if err != nil {
				return nil, cliutil.Usagef("%v", err)
			}
			how.AtNs = when.UnixNano()
		}
		return how, nil
	}
}

func initPointRestore(cmd *cobra.Command, dir string, plan cluster.Plan, how cluster.PointRestore, authority *identity.Authority) error {
	stop := showElapsed(cmd, "Reading the vault")
	source, decided, err := cluster.InitPointRestore(cmd.Context(), dir, plan, how, authority)
	if stop(); err != nil {
		return err
	}
	cmd.PrintErrf("Set up %s for a restore point with all that was saved before %s. Start its metadata and block servers, and then run:\n  vouch admin restore load %s --admin %s\n",
		dir, source.About().Began.Format(time.RFC3339), how.Key.Place, filepath.Join(dir, cluster.AdminName))
	if !how.Rehearsal {
		cmd.PrintErrln("That takes the vault from the old cluster, for good. To leave it to a living one, begin again with --rehearse.")
	}
	tellOrdersSince(cmd, decided, source)
	return nil
}

func loadPoint(ctx context.Context, cmd *cobra.Command, admin *cluster.Admin, place string, except []string) error {
	source, decided, err := admin.ClaimPoint(ctx, place)
	if err != nil {
		return err
	}
	progress, stop := showProgress(cmd, "Loaded")
	defer stop()
	lacking, err := admin.LoadRestore(ctx, source, progress, teller(cmd), func() error { return admin.Repeat(ctx, []string{decided}, except, teller(cmd)) })
	if errors.Is(err, vault.ErrDamaged) {
		return fmt.Errorf("%w. The digits after that name's last slash are a time in nanoseconds: begin again on empty servers, with an earlier --at", err)
	} else if err != nil {
		return err
	}
	cmd.PrintErrf("Loaded the metadata. Blocks come from the vault as they are read, and the rest in the background.\n"+
		"It may lack the last minute's decisions. If an old administrator's directory survives, give it to 'vouch admin decisions repeat'. Then run:\n"+
		"  vouch admin restore open %s --admin %s\n", filepath.Dir(filepath.Clean(admin.Dir)), admin.Dir)
	if lacking > 0 {
		return errors.New("the vault lacks some blocks. The cluster can be opened without them, and 'vouch admin fsck --repair' then names them, and asks devices for them")
	}
	return nil
}
