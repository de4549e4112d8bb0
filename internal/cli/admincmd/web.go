package admincmd

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cli/cliutil"
	"vouch/internal/cluster"
	"vouch/internal/quiet/quiethttp"
	"vouch/internal/web"
	"vouch/internal/web/guess"
	"vouch/internal/wire"
)

var siteAddress = regexp.MustCompile(`^https?://[^/?#@\s]+/?$`)

func webCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "web",
		Short:   "Serve the web front: the web app, links, vouch login and SCIM",
		Example: "  vouch admin web\n  vouch admin web --url https://vouch.example.com --listen :443 --tls-cert web.crt --tls-key web.key",
		Args:    cobra.NoArgs,
	}
	public := cmd.Flags().String("url", "", "the `address` that links and invitations begin with (default: the last that was given, or else the one that it listens on)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if *public != "" && !siteAddress.MatchString(*public) {
			return cliutil.Usagef("--url must be like https://vouch.example.com, with no path")
		}
		return nil
	}
	// A provider's SCIM client may speak nothing newer.
	return serving(cmd, "127.0.0.1:7443", tls.VersionTLS12, func(ctx context.Context, admin *cluster.Admin, listener net.Listener, url string) error {
		defer admin.KeepInBatches(ctx)()
		cmd.PrintErrf("The web front is at %s\n", url)
		if address := announcement(*public, url); address != nil {
			go web.Announce(ctx, admin, address)
		} else {
			cmd.PrintErrln("Its certificate names no one host, so links and invitations need --url to have been given once.")
		}
		return quiethttp.Serve(ctx, listener, guess.BehindProxy(web.Routes(ctx, admin)))
	})
}

// announcement returns the address for links, or nil if there is none that people could open.
func announcement(given, served string) *wire.WebAddress {
	if parsed, err := url.Parse(served); given == "" && (err != nil || net.ParseIP(parsed.Hostname()).IsUnspecified()) {
		return nil
	}
	return &wire.WebAddress{Url: strings.TrimSuffix(cmp.Or(given, served), "/"), Guessed: given == ""}
}

// certifiedHost is a listener's address as other machines know it, if its certificate tells.
func certifiedHost(listening *net.TCPAddr, certificate *x509.Certificate) string {
	// A wildcard's certificate names its bare domain too, which is seldom this machine.
	hosts := slices.DeleteFunc(slices.Clone(certificate.DNSNames), func(name string) bool {
		return strings.Contains(name, "*") || slices.Contains(certificate.DNSNames, "*."+name)
	})
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	if len(hosts) == 0 || listening.IP.IsLoopback() {
		return listening.String()
	}
	return strings.TrimSuffix(net.JoinHostPort(hosts[0], fmt.Sprint(listening.Port)), ":443")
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
		scheme, host := "http", listener.Addr().String()
		if *certFile != "" {
			cert, err := tls.LoadX509KeyPair(*certFile, *keyFile)
			if err != nil {
				return err
			}
			host = certifiedHost(listener.Addr().(*net.TCPAddr), cert.Leaf)
			scheme, listener = "https", quiethttp.WithTLS(listener, &tls.Config{Certificates: []tls.Certificate{cert}, MinVersion: oldestTLS})
		} else if !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
			return cliutil.Usagef("%s is not on loopback, so passwords and tokens would cross the network in clear: add --tls-cert and --tls-key", *address)
		}
		// Following the map fails only if the cluster refuses this administrator. What has been cached must go too.
		tasks, ctx := errgroup.WithContext(ctx)
		tasks.Go(func() error { return admin.Meta.Run(ctx) })
		tasks.Go(func() error { return serve(ctx, admin, listener, scheme+"://"+host+"/") })
		return tasks.Wait()
	})
}
