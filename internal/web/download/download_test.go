package download

import (
	"archive/zip"
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/rpc"
	"vouch/internal/web/scope"
	"vouch/internal/wire"
)

// servers have one file.
type servers struct {
	scope.Shards
	file           *wire.Revision
	blocks         map[wire.Hash][]byte
	gets, logged   atomic.Int32
	logErr         error
	denied, purged atomic.Bool
}

func serversWith(text string) *servers {
	s := &servers{blocks: map[wire.Hash][]byte{}, file: &wire.Revision{Id: make([]byte, wire.IDSize), Place: &wire.Place{Name: []byte("a\r\n\".html")}, Content: &wire.Content{Size: uint64(len(text))}}}
	for block := range slices.Chunk([]byte(text), wire.BlockSize) {
		hash := wire.Sum(block)
		s.blocks[hash], s.file.Content.Hashes = block, append(s.file.Content.Hashes, hash[:]...)
	}
	return s
}

func (s *servers) Get(_ context.Context, _ uint64, hash wire.Hash) ([]byte, error) {
	if s.gets.Add(1); s.blocks[hash] == nil {
		return nil, rpc.Errorf(rpc.NotFound, "lost")
	}
	return s.blocks[hash], nil
}

func (s *servers) TellDownloads(context.Context, *wire.Downloads) (*wire.Empty, error) {
	s.logged.Add(1)
	return nil, s.logErr
}

func (s *servers) History(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error) {
	if s.purged.Load() {
		return &wire.HistoryReply{}, nil
	}
	return &wire.HistoryReply{Revisions: []*wire.Revision{s.file}, Paths: [][]byte{nil}}, nil
}

func (s *servers) send(sender *Sender, w http.ResponseWriter, method string, headers http.Header) error {
	r := httptest.NewRequest(method, "/", nil)
	r.Header = headers
	return sender.File(w, r, Recipient{Scope: scope.OfLink(s, &wire.Link{}), StillAllowed: func(context.Context) error {
		if s.denied.Load() {
			return scope.ErrNoFile
		}
		return nil
	}}, s.file, "application/octet-stream")
}

func TestRangesFollowTheRFC(t *testing.T) {
	s := serversWith("0123456789")
	sender, tag := NewSender(s, s), `"`+ETag(s.file.Content)+`"`
	for _, c := range []struct{ method, ranges, ifRange, want string }{
		{"GET", "bytes=2-4", "", "206 bytes 2-4/10 234"},
		{"GET", "Bytes=8-99", tag, "206 bytes 8-9/10 89"},
		{"GET", "bytes=-3", "", "206 bytes 7-9/10 789"},
		{"GET", "bytes=-0, 9-", "", "206 bytes 9-9/10 9"},
		{"GET", "bytes=0-1,4-5", "", "206  --"},
		{"GET", "bytes=8-99999999999999999999", "", "206 bytes 8-9/10 89"},
		{"GET", "bytes=-99999999999999999999", "", "206 bytes 0-9/10 0123456789"},
		{"GET", "bytes=99999999999999999999-", "", "416 bytes */10"},
		{"GET", "bytes=10-", "", "416 bytes */10"},
		{"GET", "bytes=-0", "", "416 bytes */10"},
		{"GET", "bytes=2-4", `"another"`, "200  0123456789"},
		{"GET", "bytes=2-4", "Fri, 01 Jan 2100 00:00:00 GMT", "200  0123456789"},
		{"GET", "frames=2-4", "", "200  0123456789"},
		{"HEAD", "bytes=2-4", "", "200"},
	} {
		w := httptest.NewRecorder()
		require.NoError(t, s.send(sender, w, c.method, http.Header{"Range": {c.ranges}, "If-Range": {c.ifRange}}))
		got := fmt.Sprint(w.Code, " ", w.Header().Get("Content-Range"), " ", w.Body)
		require.True(t, strings.HasPrefix(got, c.want), "%v: %s", c, got)
		require.Contains(t, w.Header().Get("Content-Security-Policy"), "sandbox")
		require.Equal(t, `attachment; filename="a___.html"; filename*=utf-8''a%0D%0A%22.html`, w.Header().Get("Content-Disposition"))
	}
	require.EqualValues(t, 1+3, s.logged.Load(), "the ranges together, and each whole")
}

func TestANameSurvivesEachKindOfClient(t *testing.T) {
	for name, want := range map[string]string{
		"a b;c'.psd": `filename="a b;c'.psd"`,
		"p%20q":      `filename="p_20q"; filename*=utf-8''p%2520q`,
		"é +=.png":   `filename="_ +=.png"; filename*=utf-8''%C3%A9%20%2B%3D.png`,
		"a\xff":      `filename="a_"`,
	} {
		h := http.Header{}
		Inert(h, name, "")
		require.Equal(t, "attachment; "+want, h.Get("Content-Disposition"))
	}
}

func TestAnEmptyFilesDownloadIsLogged(t *testing.T) {
	s := serversWith("")
	for want, method := range []string{"HEAD", "GET"} {
		require.NoError(t, s.send(NewSender(s, s), httptest.NewRecorder(), method, http.Header{}))
		require.EqualValues(t, want, s.logged.Load())
	}
}

