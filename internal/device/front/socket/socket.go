// Package socket carries commands to a running device, over a socket in its
// state directory that only its owner can open.
//
// A connection is one call. Values travel as gob, which unlike JSON leaves
// names that are not UTF-8 alone. Hanging up cancels the call.
package socket

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"vouch/internal/quiet"
)

const (
	socketName = "device.sock"
	version    = 1
	// progressEvery keeps a fast command from drowning in reports.
	progressEvery = 100 * time.Millisecond
)

// ErrNotRunning means that no device is listening in the state directory.
var ErrNotRunning = errors.New("the device is not running")

type opening struct {
	Version int
	Call    string
}

// frame is one message from the device. The reply follows the last, unless it failed.
type frame struct {
	Output      []byte
	Done, Total int64
	Last        bool
	Error       string
}

// Call is a command that a device serves.
type Call[Request, Reply any] string

// None is an empty request or reply.
type None bool

// Watcher receives what a call produces on the way. Either field may be nil.
type Watcher struct {
	Output   io.Writer
	Progress func(done, total int64)
}

// Do makes the call on the device that runs in state.
func (c Call[Request, Reply]) Do(ctx context.Context, state string, request Request, watcher Watcher) (reply Reply, err error) {
	dial := func(address string) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", address) }
	conn, err := atSocket(state, dial)
	if errors.Is(err, fs.ErrNotExist) {
		if dir, absent := memoryOf(state); absent == nil {
			conn, err = atSocket(dir, dial)
		}
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return reply, ErrNotRunning
	} else if err != nil {
		return reply, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var call bytes.Buffer
	encoder, decoder := gob.NewEncoder(&call), gob.NewDecoder(conn)
	if err := errors.Join(encoder.Encode(opening{version, string(c)}), encoder.Encode(request)); err != nil {
		return reply, err
	}
	_, _ = call.WriteTo(conn) // A device that hung up early has said why, or the read fails too.
	for err == nil {
		var f frame
		switch err = decoder.Decode(&f); {
		case err != nil:
		case f.Error != "":
			return reply, errors.New(f.Error)
		case f.Last:
			return reply, decoder.Decode(&reply)
		case f.Output != nil && watcher.Output != nil:
			if _, err := watcher.Output.Write(f.Output); err != nil {
				return reply, err
			}
		case f.Output == nil && watcher.Progress != nil:
			watcher.Progress(f.Done, f.Total)
		}
	}
	if ctx.Err() != nil {
		return reply, ctx.Err()
	}
	return reply, fmt.Errorf("%w any more: %w", ErrNotRunning, err)
}

// Stream is a handler's way to its caller's Watcher. It is safe for concurrent use.
type Stream struct {
	mu       sync.Mutex
	encoder  *gob.Encoder
	reported time.Time
}

// Write sends output.
func (s *Stream) Write(data []byte) (int, error) { return len(data), s.send(frame{Output: data}) }

// Progress says how much is done.
func (s *Stream) Progress(done, total int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.reported) >= progressEvery {
		s.reported = time.Now()
		_ = s.encoder.Encode(frame{Done: done, Total: total}) // A hang-up cancels the call anyway.
	}
}

func (s *Stream) send(values ...any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, value := range values {
		if err := s.encoder.Encode(value); err != nil {
			return err
		}
	}
	return nil
}

// Mux holds the calls that a device serves.
type Mux map[string]func(ctx context.Context, conn net.Conn, decoder *gob.Decoder, stream *Stream) (any, error)

// Handle serves the call.
func (c Call[Request, Reply]) Handle(mux Mux, serve func(context.Context, Request, *Stream) (Reply, error)) {
	mux[string(c)] = func(ctx context.Context, conn net.Conn, decoder *gob.Decoder, stream *Stream) (any, error) {
		var request Request
		if err := decoder.Decode(&request); err != nil {
			return nil, err
		}
		_ = conn.SetReadDeadline(time.Time{}) // From here on a caller only waits.
		ctx, cancel := context.WithCancel(ctx)
		go func() {
			defer cancel()
			_, _ = io.Copy(io.Discard, conn)
		}()
		return serve(ctx, request, stream)
	}
}

// Listen opens the socket, replacing a dead device's. The caller holds the state's lock.
func Listen(state string) (net.Listener, error) {
	path := filepath.Join(state, socketName)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	listener, err := atSocket(state, func(address string) (*net.UnixListener, error) {
		return net.ListenUnix("unix", &net.UnixAddr{Name: address})
	})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false) // The address may have been a descriptor's.
	if err := os.Chmod(path, 0o600); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// Serve answers calls until ctx ends, and returns once they all have.
func Serve(ctx context.Context, listener net.Listener, mux Mux) {
	var calls sync.WaitGroup
	defer calls.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for ctx.Err() == nil {
		conn, err := listener.Accept()
		if err != nil {
			time.Sleep(10 * time.Millisecond) // Out of descriptors, perhaps.
			continue
		}
		calls.Go(func() { mux.answer(ctx, conn) })
	}
}

func (m Mux) answer(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	decoder, stream := gob.NewDecoder(conn), &Stream{encoder: gob.NewEncoder(conn)}
	_ = conn.SetReadDeadline(time.Now().Add(quiet.Limit)) // If it fails, so does the read.
	var call opening
	if decoder.Decode(&call) != nil {
		return
	}
	var reply any
	err := errors.New("the running device is another version of Vouch: restart it")
	if serve := m[call.Call]; serve != nil && call.Version == version {
		reply, err = serve(ctx, conn, decoder, stream)
	}
	switch {
	case ctx.Err() != nil: // Hanging up says that the device has stopped.
	case err != nil:
		_ = stream.send(frame{Error: err.Error()})
	default:
		_ = stream.send(frame{Last: true}, reply)
	}
}

// atSocket names the socket. An address holds about a hundred bytes, so a
// deeper one is reached through a descriptor of its directory.
func atSocket[T any](state string, use func(address string) (T, error)) (none T, err error) {
	const longestAddress = 100
	if path := filepath.Join(state, socketName); len(path) <= longestAddress {
		return use(path)
	}
	dir, err := os.Open(state)
	if err != nil {
		return none, err
	}
	defer dir.Close()
	return use(fmt.Sprintf("/proc/self/fd/%d/%s", dir.Fd(), socketName))
}
