package vault

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
)

// A device reads evicted files that only SeaweedFS has, and each request to that takes 100 ms longer.
func TestMeasureColdReads(t *testing.T) {
	measuring(t)
	at := buckettest.Seaweed(t)
	store, err := url.Parse(at.Endpoint)
	require.NoError(t, err)
	var gets atomic.Int64
	proxy := httputil.NewSingleHostReverseProxy(store)
	distant := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if time.Sleep(100 * time.Millisecond); r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/blocks/") {
			gets.Add(1)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(distant.Close)
	at.Endpoint = distant.URL
	b := start(t)
	b.keepAt(at)
	ana := b.Device(1)
	const notes, filmBytes = 20, 1 << 30
	for i := range notes {
		require.NoError(t, os.Mkdir(ana.Path(fmt.Sprint(i)), 0o755)) // So that none is fetched with its neighbour.
		ana.Write(fmt.Sprint(i, "/note"), random(8<<10))
	}
	ana.Write("film", random(filmBytes))
	ana.Wait()
	ana.Run("evict", ana.Path("")).OK()
	b.shed()
	ana.Wait()

	gets.Store(0)
	var took []time.Duration
	for i := range notes {
		began := time.Now()
		require.Len(t, ana.Read(fmt.Sprint(i, "/note")), 8<<10)
		took = append(took, time.Since(began).Round(time.Millisecond))
	}
	slices.Sort(took)
	t.Logf("figure: 8 KiB: median %v, slowest %v, %d GETs for %d files", took[notes/2], took[notes-1], gets.Swap(0), notes)
	began := time.Now()
	film, err := os.Open(ana.Path("film"))
	require.NoError(t, err)
	defer film.Close()
	_, err = io.CopyN(io.Discard, film, filmBytes)
	require.NoError(t, err)
	t.Logf("figure: 1 GiB: %.0f MB/s, %d GETs", filmBytes/1e6/time.Since(began).Seconds(), gets.Load())
}

func TestMeasureAppends(t *testing.T) {
	measuring(t)
	b := start(t)
	b.keepAt(bucket.Address{Place: t.TempDir()})
	ana := b.Device(1)
	text := func(size int) string {
		var lines []byte
		for len(lines) < size {
			lines = fmt.Appendf(lines, "%s frame %d rendered on node %d in %.2f s\n", time.Now().Format(time.RFC3339Nano), rand.IntN(5000), rand.IntN(300), 100*rand.Float64())
		}
		return string(lines[:size])
	}
	ana.Write("log", text(2<<20))
	b.flush()
	first := b.status().Bytes
	for n := range 60 {
		if n == 30 {
			b.flush()
		}
		log, err := os.OpenFile(ana.Path("log"), os.O_WRONLY|os.O_APPEND, 0)
		require.NoError(t, err)
		_, err = log.WriteString(text(1 << 10))
		require.NoError(t, err)
		require.NoError(t, log.Close())
		ana.Wait()
	}
	b.flush()
	require.Len(t, ana.History("log"), 61)
	t.Logf("figure: 2 MiB of text take %d bytes, and with 60 appends %d", first, b.status().Bytes)
}
