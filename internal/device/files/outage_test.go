package files_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAFileOpenedAheadOfItsDownloadIsReadThroughAShortOutage(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		head, tail := noise(1, wire.BlockSize), noise(2, wire.BlockSize)
		s.terse, a.outage = true, make(chan struct{})
		a.beforeFetch = func(hash wire.Hash) {
			if hash == wire.Sum([]byte(tail)) {
				time.Sleep(5 * time.Second)
			}
		}
		b.write("doc", head+tail)
		b.wait()
		time.Sleep(time.Second)
		f := a.open("doc", os.O_RDONLY)
		defer f.close()
		a.disconnect()
		defer time.AfterFunc(10*time.Second, func() {
			a.connect()
			close(a.outage)
		}).Stop()
		text, err := f.readAll()
		require.NoError(t, err)
		require.Equal(t, briefly(head+tail), briefly(text))
	})
}

func TestAReadOnDemandWaitsOutAnOutage(t *testing.T) {
	t.Run("new", func(t *testing.T) { readThroughAnOutage(t, false) })
	t.Run("under way", func(t *testing.T) { readThroughAnOutage(t, true) })
}

func readThroughAnOutage(t *testing.T, underWay bool) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, film := s.join("a"), noise(1, 8*wire.BlockSize)
		a.write("film", film)
		time.Sleep(time.Minute)
		_, err := a.Evict(a.full("film"), nil)
		require.NoError(t, err)
		a.outage = make(chan struct{})
		read := func() (string, error) { return a.tryRead("film") }
		if underWay {
			begun := a.open("film", os.O_RDONLY)
			defer begun.close()
			_, err = a.Read(t.Context(), begun.handle, make([]byte, 1), 0)
			require.NoError(t, err)
			read = begun.readAll
		}
		a.disconnect()
		defer time.AfterFunc(10*time.Second, func() {
			a.connect()
			close(a.outage)
		}).Stop()
		text, err := read()
		require.NoError(t, err)
		require.Equal(t, briefly(film), briefly(text))
	})
}

func TestAFailedReadMakesNoConflictCopyOnceItsBytesAreRead(t *testing.T) {
	const page = 4096
	for name, c := range map[string]struct {
		pagesReadAgain []int64
		copies         int
	}{
		"all": {[]int64{1, 2, 3}, 0}, "out of order": {[]int64{2, 3, 1}, 0},
		"none": {nil, 1}, "others": {[]int64{0}, 1}, "the start": {[]int64{1, 2}, 1}, "both ends": {[]int64{1, 3}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("doc", noise(1, 3*page+1))
				time.Sleep(time.Minute)
				_, err := a.Evict(a.full("doc"), nil)
				require.NoError(t, err)
				editor := a.as(newEditor())
				f := editor.open("doc", os.O_RDONLY)
				a.disconnect()
				_, err = a.ReadPages(t.Context(), f.handle, make([]byte, 3*page), page)
				require.ErrorIs(t, err, syscall.EIO)
				a.connect()
				for _, number := range c.pagesReadAgain {
					_, err = a.ReadPages(t.Context(), f.handle, make([]byte, page), number*page)
					require.NoError(t, err)
				}
				f.close()
				editor.replace("doc", "edited")
				settle(a)
				require.Contains(t, contents(a.tree()), "edited")
				require.Len(t, a.Conflicts(), c.copies)
			})
		})
	}
}
