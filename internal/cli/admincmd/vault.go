package admincmd

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/clock"
	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/health"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
)

func vaultCommand() *cobra.Command {
	return group("vault", "Keep an encrypted copy in an S3-compatible store", initVaultCommand(), vaultStatusCommand(), verifyVaultCommand(), setVaultCommand(), rotateVaultCommand(), vaultOffCommand())
}

// addressFlags returns what reads them, for a place. Those that are not given stay as they were.
func addressFlags(cmd *cobra.Command) func(place string, was bucket.Address) (bucket.Address, error) {
	endpoint := cmd.Flags().String("endpoint", "", "the store's `URL`, such as https://s3.eu-west-1.amazonaws.com")
	region := cmd.Flags().String("region", "", "the bucket's region (default: the key's, or us-east-1)")
	credentials := cmd.Flags().String("credentials", "", "a `file` with aws_access_key_id and aws_secret_access_key")
	return func(place string, was bucket.Address) (a bucket.Address, err error) {
		if !bucket.IsS3(place) {
			if strings.Contains(place, "://") || *endpoint+*credentials != "" {
				return a, cliutil.Usagef("name the vault as s3://BUCKET/PREFIX, or as a directory with no --endpoint or --credentials")
			}
			a.Place, err = filepath.Abs(place)
			return a, err
		} else if !bucket.IsS3(was.Place) && (*endpoint == "" || *credentials == "") {
			return a, cliutil.Usagef("an S3 store needs --endpoint and --credentials")
		}
		a = was
		a.Place, a.Endpoint, a.Region = place, cmp.Or(*endpoint, was.Endpoint), cmp.Or(*region, was.Region, "us-east-1")
		if *credentials == "" {
			return a, nil
		}
		text, err := os.ReadFile(*credentials)
		if err != nil {
			return a, err
		} else if a.AccessKey, a.SecretKey, err = bucket.ParseCredentials(text); err != nil {
			return a, fmt.Errorf("%s: %w", *credentials, err)
		}
		return a, nil
	}
}

const copyKey = "Copy %s to each block server, as " + vault.KeyFile + " beside its settings. None needs a restart.\n" +
	"Keep another copy with authority.pem: without it nothing in the vault can be read.\n"

func initVaultCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "init PLACE", Short: "Begin to keep a vault in a bucket or a directory",
		Long: "Try the store, and write a key that also holds its address and credentials.\n" +
			"Run it again with the same key to change the credentials, or after moving the objects.",
		Example: "  vouch admin vault init s3://studio/vouch --endpoint https://s3.eu-west-1.amazonaws.com --region eu-west-1 \\\n" +
			"      --credentials credentials --key /safe/vault.key",
		Args: cobra.ExactArgs(1),
	}
	address, key := addressFlags(cmd), cmd.Flags().String("key", "", "the key's `file`, which is made if it does not exist")
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		var was bucket.Address
		if made, err := vault.LoadKey(*key); err == nil { // InitVault reports one that cannot be read.
			was = made.Address
		}
		at, err := address(args[0], was)
		if err != nil {
			return err
		} else if *key == "" {
			return cliutil.Usagef("say where to keep the vault's key, with --key")
		}
		defer showElapsed(cmd, "Setting up")()
		admin.Meta.GiveUpAfter(answerTimeout)
		if err := admin.InitVault(ctx, at, *key); err != nil {
			return err
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), copyKey, *key)
		return err
	})
}

func vaultStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status", Short: "Show how far behind the vault is; exit 1 if anything is wrong", Args: cobra.NoArgs}
	wait := cmd.Flags().Bool("wait", false, "first wait until it has all that is acknowledged")
	asJSON := cliutil.JSONFlag(cmd)
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		admin.Meta.GiveUpAfter(answerTimeout)
		if *wait {
			defer showVault(cmd, admin, "Uploading")()
			if _, err := admin.FlushVault(ctx); err != nil {
				return err
			}
		}
		return reportVault(ctx, cmd, admin, *asJSON, *wait)
	})
}

func verifyVaultCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "verify", Short: "Read the whole vault, and replace what is damaged; exit 1 if any damage is left",
		Long: "Have the block servers read and check every object. They go on if this command is interrupted.\n" +
			"The store may charge for all that is read. Each day they list the objects anyway, and read one in a thousand.",
		Args: cobra.NoArgs,
	}
	cliutil.JSONFlag(cmd)
	return long(cmd, verifyVault(cmd))
}

func verifyVault(cmd *cobra.Command) action {
	return func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		admin.Meta.GiveUpAfter(answerTimeout)
		defer showVault(cmd, admin, "Verifying")()
		before, err := admin.VaultStatus(ctx)
		if err != nil {
			return err
		}
		damaged, err := admin.VerifyVault(ctx)
		if err != nil {
			return err
		}
		if after, err := admin.VaultStatus(ctx); err != nil {
			return err
		} else if after.ReplacedObjects > before.ReplacedObjects {
			cmd.PrintErrf("Replaced %d objects that were damaged or missing.\n", after.ReplacedObjects-before.ReplacedObjects)
		}
		for _, name := range damaged {
			cmd.PrintErrln("Damaged, and no server has some of its blocks:", name)
		}
		asJSON, _ := cmd.Flags().GetBool("json") // The command has that flag.
		return reportVault(ctx, cmd, admin, asJSON, true)
	}
}

