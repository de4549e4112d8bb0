package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"vouch/internal/cli/cliutil"
	"vouch/internal/console"
	"vouch/internal/demo"
)

const maxDemoDevices = 500

func demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Start a whole cluster and some devices on this machine",
		Long: "Start 3 metadata servers, 4 block servers, 2 gateways and some devices, each its own process, on loopback.\n" +
			"The demo stays in the foreground until interrupted. Run again on the same directory, it resumes.",
		Example: "  vouch demo\n  vouch demo --dir ~/vouch-demo --devices 5",
		Args:    cobra.NoArgs,
	}
	config := demo.Config{Console: true, Web: true}
	cmd.Flags().StringVar(&config.Dir, "dir", "", "the `directory` for all data (default: a new temporary one, which is kept)")
	cmd.Flags().IntVar(&config.Devices, "devices", 2, "how many devices to run")
	cmd.Flags().IntVar(&config.Sites, "sites", 0, "how many offices to deal the devices into")
	sweep := cmd.Flags().Bool(demo.SweepFlag, false, "stop the demo in --dir when standard input ends")
	_ = cmd.Flags().MarkHidden(demo.SweepFlag)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if *sweep {
			return demo.Sweep(config.Dir, cmd.InOrStdin(), cmd.OutOrStdout())
		}
		if config.Devices < 0 || config.Devices > maxDemoDevices {
			return cliutil.Usagef("--devices must be from 0 to %d", maxDemoDevices)
		}
		if config.Sites < 0 || config.Sites > maxDemoDevices {
			return cliutil.Usagef("--sites must be from 0 to %d", maxDemoDevices)
		}
		if config.Program, err = os.Executable(); err != nil {
			return err
		}
		if config.Dir == "" {
			if config.Dir, err = os.MkdirTemp("", "vouch-demo-"); err != nil {
				return err
			}
		}
		return runDemo(cmd.Context(), config, cmd.OutOrStdout(), cmd.ErrOrStderr())
	}
	return cmd
}

func runDemo(ctx context.Context, config demo.Config, out, messages io.Writer) error {
	running, err := demo.Launch(ctx, config)
	if ctx.Err() != nil && err != nil {
		return nil // Interrupted while starting, and already cleaned up.
	} else if err != nil {
		return err
	}
	dismiss, err := running.StartSweeper()
	if err != nil {
		running.Stop()
		return err
	}
	defer dismiss()
	defer running.Stop()
	suggest(out, config.Program, running.Layout)
	for _, note := range running.Notes {
		fmt.Fprintln(messages, note)
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case err := <-running.Died:
			if ctx.Err() == nil {
				fmt.Fprintln(messages, err)
			}
		}
	}
}

func suggest(out io.Writer, program string, layout demo.Layout) {
	fmt.Fprintf(out, "Vouch is ready: %d servers and %d devices. Press Ctrl-C to stop.\n\nIn another terminal, try:\n\n", len(layout.Servers), len(layout.Devices))
	fmt.Fprintf(out, "  cd %q\n  alias vouch=%q\n", filepath.Dir(layout.Admin), program)
	if len(layout.Devices) >= 2 {
		fmt.Fprint(out, `  echo hello > dev1/mount/shared/hello.txt
  vouch wait --state dev1/state; vouch wait --state dev2/state
  cat dev2/mount/shared/hello.txt
  vouch log dev2/mount/shared/hello.txt

Then damage dev2's disk, and watch it repair itself:

  echo HELLO > dev2/state/files/shared/hello.txt
  vouch scrub --state dev2/state
  vouch quarantine list --state dev2/state
`)
	}
	fmt.Fprint(out, "  vouch admin cluster status --admin admin\n  vouch admin vault status --admin admin\n")
	if len(layout.Devices) > 0 && layout.Devices[0].Site != "" {
		fmt.Fprint(out, `
With several devices in a site, see a large file enter it once:

  head -c 64M /dev/urandom > dev1/mount/shared/large
  sleep 5; vouch admin site list --admin admin
`)
	}
	fmt.Fprintf(out, "\nThe web app is at %s, and this signs you in:\n%s\n", layout.Web, layout.WebSignIn)
	fmt.Fprintf(out, "\nThe console is at %s\nIts password is in %s\n", layout.Console, filepath.Join(layout.Admin, console.PasswordFile))
}
