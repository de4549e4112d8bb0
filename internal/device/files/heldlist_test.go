package files_test

import (
	"fmt"
	"os"
	"path"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

func TestAnAdministratorAcceptsOnlyTheBytesThatWereListed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		begin := func(text string) *openFile {
			return a.as(newProcess()).open("frame", os.O_WRONLY|os.O_CREATE|os.O_TRUNC).write(text)
		}
		begin("first").die()
		a.wait()
		listed := a.Held().Files[0]

		writer := begin("later")
		require.ErrorContains(t, a.DecideHeld(listed), "has changed")
		writer.die()
		a.wait()
		require.ErrorContains(t, a.DecideHeld(listed), "has changed")
		b.wait()
		require.Empty(t, b.tree())

		require.NoError(t, a.DecideHeld(a.Held().Files[0]))
		requireSame(a, b)
		require.Equal(t, "later", b.read("frame"))
		require.Zero(t, a.Held().Count)
	})
}

func TestAWriteThatPutsTheTimeBackVoidsAnOrderAndARestartDoesNot(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		hold := func(text string) *wire.HeldFile {
			writer := a.as(newProcess()).open("frame", os.O_WRONLY|os.O_CREATE).write(text)
			require.NoError(t, a.setAttr("frame", files.Change{Mtime: new(time.Unix(5, 0))}))
			writer.die()
			a.wait()
			return a.Held().Files[0]
		}
		first, second := hold("whole"), hold("ha")
		a.stop()
		a.start()
		require.ErrorContains(t, a.DecideHeld(first), "has changed")
		require.NoError(t, a.DecideHeld(second))
	})
}

func TestAWriteDuringAnAdministratorsAcceptIsNotPublished(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		for i := range 200 {
			a.as(newProcess()).open(fmt.Sprint(i), os.O_WRONLY|os.O_CREATE).write("whole").die()
		}
		a.wait()
		var racing sync.WaitGroup
		for _, listed := range a.Held().Files {
			writer := a.as(newProcess()).open(path.Base(string(listed.Path)), os.O_WRONLY)
			racing.Go(func() { writer.write("ha") })
			racing.Go(func() { _ = a.DecideHeld(listed) }) // It fails if the write came first.
		}
		racing.Wait()
		a.wait()
		for _, revision := range s.revisions() {
			require.Equal(t, "whole", s.text(revision.Content))
		}
	})
}
