package main

import (
	"context"
	"io"
	"os"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"vouch/internal/sim/fleet"
	"vouch/internal/sim/fleet/full"
)

// These are the processes that a run starts for itself.

func serverCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "server SETTINGS", Short: "Run one server of a kit", Args: cobra.ExactArgs(1)}
	supervised := cmd.Flags().Bool("supervised", false, "end with standard input")
	partitionable := cmd.Flags().Bool("partitionable", false, "let standard input cut the network")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var orders io.Reader
		if *supervised {
			orders = cmd.InOrStdin()
		}
		return fleet.RunServer(cmd.Context(), args[0], orders, *partitionable)
	}
	return cmd
}

func loadCommand() *cobra.Command {
	return &cobra.Command{Use: "load KIT INDEX DIR", Hidden: true, Args: cobra.ExactArgs(3), RunE: func(cmd *cobra.Command, args []string) error {
		index, err := strconv.Atoi(args[1])
		if err != nil {
			return err
		}
		kit, err := fleet.OpenKit(args[0])
		if err != nil {
			return err
		}
		return fleet.RunLoad(untilParentEnds(cmd), kit, index, args[2])
	}}
}

func hostCommand() *cobra.Command {
	return &cobra.Command{Use: fleet.HostCommand + " KIT HOST DIR", Hidden: true, Args: cobra.ExactArgs(3), RunE: func(cmd *cobra.Command, args []string) error {
		kit, err := fleet.OpenKit(args[0])
		if err != nil {
			return err
		}
		return fleet.RunMachine(untilParentEnds(cmd), kit, args[1], args[2], args[2], cmd.OutOrStdout())
	}}
}

// untilParentEnds returns a context that ends with standard input.
func untilParentEnds(cmd *cobra.Command) context.Context {
	ctx, cancel := context.WithCancel(cmd.Context())
	go func() {
		defer cancel()
		_, _ = io.Copy(io.Discard, cmd.InOrStdin())
	}()
	return ctx
}

func deviceCommand() *cobra.Command {
	return &cobra.Command{Use: full.Command, Hidden: true, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		if err := syscall.SetNonblock(syscall.Stdin, true); err != nil { // A read that blocked would hold one of its few cores.
			return err
		}
		return full.Main(cmd.Context(), os.NewFile(uintptr(syscall.Stdin), "orders"), cmd.OutOrStdout())
	}}
}
