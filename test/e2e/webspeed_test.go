package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/cluster"
	"vouch/internal/link"
	"vouch/internal/quiet/quiethttp"
	"vouch/internal/web/session"
	"vouch/internal/wire"
)

// rawDevice is one of ana's with no disk, and the file that it finds at a path.
func (s site) rawDevice(path string) (_ *link.Client, folder uint64, _ *wire.Revision) {
	ctx := s.t.Context()
	admin, err := cluster.OpenAdmin(s.Admin)
	require.NoError(s.t, err)
	s.t.Cleanup(admin.Close)
	secret, err := session.Invite(ctx, admin, "ana", time.Hour)
	require.NoError(s.t, err)
	secret, err = session.SignIn(ctx, admin, secret)
	require.NoError(s.t, err)
	gateway, err := session.NewPool(ctx, admin).Gateway(ctx, secret)
	require.NoError(s.t, err)
	shared, err := admin.Meta.Folder(ctx, "shared")
	require.NoError(s.t, err)
	reply, err := admin.Meta.Browse(ctx, &wire.BrowseRequest{Folder: shared.Id, Root: wire.RootDirectory, Path: []byte(path)})
	require.NoError(s.t, err)
	return gateway, shared.Id, reply.Found.Revision
}

func (v tab) drain(address string) time.Duration {
	began := time.Now()
	response, err := v.Get(address)
	require.NoError(v.t, err)
	defer response.Body.Close()
	_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, 1<<20))
	require.NoError(v.t, err)
	require.Equal(v.t, http.StatusOK, response.StatusCode)
	return time.Since(began)
}

// BenchmarkWebDownload alternates one HTTP connection, and one over TLS, with a client that has eight blocks out at a gateway, and checks none.
func BenchmarkWebDownload(b *testing.B) {
	const size = 512 << 20
	s := startSite(b, 0)
	ana, address, began := s.signIn("ana"), s.address+"/f/shared/large", time.Now()
	request, _ := http.NewRequestWithContext(b.Context(), http.MethodPut, address, io.LimitReader(rand.Reader, size))
	request.ContentLength = size
	ana.read(ana.Do(request))
	upload := time.Since(began)
	gateway, folder, file := s.rawDevice("large")
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	go func() { _ = quiethttp.Serve(b.Context(), quiethttp.WithTLS(listener, certified.TLS), s.routes) }()
	front, secure := "https://"+listener.Addr().String(), tab{b, &http.Client{Jar: ana.Jar, Transport: certified.Client().Transport}}
	secure.submit(200, front+strings.TrimPrefix(s.invite("ana"), s.address))
	var byFront, byTLS, byGateway time.Duration
	for b.Loop() {
		byFront += ana.drain(address + "?download")
		byTLS += secure.drain(front + "/f/shared/large?download")
		var gets errgroup.Group
		gets.SetLimit(8)
		began = time.Now()
		for _, hash := range wire.SplitHashes(file.Content.Hashes) {
			gets.Go(func() error {
				_, err := gateway.Get(b.Context(), &wire.GetBlockRequest{Folder: folder, Hash: hash[:]}, wire.BlockSize)
				return err
			})
		}
		require.NoError(b, gets.Wait())
		byGateway += time.Since(began)
	}
	b.ReportMetric(size/1e6/upload.Seconds(), "upload-MB/s")
	b.ReportMetric(float64(b.N)*size/1e6/byFront.Seconds(), "front-MB/s")
	b.ReportMetric(float64(b.N)*size/1e6/byTLS.Seconds(), "https-MB/s")
	b.ReportMetric(float64(b.N)*size/1e6/byGateway.Seconds(), "gateway-MB/s")
}

// addFrames puts copies of frames/first beside it.
func (s site) addFrames(count int) {
	gateway, folder, first := s.rawDevice("frames/first")
	for batch := range count / 1000 {
		request := &wire.CommitRequest{Folder: folder, Inherited: first.Content.Hashes}
		for i := batch * 1000; len(request.Ops) < 1000; i++ {
			place := &wire.Place{Directory: first.Place.Directory, Name: fmt.Appendf(nil, "frame.%06d.exr", i)}
			request.Ops = append(request.Ops, &wire.Op{Id: fmt.Appendf(nil, "%016d", i), File: wire.CopyID(place.Name, 0), Place: place, Content: first.Content})
		}
		reply, err := gateway.SendCommit(s.t.Context(), request)
		require.NoError(s.t, err)
		require.Equal(s.t, wire.Outcome_APPLIED, reply.Outcomes[0].Result)
	}
}

func BenchmarkWebLargeDirectory(b *testing.B) {
	s := startSite(b, 0)
	ana, address := s.signIn("ana"), s.address+"/f/shared/frames"
	ana.ask(200, http.MethodPut, address+"/first", string(make([]byte, 8192)))
	s.addFrames(100_000)
	for b.Loop() {
		ana.drain(address)
	}
	b.ReportMetric(ana.drain(s.address+"/search?q=099999").Seconds(), "search-s")
	b.ReportMetric(ana.drain(address+"?download").Seconds(), "zip-s")
}
