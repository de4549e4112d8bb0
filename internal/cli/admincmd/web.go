package admincmd

import (
	"context"
	"crypto/tls"
	"net"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/quiet/quiethttp"
	"vouch/internal/web"
)

func webCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "web",
		Short:   "Serve the web front, for vouch login and for SCIM",
		Example: "  vouch admin web\n  vouch admin web --listen :443 --tls-cert web.crt --tls-key web.key",
		Args:    cobra.NoArgs,
	}
	// A provider's SCIM client may speak nothing newer.
	return serving(cmd, "127.0.0.1:7443", tls.VersionTLS12, func(ctx context.Context, admin *cluster.Admin, listener net.Listener, url string) error {
		defer admin.KeepInBatches(ctx)()
		cmd.PrintErrf("The web front is at %s\n", url)
		return quiethttp.Serve(ctx, listener, web.Routes(admin))
	})
}

// serving makes cmd serve browsers, until it is interrupted or the cluster refuses its administrator.
func serving(cmd *cobra.Command, usual string, oldestTLS uint16, serve func(_ context.Context, _ *cluster.Admin, _ net.Listener, url string) error) *cobra.Command {
	address := cmd.Flags().String("listen", usual, "the `address` to serve on; beyond loopback it needs TLS")
	certFile := cmd.Flags().String("tls-cert", "", "a certificate `file` that browsers trust")
	keyFile := cmd.Flags().String("tls-key", "", "its key `file`")
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	return connected(cmd, func(ctx context.Context, admin *cluster.Admin, _ []string) error {
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		defer listener.Close()
		scheme := "http"
		if *certFile != "" {
			cert, err := tls.LoadX509KeyPair(*certFile, *keyFile)
			if err != nil {
				return err
			}
			scheme, listener = "https", tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: oldestTLS})
		} else if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
			return cliutil.Usagef("%s is not on loopback, so passwords and tokens would cross the network in clear: add --tls-cert and --tls-key", *address)
		}
		// Following the map fails only if the cluster refuses this administrator. What has been cached must go too.
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.Go(func() error { return admin.Meta.Run(ctx) })
		tasks.Go(func() error { return serve(ctx, admin, listener, scheme+"://"+listener.Addr().String()+"/") })
		return tasks.Wait()
	})
}
