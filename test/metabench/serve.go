package main

import (
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // For METABENCH_PPROF.
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"vouch/internal/identity"
	"vouch/internal/meta"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const mapFile = "map"

// serveCommand is the product's metadata server, with a clock that can be set ahead.
func serveCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "serve DIR NAME", Hidden: true, Args: cobra.ExactArgs(2)}
	ahead := cmd.Flags().Duration("ahead", 0, "added to the clock")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		dir, name := args[0], args[1]
		authority, founding, err := readFounding(dir)
		if err != nil {
			return err
		}
		credentials, err := authority.Issue(identity.Meta, name, time.Now())
		if err != nil {
			return err
		}
		position := slices.IndexFunc(founding.Servers, func(s *wire.Server) bool { return s.Name == name })
		listener, err := net.Listen("tcp", founding.Servers[position].Address)
		if err != nil {
			return err
		}
		dialer := rpc.Dialer{Credentials: credentials}
		if os.Getenv(cappable) == name {
			link := newCappedLink(listener)
			listener, dialer.Network = link, link.dial
		}
		server, err := meta.Open(meta.Config{
			Name: name, Dir: filepath.Join(dir, name), Founding: founding, Authority: authority,
			Dialer: dialer, Clock: func() time.Time { return time.Now().Add(*ahead) },
			Logger: slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})),
		})
		if err != nil {
			return err
		}
		if address := os.Getenv("METABENCH_PPROF"); address != "" && position == 0 {
			go func() { slog.Error("no profiles", "error", http.ListenAndServe(address, nil)) }()
		}
		var mux rpc.Mux
		server.Register(&mux)
		tasks, ctx := errgroup.WithContext(cmd.Context())
		tasks.Go(func() error { return server.Run(ctx) })
		tasks.Go(func() error { return rpc.Serve(ctx, listener, credentials, &mux) })
		return tasks.Wait()
	}
	return cmd
}
