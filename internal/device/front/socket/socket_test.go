package socket

import (
	"context"
	"encoding/gob"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/quiet"
)

const echo Call[string, []string] = "echo"

// serve listens deeper than a socket's address can reach.
func serve(t *testing.T, handler func(context.Context, string, *Stream) ([]string, error)) (state string, stop func()) {
	t.Helper()
	state = filepath.Join(t.TempDir(), strings.Repeat("deep", 50))
	require.NoError(t, os.Mkdir(state, 0o700))
	listener, err := Listen(state)
	require.NoError(t, err)
	mux := Mux{}
	echo.Handle(mux, handler)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { Serve(ctx, listener, mux); close(done) }()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return state, stop
}

func TestCallCarriesBytesOutputAndErrors(t *testing.T) {
	state, stop := serve(t, func(_ context.Context, name string, stream *Stream) ([]string, error) {
		if name == "" {
			return nil, errors.New("no name")
		}
		stream.Progress(1, 2)
		_, err := stream.Write([]byte("output"))
		return []string{name}, err
	})
	var output strings.Builder
	var progress [2]int64
	reply, err := echo.Do(t.Context(), state, "\xff\n", Watcher{&output, func(done, total int64) { progress = [2]int64{done, total} }})
	require.NoError(t, err)
	require.Equal(t, []string{"\xff\n"}, reply)
	require.Equal(t, "output", output.String())
	require.Equal(t, [2]int64{1, 2}, progress)

	_, err = echo.Do(t.Context(), state, "", Watcher{})
	require.EqualError(t, err, "no name")
	// So long that the device refuses it before it has all been sent.
	_, err = Call[[]byte, None]("newer").Do(t.Context(), state, make([]byte, 4<<20), Watcher{})
	require.ErrorContains(t, err, "another version")

	info, err := os.Stat(filepath.Join(state, socketName))
	require.NoError(t, err)
	require.EqualValues(t, 0o600, info.Mode().Perm())
	stop()
	_, err = echo.Do(t.Context(), state, "x", Watcher{})
	require.ErrorIs(t, err, ErrNotRunning)
}

func TestHangingUpCancelsTheHandler(t *testing.T) {
	ctx, hangUp := context.WithCancel(t.Context())
	cancelled := make(chan struct{})
	state, _ := serve(t, func(ctx context.Context, _ string, _ *Stream) ([]string, error) {
		hangUp()
		<-ctx.Done()
		close(cancelled)
		return nil, ctx.Err()
	})
	_, err := echo.Do(ctx, state, "x", Watcher{})
	require.ErrorIs(t, err, context.Canceled)
	<-cancelled
}

func TestACallerMayWaitLongButNotStaySilent(t *testing.T) {
	mux := Mux{}
	echo.Handle(mux, func(ctx context.Context, _ string, _ *Stream) ([]string, error) {
		time.Sleep(time.Hour)
		return nil, ctx.Err()
	})
	hello := opening{version, string(echo)}
	for _, sent := range [][]any{nil, {hello}, {hello, "x"}} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			defer near.Close()
			go mux.answer(t.Context(), far)
			began, encoder := time.Now(), gob.NewEncoder(near)
			for _, value := range sent {
				require.NoError(t, encoder.Encode(value))
			}
			var f frame
			_ = gob.NewDecoder(near).Decode(&f) // A hang-up leaves it empty.
			require.Equal(t, len(sent) == 2, f.Last)
			require.Equal(t, map[bool]time.Duration{false: quiet.Limit, true: time.Hour}[f.Last], time.Since(began))
		})
	}
}

func TestCommandsGoOnlyToMemoryThatIsPrivate(t *testing.T) {
	state, mux := t.TempDir(), Mux{}
	echo.Handle(mux, func(context.Context, string, *Stream) ([]string, error) { return nil, nil })
	call := func() error { _, err := echo.Do(t.Context(), state, "", Watcher{}); return err }
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error, 1)
	go func() { done <- ServeFromMemory(ctx, state, mux) }()
	require.Eventually(t, func() bool { return call() == nil }, time.Minute, time.Millisecond)
	dir, err := memoryOf(state)
	require.NoError(t, err)
	require.NoError(t, os.Chmod(dir, 0o777))
	require.ErrorIs(t, call(), ErrNotRunning)
	require.ErrorContains(t, ServeFromMemory(ctx, state, mux), "not private")
	cancel()
	require.NoError(t, <-done)
	require.NoDirExists(t, dir)
}
