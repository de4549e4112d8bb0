package files_test

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAFailedReadMakesNoConflictCopyIfAnotherProgramFillsTheCache(t *testing.T) {
	const page = 4096
	eachWay(t, "a conflict copy", func(t *testing.T, s *servers, isAnothers bool) bool {
		a := s.join("a")
		a.write("doc", noise(1, page))
		time.Sleep(time.Minute)
		a.keepOnDemand("doc")
		editor := a.as(newEditor())
		f, other := editor.open("doc", os.O_RDONLY), a.open("doc", os.O_RDONLY)
		a.disconnect()
		_, err := a.ReadPages(t.Context(), f.handle, make([]byte, page), 0)
		require.ErrorIs(t, err, syscall.EIO)
		a.connect()
		_, err = a.ReadPages(t.Context(), map[bool]*openFile{false: f, true: other}[isAnothers].handle, make([]byte, page), 0)
		require.NoError(t, err)
		other.close()
		f.close()
		editor.replace("doc", "edited")
		settle(a)
		require.Contains(t, contents(a.tree()), "edited")
		return len(a.Conflicts()) > 0
	})
}

func TestAnEditorContinuesItsCopyThoughItsNameIsAbsent(t *testing.T) {
	eachWay(t, "a second copy", func(t *testing.T, s *servers, isAbsent bool) bool {
		a, b, editor := withStaleEditor(s)
		editor.write("f", "mine")
		if settle(a, b); isAbsent {
			b.play("rm f;s")
			settle(b, a)
		}
		a.disconnect()
		b.write("f", "theirs")
		b.wait()
		editor.write("f", "my last")
		a.connect()
		time.Sleep(time.Minute)
		kept := contents(requireSame(a, b))
		require.Subset(t, kept, []string{"theirs", "my last"})
		return slices.Contains(kept, "mine")
	})
}

func TestAFileWhoseLateHoldIsDiscardedOfflineCanBeRead(t *testing.T) {
	eachWay(t, "it cannot be read", func(t *testing.T, s *servers, isLate bool) bool {
		a := s.join("a")
		a.write("doc", "first")
		a.wait()
		a.disconnect()
		writer := a.program()
		if writer.write("doc", "half"); isLate {
			time.Sleep(30 * time.Second)
		}
		writer.exitWith(1)
		time.Sleep(time.Minute)
		require.NoError(t, a.Discard("shared/doc"))
		text, _ := a.tryRead("doc")
		a.connect()
		a.wait()
		require.Equal(t, "first", a.read("doc"))
		return text != "first"
	})
}

func TestAClosedSaveThatAwaitsItsProgramOutlastsACrash(t *testing.T) {
	eachWay(t, "it was held", func(t *testing.T, s *servers, crashes bool) bool {
		a, _ := shrink(t, s)
		if crashes {
			a.crash()
		}
		time.Sleep(time.Minute)
		require.Equal(t, "short", a.read("doc"))
		return !slices.Contains(s.story(), "doc=short")
	})
}

func TestAReadersQuickSavesOfANewFileLeaveNothingInQuarantine(t *testing.T) {
	eachWay(t, "they are in quarantine", func(t *testing.T, s *servers, reads bool) bool {
		a, b := withSecrets(s)
		editor := a.program()
		if reads {
			editor.read("a.key")
		}
		for _, text := range []string{"one", "two", "three"} {
			editor.open("doc", overwrite).write(text).sync().close()
		}
		requireNoLeak(a, b)
		require.ElementsMatch(t, []string{"one", "two", "three"}, append(a.quarantined(), s.savesOfDoc()...))
		return len(a.quarantined()) > 0
	})
}

func TestALostIndexQuarantinesNoRevisionBeneathAnUnsentMove(t *testing.T) {
	bothWays(t, func(t *testing.T, s *servers, isMoved bool) bool {
		a, b := s.join("a"), s.join("b")
		rollBack := a.backUpIndex()
		b.mkdir("shots")
		b.write("shots/doc", "first")
		settle(b, a)
		time.Sleep(time.Minute)
		if a.disconnect(); isMoved {
			a.rename("shots", "takes")
		}
		b.write("shots/doc", "second")
		b.wait()
		time.Sleep(time.Minute)
		a.kill()
		rollBack()
		a.start()
		a.connect()
		require.Equal(t, "second", requireSame(a, b)["shots/doc"])
		return len(a.quarantined()) > 0
	})
}

func TestALostIndexQuarantinesNoRevisionBeneathAMoveOfItsLastSecond(t *testing.T) {
	eachWay(t, "a healthy file is quarantined", func(t *testing.T, s *servers, isLastSecond bool) bool {
		a, b := s.join("a"), s.join("b")
		rollBack := a.backUpIndex()
		b.mkdir("shots")
		b.write("shots/doc", "first")
		settle(b, a)
		time.Sleep(time.Minute)
		a.disconnect()
		b.write("shots/doc", "second")
		b.wait()
		a.rename("shots", "takes")
		time.Sleep(map[bool]time.Duration{false: time.Minute, true: 500 * time.Millisecond}[isLastSecond])
		a.kill()
		if isLastSecond { // Neither its note nor the list has reached a disk.
			a.lasting, _ = nil, a.disk.Destroy("waiting")
		}
		rollBack()
		a.start()
		a.connect()
		require.Equal(t, "second", requireSame(a, b)["shots/doc"])
		return len(a.quarantined()) > 0
	})
}
