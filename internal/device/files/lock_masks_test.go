package files_test

import (
	"context"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/sync/locks"
	"vouch/internal/wire"
)

func TestTheModeThatShowsALockNeverBecomesTheFiles(t *testing.T) {
	readOnly := files.Change{Mode: new(fs.FileMode(0o444))}
	for name, c := range map[string]struct {
		save func(a, editor *member)
		want fs.FileMode
	}{
		"before a rename": {func(_, editor *member) {
			editor.write("f.tmp", "new")
			require.NoError(editor.t, editor.setAttr("f.tmp", readOnly))
			editor.rename("f.tmp", "f")
		}, 0o644},
		"after a write": {func(_, editor *member) {
			editor.write("f", "new")
			require.NoError(editor.t, editor.setAttr("f", readOnly))
		}, 0o644},
		"by another program's save": {func(a, _ *member) {
			a.write("f.tmp", "new")
			require.NoError(a.t, a.setAttr("f.tmp", readOnly))
			a.rename("f.tmp", "f")
		}, 0o444},
		"with no save": {func(_, editor *member) { require.NoError(editor.t, editor.setAttr("f", readOnly)) }, 0o444},
		"by a person":  {func(a, _ *member) { require.NoError(a.t, a.setAttr("f", readOnly)) }, 0o444},
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write("f", "old")
			settle(b, a)
			head, editor := s.revisions()[0], a.as(newEditor())
			hear := func(news *wire.LockNews) {
				a.ReviseLocks(folderID, func(table *locks.Table) []locks.Change { return table.Hear(news) })
			}
			hear(&wire.LockNews{Summary: &wire.LockSummary{Version: 1, Count: 1}, Begun: []*wire.Lock{{Id: 1, File: head.File, Place: head.Place, Device: "b"}}})
			shown, _ := editor.stat("f")
			require.Equal(t, *readOnly.Mode, shown.Mode)
			editor.read("f")
			hear(&wire.LockNews{Summary: &wire.LockSummary{Version: 2}, Ended: []*wire.Place{head.Place}})
			c.save(a, editor)
			settle(a, b)
			got, _ := b.stat("f")
			require.Equal(t, c.want, got.Mode, name)
		})
	}
}

// waitingLocker grants each lock after a wait.
type waitingLocker func()

func (wait waitingLocker) Open(context.Context, locks.File) (func(), error) {
	wait()
	return func() {}, nil
}

func (waitingLocker) Opened(locks.File) {}

func TestAnOpenUnderALockNeverGetsAnOldRevision(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write(".vouchlocks", "f\n")
		b.write("f", "old")
		settle(b, a)
		a.stop()
		var err error
		a.Core, err = files.Open(files.Config{Disk: a.disk.Boot(), Remote: a, Device: a.name, Locker: waitingLocker(func() {
			b.write("f", "new")
			settle(b, a)
		})})
		require.NoError(t, err)
		a.connect()
		a.wait()
		require.ErrorIs(t, a.in("f", func(directory files.Node, name string) error {
			found, _, _ := a.LookupFor(a.pid(), directory, name, true)
			_, err := a.OpenFile(a.pid(), found.Node, os.O_RDWR)
			return err
		}), syscall.ESTALE)
	})
}

func TestAStalePatchSwapsNoBytesBeneathAnotherProgram(t *testing.T) {
	for _, flags := range []int{os.O_RDONLY, os.O_WRONLY | os.O_APPEND} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			editor := a.as(newEditor())
			editor.write("f", "old")
			settle(a, b)
			b.play("r f;u f")
			settle(b, a)
			other := a.as(newEditor()).open("f", flags)
			if editor.play("p f"); flags == os.O_RDONLY {
				text, err := other.readAll()
				require.NoError(t, err)
				require.Equal(t, unread[1:], text[1:])
			} else {
				other.seek(int64(len(unread))).write("more")
			}
			other.close()
			got := contents(requireSame(a, b))
			require.Contains(t, got, unread)
			if flags == os.O_RDONLY {
				require.ElementsMatch(t, []string{unread, "Pld"}, got)
				return
			}
			for _, text := range got {
				require.Contains(t, text, unread[1:])
			}
		})
	}
}

func TestLinksThatSyncHasPartedShareNoLock(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.play("w f;s;w f;s")
		a.play("ln f g;s")
		b.play("u f;s")
		first, _ := a.LineageOf(a.open("f", os.O_RDONLY).handle)
		second, _ := a.LineageOf(a.open("g", os.O_RDONLY).handle)
		require.NotEqual(t, first, second)
	})
}
