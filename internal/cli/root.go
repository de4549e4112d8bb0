// Package cli assembles the vouch command.
package cli

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"vouch/internal/cli/admincmd"
	"vouch/internal/cli/devicecmd"
	"vouch/internal/cli/smbcmd"
	"vouch/internal/node"
	"vouch/internal/rpc"
	"vouch/internal/version"
)

// Root returns the whole command tree.
func Root() *cobra.Command {
	root := &cobra.Command{
		Use:     "vouch",
		Short:   "File sync that never lets one sick device poison everyone's copy",
		Example: "  vouch demo\n  vouch status\n  vouch log ~/Vouch/shared/cover.psd",
		Version: version.String(),
	}
	addGroup(root, "On a device:", append(devicecmd.Commands(), loginCommand())...)
	addGroup(root, "Running a cluster:", demoCommand(), serverCommand(), smbcmd.Command(), admincmd.Command())
	root.AddCommand(versionCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func serverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "server",
		Short:   "Run a metadata server, a block server, a gateway or an office cache",
		Long:    "Run one server in the foreground. Its name and role come from the identity beside its settings file.",
		Example: "  vouch server --config /etc/vouch/meta1/server.toml",
		Args:    cobra.NoArgs,
	}
	path := cmd.Flags().String("config", node.SettingsFile, "the server's settings `file`")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error { return node.Run(cmd.Context(), *path, node.Seams{}) }
	return cmd
}

func versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Name this build",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "vouch %s (protocol %s, %s, %s/%s)\n",
				version.String(), rpc.Protocol, runtime.Version(), runtime.GOOS, runtime.GOARCH)
			return err
		},
	}
}