// reportVault fails on any alarm. If the vault is meant to be whole, it does not wait for the alarm about unread blocks.
func reportVault(ctx context.Context, cmd *cobra.Command, admin *cluster.Admin, asJSON, whole bool) error {
	v, err := admin.VaultStatus(ctx)
	if err != nil {
		return err
	}
	if asJSON {
		err = cliutil.PrintJSON(cmd.OutOrStdout(), v)
	} else {
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s: %s.\nLast audited %s.\n", cliutil.Text(v.Place), describeVault(v), v.Audited.Local().Format(time.RFC3339))
	}
	if !asJSON && !v.NewestPoint.IsZero() {
		fmt.Fprintf(cmd.OutOrStdout(), "Restore points go from %s to %s.\n", v.OldestPoint.Local().Format(time.RFC3339), v.NewestPoint.Local().Format(time.RFC3339))
	}
	if !asJSON {
		fmt.Fprintln(cmd.OutOrStdout(), describeCold(v))
	}
	if v.Unerased {
		cmd.PrintErrln("It may still have a purged file's bytes, until earlier restore points are dropped: see 'vouch admin backups drop --help'.")
	}
	wrong := convert(v.Problems, errors.New)
	if alarms := v.Alarms(); len(alarms) > 0 {
		wrong = append(wrong, convert(alarms, func(p health.Problem) error { return errors.New(p.Message) })...)
	}
	if whole && v.UnreadBlocks > 0 {
		wrong = append(wrong, fmt.Errorf("it lacks %d blocks that no server could supply: 'vouch admin fsck --repair --json' names those that are lost", v.UnreadBlocks))
	}
	return errors.Join(append(wrong, err)...)
}

func describeVault(v *health.Vault) string {
	text := fmt.Sprintf("%s in %s objects", humanize.IBytes(v.Bytes), humanize.Comma(int64(v.Objects)))
	switch {
	case v.LagS == 0:
		return text + ", and current"
	case v.Searching > 0:
		return text + fmt.Sprintf(", %.0f s behind, with %d shards still to upload earlier blocks", v.LagS, v.Searching)
	}
	return text + fmt.Sprintf(", %.0f s behind, with %s waiting", v.LagS, humanize.IBytes(v.WaitingBytes))
}

func describeCold(v *health.Vault) string {
	switch {
	case v.LocalForS != 0:
		return fmt.Sprintf("The servers keep blocks for %s. Only the vault need have %s.", config.Duration{Duration: time.Duration(v.LocalForS * float64(time.Second))}, humanize.IBytes(v.ColdBytes))
	case v.ColdBytes > 0:
		return fmt.Sprintf("The servers keep every block. %s has yet to come back to them.", humanize.IBytes(v.ColdBytes))
	}
	return "The servers keep every block, and all are back."
}

// showVault reports progress until stop is called.
func showVault(cmd *cobra.Command, admin *cluster.Admin, doing string) (stop func()) {
	ctx, stop := context.WithCancel(cmd.Context())
	go func() {
		for clock.Sleep(ctx, 5*time.Second) {
			if shards, err := admin.Meta.VaultStates(ctx); err != nil {
				continue
			} else if v := health.SumVault(shards, nil); v != nil && v.Auditing > 0 {
				cmd.PrintErrf("%s: %d shards are left, and have checked %d objects\n", doing, v.Auditing, v.Checked)
			} else if v != nil {
				cmd.PrintErrf("%s: %s\n", doing, describeVault(v))
			}
		}
	}()
	return stop
}

func setVaultCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "set", Short: "Let old blocks leave the servers, or bring them back",
		Long: "Block servers drop a block once the vault has had it for --local-for, and it has been read back.\n" +
			"The vault then has the only copy, and while it is away such files cannot be read.",
		Example: "  vouch admin vault set --local-for 7d --outlasts-a-site\n  vouch admin vault set --local-for forever",
		Args:    cobra.NoArgs,
	}
	text := cmd.Flags().String("local-for", "", "how long the servers keep a block: a `duration` in s, m, h or d, or forever")
	declared := cmd.Flags().Bool("outlasts-a-site", false, "declare that the store keeps its objects through the loss of any one site")
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		var localFor config.Duration
		switch {
		case *text == "forever":
		case localFor.UnmarshalText([]byte(*text)) != nil || localFor.Duration < time.Second:
			return cliutil.Usagef("give --local-for a second or more, such as 7d, or forever")
		case !*declared:
			return cliutil.Usagef("the vault would have the only copy of older files. If its store outlasts the loss of a site, say so with --outlasts-a-site")
		}
		admin.Meta.GiveUpAfter(answerTimeout)
		if err := admin.SetLocalFor(ctx, localFor.Duration); err != nil {
			return err
		}
		v, err := admin.VaultStatus(ctx)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), describeCold(v))
		}
		return err
	})
}

func rotateVaultCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rotate-key FILE", Short: "Add a key for new objects; earlier ones keep theirs", Args: cobra.ExactArgs(1)}
	return quick(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		if err := admin.RotateVaultKey(ctx, args[0]); err != nil {
			return err
		}
		_, err := fmt.Fprintf(cmd.OutOrStdout(), copyKey, args[0])
		return err
	})
}

func vaultOffCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "off", Short: "Stop using the vault; its objects stay until you delete them", Args: cobra.NoArgs}
	yes := cmd.Flags().BoolP("yes", "y", false, "do it without asking")
	abandon := cmd.Flags().Bool("abandon", false, "do it though the vault has the only copy of some files, which are then lost")
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		if !*yes && !cliutil.Confirm(cmd, "Forget where each block is in the vault? Using it again will upload them all.") {
			return errors.New("nothing was changed: answer yes, or add --yes")
		}
		defer showElapsed(cmd, "Checking that the servers have every block")()
		admin.Meta.GiveUpAfter(answerTimeout)
		return admin.EndVault(ctx, *abandon)
	})
}
