package files_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files/watch"
)

func TestAWatchThatIsAskedForOfflineMissesNothingOnceItHasBegun(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, queue := s.studio(), s.joinAsIf("b", hugeFolder), watch.NewQueue("shared/shots")
		b.disconnect()
		began := make(chan error, 1)
		go func() {
			release, err := b.HoldNames(t.Context(), "shared/shots")
			defer release()
			defer b.Watch(queue)()
			began <- err
			<-t.Context().Done()
		}()
		time.Sleep(time.Hour)
		require.Empty(t, began, "it could not tell a change from a file that was there all along")

		b.connect()
		require.NoError(t, <-began)
		a.write("shots/3/3", "rendered again")
		settle(a, b)
		told, err := queue.Next(t.Context())
		require.NoError(t, err)
		require.Equal(t, "shared/shots/3/3", told[0].Path)
	})
}

func TestAWatchSeesItsPathComeInADirectoryThatWasNeverListed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, queue := s.studio(), s.joinAsIf("b", hugeFolder), watch.NewQueue("shared/final/3")
		release, err := b.HoldNames(t.Context(), "shared/final/3")
		require.NoError(t, err)
		defer release()
		defer b.Watch(queue)()
		a.rename("shots", "final")
		settle(a, b)
		a.write("final/3/3", "rendered again")
		settle(a, b)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		told, err := queue.Next(ctx)
		require.NoError(t, err)
		require.Equal(t, "shared/final/3/3", told[len(told)-1].Path)
	})
}

func TestAWatchOfListedNamesBeginsOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		s.studio()
		b := s.joinAsIf("b", hugeFolder)
		b.list("shots")
		b.list("shots/3")
		b.disconnect()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		release, err := b.HoldNames(ctx, "shared/shots/3")
		defer release()
		require.NoError(t, err)
	})
}

func TestAWatchOfListedNamesBeginsOfflineThoughAnotherWaits(t *testing.T) {
	bothWays(t, func(t *testing.T, s *servers, anotherWaits bool) bool {
		s.studio()
		b := s.joinAsIf("b", hugeFolder)
		b.list("shots")
		b.list("shots/3")
		b.disconnect()
		if anotherWaits {
			go func() {
				release, _ := b.HoldNames(t.Context(), "shared/shots/5")
				release()
			}()
			time.Sleep(time.Second)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		release, err := b.HoldNames(ctx, "shared/shots/3")
		defer release()
		return err != nil
	})
}

func TestAFileCanBeMadeOfflineInALargeDirectoryThatWasNeverListed(t *testing.T) {
	eachWay(t, "no name can be made", func(t *testing.T, s *servers, isLarge bool) bool {
		a := s.join("a")
		a.mkdir("shot")
		for frame := range map[bool]int{false: 2, true: 600}[isLarge] {
			a.write(fmt.Sprint("shot/", frame), "")
		}
		a.wait()
		b := s.joinAsIf("b", hugeFolder)
		b.asker().pageLimit = 0
		b.read("shot/0")
		b.disconnect()
		return !b.tryWrite("shot/0.tmp", "work")
	})
}
