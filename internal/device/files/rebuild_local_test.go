package files_test

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARebuildKeepsIgnoredLinksAndEmptyDirectories(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(rulesName, "venv/\ncache/\n*.link\n")
		for _, name := range []string{"venv", "venv/bin", "venv/include", "cache"} {
			a.mkdir(name)
		}
		require.NoError(t, a.trySymlink("secret", "venv/bin/python"))
		require.NoError(t, a.trySymlink("secret", "a.link"))
		a.wait()
		time.Sleep(time.Minute)
		want := a.tree()
		a.loseIndex()
		a.comeBack()
		requireNoLeak(a, b)
		require.Equal(t, want, a.tree())
		require.Len(t, b.tree(), 1)
	})
}

func TestARebuildKeepsPins(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.mkdir("talks")
		for _, name := range []string{"talks/new", "talks/old", "once", "never"} {
			a.write(name, name)
		}
		a.wait()
		for _, name := range []string{"shared/talks", "shared/once"} {
			require.NoError(t, a.Pin(t.Context(), name, nil))
			require.NoError(t, a.RecordPin(name))
		}
		for _, name := range []string{"shared/talks/old", "shared/once"} {
			require.NoError(t, a.Unpin(name))
			require.NoError(t, a.RecordPin(name))
		}
		a.loseIndex()
		a.comeBack()
		a.wait()
		for name, pinned := range map[string]bool{"talks/new": true, "talks/old": false, "once": false, "never": false} {
			info, err := a.Inspect("shared/" + name)
			require.NoError(t, err)
			require.Equal(t, pinned, info.Pinned, name)
		}
	})
}

func TestFilesThatWereCopiedWithoutTheirLinksAreNoStrays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.mkdir("d")
		names := []string{"replaced", "edited", "moved", "d/deleted"}
		for _, name := range names {
			b.write(name, name+noise(1, 1<<20))
		}
		settle(b, a)
		time.Sleep(time.Minute)
		for _, name := range names {
			plain := "files/shared/" + name
			require.NoError(t, a.fs.Remove(plain))
			copied, err := a.fs.OpenFile(plain, os.O_WRONLY|os.O_CREATE, 0o644)
			require.NoError(t, err)
			_, err = io.WriteString(io.NewOffsetWriter(copied, 0), name+noise(1, 1<<20))
			require.NoError(t, err)
			require.NoError(t, copied.Close())
		}
		b.write("replaced", "new")
		b.open("edited", os.O_WRONLY).write("new").close()
		b.rename("moved", "elsewhere")
		b.remove("d")
		settle(b, a)
		time.Sleep(time.Minute)
		require.Empty(t, a.quarantined())
		require.Equal(t, "new", a.readPlain("files/shared/replaced"))
	})
}
