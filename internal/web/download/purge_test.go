package download

import (
	"bytes"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/web/scope"
	"vouch/internal/wire"
)

// pair is a directory with a long file and then a short one.
type pair struct {
	*servers
	short    *wire.Revision
	unlisted atomic.Bool
}

func (p *pair) Browse(context.Context, *wire.BrowseRequest) (*wire.BrowseReply, error) {
	reply := &wire.BrowseReply{Found: &wire.Listed{Revision: &wire.Revision{Kind: wire.Kind_DIRECTORY}}, Listed: []*wire.Listed{{Revision: p.file}}}
	if !p.unlisted.Load() {
		reply.Listed = append(reply.Listed, &wire.Listed{Revision: p.short})
	}
	return reply, nil
}

func (p *pair) History(_ context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	if p.purged.Load() && bytes.Equal(request.Revision, p.short.Id) {
		return &wire.HistoryReply{}, nil
	}
	return &wire.HistoryReply{Revisions: []*wire.Revision{p.file}, Paths: [][]byte{nil}}, nil
}

// dawdler acts at each write, and then takes its time.
type dawdler struct {
	*httptest.ResponseRecorder
	act func()
}

func (d dawdler) Write(data []byte) (int, error) {
	d.act()
	time.Sleep(recheck + time.Millisecond)
	return d.ResponseRecorder.Write(data)
}

func TestAZipGivesNoFileThatWasPurgedBeforeItsTurn(t *testing.T) {
	for _, isPurged := range []bool{true, false} {
		s, short := serversWith(strings.Repeat("x", 4*pieceBytes)), serversWith("payroll")
		sender, p := NewSender(s, s), &pair{servers: s, short: short.file}
		s.blocks[wire.Sum([]byte("payroll"))], p.short.Id = []byte("payroll"), slices.Repeat([]byte{1}, wire.IDSize)
		s.file.Kind, p.short.Kind = wire.Kind_FILE, wire.Kind_FILE
		synctest.Test(t, func(t *testing.T) {
			w := dawdler{httptest.NewRecorder(), func() {
				p.unlisted.Store(true)
				p.purged.Store(isPurged)
			}}
			to := Recipient{Scope: scope.OfLink(p, &wire.Link{}), StillAllowed: func(context.Context) error { return nil }}
			send := func() { require.NoError(t, sender.Zip(w, httptest.NewRequest(http.MethodGet, "/", nil), to, 1, "out")) }
			if isPurged {
				require.Panics(t, send, "it breaks off")
			} else {
				send()
			}
			require.Equal(t, !isPurged, strings.Contains(w.Body.String(), "payroll"), "one that is only deleted is given")
		})
	}
}
