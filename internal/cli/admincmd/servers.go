package admincmd

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"vouch/internal/clock"
	"vouch/internal/cluster"
	"vouch/internal/config"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

func initCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "init PLAN.toml DIR",
		Short: "Make the certificates and settings of a new cluster",
		Long: "Write DIR/admin, and a directory for each server in the plan. Copy each to its machine and start it.\n" +
			"The plan has one table like this for each server:\n\n" +
			"  [[servers]]\n  name = \"meta1\"\n  role = \"meta\"  # or block, or gateway\n  address = \"meta1.example.com:7400\"\n  zone = \"rack-a\"",
		Example: "  vouch admin cluster init plan.toml ./cluster",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var plan cluster.Plan
			if err := config.Load(args[0], &plan); err != nil {
				return err
			}
			if err := cluster.Create(args[1], plan); err != nil {
				return err
			}
			cmd.PrintErrf("Wrote %d server directories and %q in %s.\n", len(plan.Servers), cluster.AdminName, args[1])
			for _, warning := range plan.Warnings() {
				cmd.PrintErrln("Warning:", warning)
			}
			return nil
		},
	}
}

func serverCommands() []*cobra.Command {
	add := &cobra.Command{
		Use: "add NAME DIR", Short: "Put a new server on the map, and write its directory",
		Example: "  vouch admin server add block5 ./block5 --role block --address block5.example.com:7400 --zone rack-b", Args: cobra.ExactArgs(2),
	}
	var plan cluster.ServerPlan
	role := add.Flags().String("role", "", "meta, block, gateway or cache")
	add.Flags().StringVar(&plan.Site, "site", "", "the site that a cache serves")
	add.Flags().StringVar(&plan.Address, "address", "", "the `host:port` that others dial")
	add.Flags().StringVar(&plan.Zone, "zone", "", "the failure zone (default: that of the address's host)")
	add.Flags().StringVar(&plan.Listen, "listen", "", "where to listen (default: the address's port on every interface)")
	add.Flags().StringVar(&plan.HTTP, "http", "", "where to serve health and metrics (default: the next port on loopback)")
	add.Flags().StringVar(&plan.Data, "data", "", "the data `directory` on that machine (default: data, beside the settings)")
	cobra.CheckErr(errors.Join(add.MarkFlagRequired("role"), add.MarkFlagRequired("address")))
	quick(add, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		plan.Name, plan.Role = args[0], identity.Role(*role)
		return admin.AddServer(ctx, plan, args[1])
	})

	undrain := quick(&cobra.Command{Use: "undrain NAME", Short: "Give a draining server work again", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, admin *cluster.Admin, args []string) error {
			return admin.SetServerState(ctx, args[0], wire.Server_ACTIVE)
		})

	remove := &cobra.Command{Use: "remove NAME", Short: "Take a drained or dead server off the map, and refuse it from then on", Args: cobra.ExactArgs(1)}
	dead := remove.Flags().Bool("dead", false, "it is gone for good: rebuild what it held from the others")
	quick(remove, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		m, err := admin.Meta.FetchMap(ctx)
		if err == nil {
			err = admin.RemoveServer(ctx, args[0], *dead)
		}
		if err == nil && m.Server(args[0]).GetRole() == string(identity.Meta) {
			remove.PrintErrln("Its settings directory holds the signing key. Destroy that, or else run 'vouch admin authority rotate'.")
		}
		return err
	})
	return []*cobra.Command{add, drainCommand(), undrain, remove, rekeyCommand()}
}

func rekeyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "rekey NAME...", Short: "Have running servers draw new keys, so that every copy of their directories is refused",
		Long: "Have running servers draw new keys, one at a time, so that every copy of their directories is refused.\n" +
			"Each server's connections are made again, and saves continue.", Args: cobra.MinimumNArgs(1),
	}
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, names []string) error {
		for i, name := range names {
			if i > 0 {
				clock.Sleep(ctx, time.Second) // The last one's devices are connecting again.
			}
			if err := promptly(ctx, func(ctx context.Context) error { return admin.Rekey(ctx, name) }); err != nil {
				return err
			}
			cmd.PrintErrf("%s has a new key.\n", name)
		}
		return nil
	})
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "drain NAME", Short: "Move everything off a server, and wait until that is done",
		Long: "Move everything off a server while saves continue. Interrupting the command does not stop the move.", Args: cobra.ExactArgs(1),
	}
	return long(cmd, func(ctx context.Context, admin *cluster.Admin, args []string) error {
		if err := admin.SetServerState(ctx, args[0], wire.Server_DRAINING); err != nil {
			return err
		}
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			left, err := admin.LeftToDrain(ctx, args[0])
			if err == nil && left == "" {
				cmd.PrintErrf("%s holds nothing, and can be removed.\n", args[0])
				return nil
			} else if err != nil {
				left = "unknown, because " + strconv.Quote(err.Error())
			}
			cmd.PrintErrf("Left to move: %s\n", left)
		}
		return fmt.Errorf("%s is still draining", args[0])
	})
}
