package download

import (
	"context"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync/atomic"

	"vouch/internal/clock"
	"vouch/internal/spare"
	"vouch/internal/wire"
)

// transfer is a reply that keeps its head back until its first byte, so that an early failure gets a status of its own.
type transfer struct {
	Recipient
	ctx     context.Context
	fail    context.CancelCauseFunc
	current atomic.Pointer[wire.Revision]

	out        http.ResponseWriter
	header     http.Header
	status     int
	beforeBody func() error
	begun      bool
}

func (t *transfer) Header() http.Header    { return t.header }
func (t *transfer) WriteHeader(status int) { t.status = status }

func (t *transfer) begin() {
	if !t.begun {
		maps.Copy(t.out.Header(), t.header)
		t.out.WriteHeader(t.status)
		t.begun = true
	}
}

func (t *transfer) Write(data []byte) (int, error) {
	if !t.begun && t.status < http.StatusMultipleChoices {
		if err := t.beforeBody(); err != nil {
			t.fail(err)
		}
	}
	for piece := range slices.Chunk(data, pieceBytes) {
		if t.ctx.Err() != nil {
			return 0, context.Cause(t.ctx)
		}
		t.begin()
		if _, err := t.out.Write(piece); err != nil {
			t.fail(err)
		}
	}
	return len(data), context.Cause(t.ctx)
}

// ReadFrom is io.Copy in larger pieces.
func (t *transfer) ReadFrom(from io.Reader) (int64, error) {
	if limited, is := from.(*io.LimitedReader); is {
		if file, is := limited.R.(failing); is {
			return file.copyTo(t, limited.N)
		}
	}
	buffer := spare.Borrow(pieceBytes)
	defer spare.GiveBack(buffer)
	return io.CopyBuffer(struct{ io.Writer }{t}, from, *buffer)
}

func (t *transfer) watch() {
	for clock.Sleep(t.ctx, recheck) {
		if err := t.check(); err != nil {
			t.fail(err)
		}
	}
}

// check fails if the recipient has lost access, or the file has been purged.
func (t *transfer) check() error {
	ctx, cancel := context.WithTimeout(t.ctx, lease-recheck)
	defer cancel()
	err := t.StillAllowed(ctx)
	if revision := t.current.Load(); err == nil && revision != nil {
		err = t.Retains(ctx, revision)
	}
	return err
}
