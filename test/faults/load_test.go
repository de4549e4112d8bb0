package faults

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sort"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

var slowest = flag.Duration("slowest", 0, "also fail if one fault delays any save by more than this; for a quiet machine")

const (
	streams   = 8 // Each has a folder, so together they use most shards' leaders.
	savePause = 50 * time.Millisecond
)

// stream is one file that one device keeps saving and another keeps reading.
type stream struct {
	number         int
	writer, reader testbed.Device

	mu    sync.Mutex
	saved []time.Time // When each version was finished.
	seen  int         // How many of them the reader has reached.
	worst time.Duration
}

func (s *stream) folder() string { return fmt.Sprint("folder", s.number) }

func (s *stream) path(on testbed.Device) string { return filepath.Join(on.Mount, s.folder(), "file") }

// content is different for every version. Every tenth is too large to go inline.
func (s *stream) content(version int) []byte {
	size := 2000
	if version%10 == 9 {
		size = 300_000
	}
	data := binary.BigEndian.AppendUint32(make([]byte, 0, size), uint32(version))[:size]
	_, _ = rand.NewChaCha8([32]byte{byte(s.number), byte(version), byte(version >> 8)}).Read(data[4:])
	return data
}

func (s *stream) save() error {
	version, _ := s.progress()
	var err error
	testbed.WithoutForks(func() { err = os.WriteFile(s.path(s.writer), s.content(version), 0o644) })
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved = append(s.saved, time.Now())
	return nil
}

func (s *stream) read() error {
	data, err := os.ReadFile(s.path(s.reader))
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, fs.ErrNotExist) && s.seen == 0 {
		return nil
	} else if err != nil || len(data) < 4 {
		return errors.Join(fmt.Errorf("%s: read %d bytes", s.folder(), len(data)), err)
	}
	version := int(binary.BigEndian.Uint32(data))
	if version+1 < s.seen || !bytes.Equal(data, s.content(version)) {
		return fmt.Errorf("%s: version %d is wrong, or came after version %d", s.folder(), version, s.seen-1)
	}
	for ; s.seen <= version && s.seen < len(s.saved); s.seen++ {
		s.worst = max(s.worst, time.Since(s.saved[s.seen]))
	}
	return nil
}

func (s *stream) progress() (saved, seen int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.saved), s.seen
}

// requireEverySave names the first version that is not in its place.
func (s *stream) requireEverySave(t *testing.T, chain []testbed.Revision) {
	if len(chain) == len(s.saved) {
		return
	}
	missing := sort.Search(len(chain), func(i int) bool { return s.stored(chain[i]) != string(s.content(i)) })
	t.Fatalf("%s has %d revisions for %d saves, and differs from version %d on, saved at %v",
		s.folder(), len(chain), len(s.saved), missing, s.saved[min(missing, len(s.saved)-1)])
}

func (s *stream) stored(revision testbed.Revision) string {
	return s.reader.Run("cat", s.path(s.reader), "--revision", revision.Revision).OK()
}

// load is a cluster with saves flowing through it.
type load struct {
	*testbed.Bed
	t       *testing.T
	streams []*stream
	stop    func()
}

func startLoad(t *testing.T) *load {
	t.Parallel()
	return loadOn(t, testbed.Start(t, 2).WithoutVault())
}

// startLoadWithVault is for faults that lose no block, since the vault would heal that.
func startLoadWithVault(t *testing.T) *load {
	t.Parallel()
	return loadOn(t, testbed.Start(t, 2))
}

// finishWithVault also requires a restore point with every save, all of which reads.
func (l *load) finishWithVault() {
	l.t.Helper()
	l.finish()
	l.RunAdmin("backup").OK()
	l.RunAdmin("vault", "verify").OK()
}