func TestAFailureNeverPassesForAWholeFile(t *testing.T) {
	s := serversWith(strings.Repeat("x", wire.BlockSize+1))
	sender, w := NewSender(s, s), httptest.NewRecorder()
	s.logErr = io.ErrClosedPipe
	require.ErrorIs(t, s.send(sender, w, "GET", http.Header{}), s.logErr)
	s.logErr = nil
	delete(s.blocks, s.file.Content.BlockHash(1))
	require.Equal(t, rpc.Unavailable, rpc.CodeOf(s.send(sender, w, "GET", http.Header{"Range": {"bytes=-1"}})))
	require.Empty(t, w.Header())
	require.Empty(t, w.Body.String())
	require.PanicsWithValue(t, http.ErrAbortHandler, func() { _ = s.send(sender, w, "GET", http.Header{}) })
}

// slowReply takes a second for each write.
type slowReply struct {
	http.ResponseWriter
	writes int
	then   func(writes int)
}

func (w *slowReply) Write(data []byte) (int, error) {
	time.Sleep(time.Second)
	w.writes++
	w.then(w.writes)
	return len(data), nil
}

func TestALongDownloadHoldsLittleAndEndsWithItsAccess(t *testing.T) {
	const blocks, endsAt = 100, 10 * wire.BlockSize / pieceBytes
	s := serversWith(strings.Repeat("x", wire.BlockSize))
	s.file.Content = &wire.Content{Size: blocks * wire.BlockSize, Hashes: bytes.Repeat(s.file.Content.Hashes, blocks)}
	sender := NewSender(s, s)
	for _, end := range []*atomic.Bool{&s.denied, &s.purged} {
		synctest.Test(t, func(t *testing.T) {
			w := &slowReply{ResponseWriter: httptest.NewRecorder(), then: func(writes int) { end.Store(writes >= endsAt) }}
			require.PanicsWithValue(t, http.ErrAbortHandler, func() { _ = s.send(sender, w, "GET", http.Header{}) })
			require.InDelta(t, endsAt+2, w.writes, 2)
			require.Less(t, s.gets.Swap(0), int32(15))
			end.Store(false)
		})
	}
}

func TestACrowdTakesTurnsAndIsCheckedAfterWaiting(t *testing.T) {
	s := serversWith("x")
	sender := NewSender(s, s)
	for meanwhile, want := range map[*atomic.Bool]error{new(atomic.Bool): nil, &s.denied: scope.ErrNoFile, &s.purged: scope.ErrNoFile} {
		synctest.Test(t, func(t *testing.T) {
			var crowd sync.WaitGroup
			for range mostForOne {
				crowd.Go(func() {
					assert.NoError(t, s.send(sender, &slowReply{ResponseWriter: httptest.NewRecorder(), then: func(int) { meanwhile.Store(true) }}, "GET", http.Header{}))
				})
			}
			synctest.Wait()
			began := time.Now()
			assert.Equal(t, want, s.send(sender, httptest.NewRecorder(), "GET", http.Header{}))
			assert.Equal(t, time.Second, time.Since(began))
			crowd.Wait()
			meanwhile.Store(false)
		})
	}
}

// lateFile has zeros before an offset.
type lateFile struct {
	bytes.Buffer
	offset int64
}

func (f *lateFile) ReadAt(into []byte, at int64) (int, error) {
	zeros := int(min(max(f.offset-at, 0), int64(len(into))))
	clear(into[:zeros])
	n, err := bytes.NewReader(f.Bytes()).ReadAt(into[zeros:], max(at-f.offset, 0))
	return zeros + n, err
}

func TestAnArchivePassesTheOldLimitsInFixedMemory(t *testing.T) {
	for files, offset := range map[int]int64{1: 0, 3: 1<<32 - 50, 1<<16 + 1: 0} {
		out := &lateFile{offset: offset}
		a := newArchive(out)
		defer a.discard()
		a.written = uint64(offset)
		for i := range files {
			file := &wire.Listed{Path: fmt.Append(nil, "é", i), Revision: &wire.Revision{Content: &wire.Content{Size: 2}, Attributes: &wire.Attributes{Mode: 0o755, MtimeNs: 1e18}}}
			require.NoError(t, a.add(file, func() ([]byte, error) { return []byte("ab"), nil }))
		}
		require.Less(t, a.directory.Len(), keptDirectoryBytes)
		require.NoError(t, a.end())
		read, err := zip.NewReader(out, offset+int64(out.Len()))
		require.NoError(t, err)
		require.Len(t, read.File, files)
		last := read.File[files-1]
		opened, err := last.Open()
		require.NoError(t, err)
		content, err := io.ReadAll(opened)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint("é", files-1, " -rwxr-xr-x 1000000000 ab"), fmt.Sprintf("%s %v %d %s", last.Name, last.Mode(), last.Modified.Unix(), content))
	}
}

func TestNoEntryLeadsOutOfItsDirectory(t *testing.T) {
	for name, want := range map[string]string{`a\b`: `a\b`, `..\..\x`: "..＼..＼x", `\x`: "＼x", `C:\x`: "C：＼x", "C:": "C：", "d:x": "d：x", "a..b:": "a..b:"} {
		require.Equal(t, want, entryName("", []byte(name)))
	}
	require.NotEqual(t, entryName("", []byte("_x")), entryName("", []byte(`\x`)), "one would replace the other")
	require.Equal(t, "a/C:", entryName("a/", []byte("C:")))
}
