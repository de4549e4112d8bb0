// Package logpipe keeps a log that nobody reads from stopping the program, which logs while it holds locks.
package logpipe

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"time"
)

const (
	// patience is how long a line is waited for, so that an exit or a crash just after it loses nothing.
	patience = 250 * time.Millisecond
	// backlog is how many lines are kept for a stalled output. Later ones are dropped.
	backlog = 4096
)

type line struct {
	text    []byte
	written chan struct{}
}

type pipe struct {
	lines chan line
	late  atomic.Bool // A line was not waited for to the end, and the output has not caught up.
}

// New returns a writer that passes each line on to out in order, until ctx ends. It is safe for concurrent use.
func New(ctx context.Context, out io.Writer) io.Writer {
	p := &pipe{lines: make(chan line, backlog)}
	go func() {
		for {
			select {
			case l := <-p.lines:
				_, _ = out.Write(l.text) // There is nowhere to report a failure.
				if len(p.lines) == 0 {
					p.late.Store(false)
				}
				close(l.written)
			case <-ctx.Done():
				return
			}
		}
	}()
	return p
}

func (p *pipe) Write(text []byte) (int, error) {
	l := line{bytes.Clone(text), make(chan struct{})}
	select {
	case p.lines <- l:
	default:
		return len(text), nil
	}
	if !p.late.Load() {
		select {
		case <-l.written:
		case <-time.After(patience):
			p.late.Store(true)
		}
	}
	return len(text), nil
}