func loadOn(t *testing.T, bed *testbed.Bed) *load {
	l := &load{Bed: bed, t: t}
	for i := range streams {
		s := &stream{number: i, writer: l.Device(1 + i%2), reader: l.Device(2 - i%2)}
		l.streams = append(l.streams, s)
		l.RunAdmin("folder", "create", s.folder()).OK()
		l.RunAdmin("member", "add", s.folder(), "dev1", "dev2").OK()
	}
	l.Sync()
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	repeat := func(pause time.Duration, step func() error) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for _, s := range l.streams {
		repeat(savePause, s.save)
		repeat(savePause/2, s.read)
	}
	l.stop = func() { cancel(); running.Wait() }
	t.Cleanup(l.stop)
	l.awaitFlow()
	l.takeWorst()
	return l
}

func (l *load) eventually(what string, done func() bool) {
	l.t.Helper()
	for deadline := time.Now().Add(testbed.Patience); !done(); time.Sleep(20 * time.Millisecond) {
		require.False(l.t, l.t.Failed() || time.Now().After(deadline), "still waiting until %s", what)
	}
}

// awaitFlow returns once a second's worth of new saves has arrived in every stream.
func (l *load) awaitFlow() {
	l.t.Helper()
	var goals []int
	for _, s := range l.streams {
		saved, _ := s.progress()
		goals = append(goals, saved+int(time.Second/savePause))
	}
	for i, s := range l.streams {
		l.eventually("saves flow in "+s.folder(), func() bool { _, seen := s.progress(); return seen >= goals[i] })
	}
}

func (l *load) takeWorst() (worst time.Duration) {
	for _, s := range l.streams {
		s.mu.Lock()
		worst, s.worst = max(worst, s.worst), 0
		s.mu.Unlock()
	}
	return worst
}

// survives requires that saves flow after what has just happened, and reports
// the slowest since the last such call.
func (l *load) survives(format string, args ...any) {
	l.t.Helper()
	l.awaitFlow()
	worst, what := l.takeWorst(), fmt.Sprintf(format, args...)
	l.t.Logf("%s: the slowest save took %v", what, worst.Round(time.Millisecond))
	if *slowest != 0 && worst > *slowest {
		l.t.Errorf("%s: over %v", what, *slowest)
	}
}

// queues requires that saves are neither acknowledged nor delivered just now.
func (l *load) queues() {
	l.t.Helper()
	var before []int
	for _, s := range l.streams {
		saved, _ := s.progress()
		before = append(before, saved+1) // One may have been under way.
	}
	time.Sleep(3 * savePause)
	l.Device(1).Run("wait", "--timeout", "3s").Fails(1, "")
	require.Positive(l.t, l.Device(1).Status().Pending)
	for i, s := range l.streams {
		_, seen := s.progress()
		require.LessOrEqual(l.t, seen, before[i], "a save was delivered without being safe")
	}
}

// awaitThreeCopies returns once the block servers have healed, unaided.
func (l *load) awaitThreeCopies() {
	l.t.Helper()
	l.eventually("every block has three copies", func() bool { return l.RunAdmin("fsck", "--json").Code == 0 })
}

// finish stops the load, and requires that the servers hold every save, in one chain.
func (l *load) finish() {
	l.t.Helper()
	l.stop()
	l.Sync()
	for _, s := range l.streams {
		require.NoError(l.t, s.read())
		require.Equal(l.t, len(s.saved), s.seen, s.folder())
		var chain []testbed.Revision
		s.reader.Run("log", s.path(s.reader), "--json").JSON(&chain)
		s.requireEverySave(l.t, chain)
		parent := ""
		for version, revision := range chain {
			require.Equal(l.t, parent, revision.Parent)
			if parent = revision.Revision; version%(len(chain)/5) == 0 {
				require.True(l.t, s.stored(revision) == string(s.content(version)), "%s: version %d is wrong", s.folder(), version)
			}
		}
	}
	for n := range l.Devices {
		status := l.Device(n + 1).Status()
		require.Zero(l.t, status.Pending+status.Conflicts+status.Quarantined+status.Held, "%+v", status)
	}
	l.awaitThreeCopies()
}
