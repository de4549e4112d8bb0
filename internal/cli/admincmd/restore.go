package admincmd

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/backup"
	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/identity"
	"vouch/internal/vault/bucket"
)

func restoreCommand() *cobra.Command {
	cmd := group("restore", "Make a new cluster from a backup or a vault", restoreInitCommand(), restoreLoadCommand(), restoreOpenCommand())
	cmd.Long = `Make a new cluster from a backup, on empty machines. Each step says what to do next.

  1. vouch admin restore init BACKUPS plan.toml cluster --authority DIR
  2. Copy each directory in cluster to its machine, and start the server.
  3. vouch admin restore load BACKUPS --admin cluster/admin
  4. vouch admin restore open cluster --admin cluster/admin --revoked NAME,...
  5. Copy each gateway's directory to its machine, and start it.

From a vault, BACKUPS is its place, and the first step also takes --key.`
	return cmd
}

func restoreInitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init BACKUPS PLAN.toml DIR", Short: "Make the certificates and settings of the new cluster",
		Long: "As 'vouch admin cluster init'. The servers' names, number and addresses need not be the old ones,\n" +
			"but devices find the cluster only if a gateway has an address that they know.",
		Args: cobra.ExactArgs(3),
	}
	keys := cmd.Flags().String("authority", "", "the `directory` that holds the lost cluster's authority.pem")
	number := cmd.Flags().Int("backup", 0, "the backup's `number` (default: the newest)")
	takeDisks := cmd.Flags().Bool("take-disks", false, "let block servers take over the old cluster's data directories, and delete there what the backup does not name")
	fromVault := pointRestoreFlags(cmd)
	cobra.CheckErr(cmd.MarkFlagRequired("authority"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var plan cluster.Plan
		if err := config.Load(args[1], &plan); err != nil {
			return err
		}
		if filepath.Base(*keys) == identity.AuthorityFile {
			*keys = filepath.Dir(*keys)
		}
		authority, err := identity.LoadAuthority(*keys)
		if err != nil {
			return err
		}
		if how, err := fromVault(args[0]); err != nil {
			return err
		} else if how != nil {
			how.TakeDisks = *takeDisks
			return initPointRestore(cmd, args[2], plan, *how, authority)
		}
		archive, err := backup.Open(args[0])
		if err != nil {
			return err
		}
		defer archive.Close()
		m, err := archive.Manifest(*number)
		if err != nil {
			return err
		}
		if err := cluster.InitRestore(cmd.Context(), args[2], plan, archive, m, authority, *takeDisks); err != nil {
			return err
		}
		cmd.PrintErrf("Set up %s for backup %d, of %s. Start its metadata and block servers, and then run:\n  vouch admin restore load %s --admin %s\n",
			args[2], m.Number, m.Began.Format(time.RFC3339), args[0], filepath.Join(args[2], cluster.AdminName))
		tellOrdersSince(cmd, args[0], archive.Source(m))
		return nil
	}
	return cmd
}

func restoreLoadCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "load BACKUPS", Short: "Copy the backup into the new servers; if it is interrupted, run it again", Args: cobra.ExactArgs(1)}
	cmd.Long = "Copy the backup into the new servers, and repeat what administrators decided after it. If it is interrupted, run it again."
	except := exceptFlag(cmd)
	return connected(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		if admin.RestoresPoint() {
			return loadPoint(ctx, cmd, admin, args[0], *except)
		} else if bucket.IsS3(args[0]) {
			return fmt.Errorf("no restore from a vault is under way in %s: give --admin the directory that 'vouch admin restore init' wrote", admin.Dir)
		}
		archive, err := backup.Open(args[0])
		if err != nil {
			return err
		}
		defer archive.Close()
		source, err := admin.RestoredBackup(archive)
		if err != nil {
			return err
		}
		progress, stop := showProgress(cmd, "Loaded")
		defer stop()
		lacking, err := admin.LoadRestore(ctx, source, progress, teller(cmd), func() error { return admin.Repeat(ctx, args, *except, teller(cmd)) })
		if err != nil {
			return err
		}
		cmd.PrintErrf("Loaded the metadata and %d blocks.\n"+
			"These backups may lack the last decisions. If the old directory of an administrator or the console survives,\n"+
			"or another of backups, give it to 'vouch admin decisions repeat'. Then run:\n"+
			"  vouch admin restore open %s --admin %s\n", progress.Blocks.Load(), filepath.Dir(filepath.Clean(admin.Dir)), admin.Dir)
		if lacking > 0 {
			return fmt.Errorf("%d blocks are missing or damaged in the backup; 'vouch admin backups verify' names them. "+
				"The cluster can be opened without them, and 'vouch admin fsck --repair' then asks devices for them", lacking)
		}
		return nil
	})
}

func restoreOpenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "open DIR", Short: "Repeat the revocations since the backup, and write the gateways' directories in DIR", Args: cobra.ExactArgs(1)}
	revoked := cmd.Flags().StringSlice("revoked", nil, "the `devices` that were revoked after the backup")
	none := cmd.Flags().Bool("none-revoked", false, "no device was")
	cmd.MarkFlagsMutuallyExclusive("revoked", "none-revoked")
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		backedUp, err := admin.CheckRestoreLoaded()
		if err != nil {
			return err
		} else if len(*revoked) == 0 && !*none {
			return cliutil.Usagef("the backup knows nothing since %s but the decisions that were copied beside it. Repeat any others, and then "+
				"name the devices that are still to be revoked with --revoked, or add --none-revoked", backedUp.Format(time.RFC3339))
		}
		gateways, err := admin.OpenRestore(ctx, args[0], *revoked)
		if err == nil {
			cmd.PrintErrf("Copy %s from %s to their machines, and start them. Devices then connect, and send their newer work again.\n", strings.Join(gateways, ", "), args[0])
		}
		return err
	})
}
