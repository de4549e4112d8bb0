package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACrashOnAFullDiskShowsNothingOlderThanBefore(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		b.write("deleted", "old")
		settle(b, a)
		_, err := a.Evict("shared", nil)
		require.NoError(t, err)
		a.disk.Fill(0)
		b.write("doc", "newer")
		b.write("created", "newer")
		b.remove("deleted")
		time.Sleep(time.Minute)
		sizes := func() map[string]int64 {
			found := map[string]int64{}
			for _, entry := range a.list("") {
				found[entry.Name] = entry.Attr.Size
			}
			return found
		}
		shown := map[string]int64{"doc": 5, "created": 5}
		require.Equal(t, shown, sizes())
		a.kill()
		a.disk.Heal()
		a.start()
		time.Sleep(time.Second) // This start does not catch up, so the next must know as much.
		a.kill()
		a.start()
		connected := make(chan struct{})
		time.AfterFunc(time.Second, func() { a.connect(); close(connected) })
		defer func() { <-connected }()
		require.Equal(t, shown, sizes())
	})
}

func TestWhatAFullDiskShowedIsShownAgainThoughItCannotBeStored(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "old")
		settle(b, a)
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		_, _ = a.Evict("shared/doc", nil) // The disk records none of this.
		b.write("doc", "newer")
		time.Sleep(time.Minute)
		size := func() int64 {
			attr, err := a.stat("doc")
			require.NoError(t, err)
			return attr.Size
		}
		require.EqualValues(t, len("newer"), size())
		a.kill()
		a.start()
		a.connect()
		require.EqualValues(t, len("newer"), size())
		a.disk.Heal()
		require.Equal(t, tree{"doc": "newer"}, requireSame(a, b))
	})
}
