package files_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestADraftThatFollowedALostSaveMakesNoConflict(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "base")
		time.Sleep(time.Minute)
		a.disconnect()
		a.write("doc", "never synced")
		a.remove("doc")
		a.open("doc", overwrite).write("held").sync()
		a.cutPower(faultdisk.LoseEverything)
		a.comeBack()
		require.NoError(t, a.Accept(a.full("doc")))
		require.Equal(t, tree{"doc": "held"}, requireSame(a))
	})
}

// sentAndForgotten leaves a device with the start of a save as a held draft, and the servers with all of it.
func sentAndForgotten(t *testing.T, s *servers) *member {
	a := s.join("a")
	a.write("doc", "base")
	time.Sleep(time.Minute)
	f := a.open("doc", appending).write(" one").sync()
	f.write(" two").close()
	time.Sleep(10 * time.Millisecond)
	require.Equal(t, []string{"doc=base", "doc=base one two"}, s.story())
	a.cutPower(faultdisk.LoseEverything)
	a.start()
	require.Equal(t, 1, a.Status().Held)
	return a
}

func TestAHeldDraftGivesWayToItsOwnFinishedSave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := sentAndForgotten(t, s)
		a.connect()
		require.Equal(t, tree{"doc": "base one two"}, requireSame(a))
		require.Empty(t, a.Status().Problems)
	})
}

func TestWhatIsMadeOfAHeldDraftIsNotTakenForAReplay(t *testing.T) {
	for want, release := range map[string]func(*member){
		"base one":       func(a *member) { require.NoError(a.t, a.Accept(a.full("doc"))) },
		"base one three": func(a *member) { a.open("doc", appending).write(" three").sync().close() },
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := sentAndForgotten(t, s)
			release(a)
			a.connect()
			require.ElementsMatch(t, []string{"base one two", want}, contents(requireSame(a)))
		})
	}
}

func TestAConflictCopyDoesNotAppearWhileItsDeletionIsOnItsWay(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "base")
		a.write("other", "old")
		settle(a, b)
		b.disconnect()
		a.write("doc", "winner")
		a.wait()
		b.write("doc", "loser")
		b.rename("doc", "other") // Its deletion of doc will follow the save into the conflict copy.
		b.connect()
		time.Sleep(100 * time.Millisecond)
		for name := range b.tree() {
			if strings.Contains(name, "conflict") {
				b.rename(name, "other")
			}
		}
		require.Equal(t, tree{"doc": "winner", "other": "loser"}, requireSame(a, b))
	})
}

func TestAConflictCopyHasOneNameWhileLaterSavesFollowIntoIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "base")
		settle(a, b)
		b.disconnect()
		a.write("doc", "winner")
		a.wait()
		b.write("doc", "loser")
		f := b.open("doc", appending).write(" goes on")
		b.connect()
		time.Sleep(time.Second)
		b.hangUp() // Downloads go on, and commits do not.
		f.close()
		time.Sleep(time.Second)
		require.Equal(t, tree{"doc": "winner", "doc (conflict from b 2000-01-01 0000)": "loser goes on"}, b.tree(), "with two, moving one over the other would delete both")
	})
}

func TestATreeLeavesSyncWhileAFileIsMovingUpInIt(t *testing.T) {
	for _, name := range []string{"a", "b", "c", "e", "f", "g"} { // So that it is listed both before and after sub.
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write(".vouchignore", "ignored\n")
			a.mkdir("d")
			a.mkdir("d/sub")
			a.write("d/sub/file", "kept")
			settle(a, b)
			a.rename("d/sub/file", "d/"+name)
			a.rename("d", "ignored")
			settle(a, b)
			require.Equal(t, "kept", a.read("ignored/"+name))
			require.Equal(t, tree{".vouchignore": "ignored\n"}, b.tree())
		})
	}
}

func TestAConflictCopyDoesNotAppearBesideItsOwnDeletedFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "base")
		settle(a, b)
		b.disconnect()
		a.remove("doc")
		a.wait()
		a.write("doc", "another file")
		a.wait()
		b.write("doc", "loser")
		f := b.open("doc", appending).write("+") // It keeps the name from passing to the other file.
		b.connect()
		time.Sleep(time.Second)
		require.Equal(t, tree{"doc": "loser+"}, b.tree(), "moving one over the other would delete both")
		f.close()
		require.ElementsMatch(t, []string{"another file", "loser+"}, contents(requireSame(a, b)))
	})
}

func TestTheOpsOfTwoDirectoriesThatMergeAllFinish(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.mkdir("d")
		settle(a, b)
		a.disconnect()
		b.rename("d", "e")
		b.wait()
		a.mkdir("e")
		require.NoError(t, a.tryRename("d", "e", files.Exchange))
		a.connect()
		requireSame(a, b)
	})
}

func TestANameThatAFileIsLeavingKeepsOneHistoryWhenDirectoriesMerge(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.mkdir("d")
		a.write("d/doc", "first")
		settle(a, b)
		a.disconnect()
		b.rename("d", "e")
		b.wait()
		a.mkdir("e")
		a.write("e/doc", "second")
		a.rename("d/doc", "moved")
		a.connect()
		time.Sleep(20 * time.Millisecond)
		for _, entry := range a.list("e") {
			a.rename("e/"+entry.Name, "also moved")
		}
		require.NoError(t, a.Audit())
		require.ElementsMatch(t, []string{"/", "first", "second"}, contents(requireSame(a, b)))
	})
}

func TestAnAppliedEditIsSentThoughTheJournalOfDraftsIsGone(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("a"), noise(1, 400_000)
		a.write("doc", text)
		a.wait()
		a.disconnect()
		a.patchDoc(0, "edit")
		time.Sleep(time.Minute)
		require.NoError(t, a.disk.Destroy("drafts"))
		a.stop()
		a.comeBack()
		require.Equal(t, []string{briefly(patched(text, 0, "edit"))}, s.contents())
	})
}

func TestAllOfAnEditedFileComesBackAfterItsStoreIsLost(t *testing.T) {
	for name, end := range map[string]func(*member){"the edit survives": (*member).kill, "the edit is lost": (*member).stop} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("doc", noise(1, 3*wire.BlockSize))
				a.wait()
				a.disconnect()
				a.patchDoc(0, "edit")
				end(a)
				require.NoError(t, errors.Join(a.disk.Destroy("store"), a.disk.Destroy("files")))
				a.comeBack()
				a.disconnect()
				all := s.revisions()
				require.Equal(t, briefly(s.text(all[len(all)-1].Content)), briefly(a.read("doc")))
				require.NotEmpty(t, a.Incidents())
			})
		})
	}
}

func TestASaveThatRotsAfterAFailedSyncHoldsNothingUp(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.mkdir("first") // The first commit needs a sync.
		a.wait()
		a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Syncs})
		a.write("doc", "sent")
		time.Sleep(time.Second)
		_, err := a.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: "store"})
		require.NoError(t, err)
		a.disk.Heal()
		a.wait()
		require.Equal(t, "sent", a.read("doc"))
	})
}

func TestANewFileThatMetAFullDiskArrivesOnceThereIsRoom(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.beforeFetch = func(wire.Hash) { // The index has room to spare.
			a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes | faultdisk.Creates, Under: "store", Err: syscall.ENOSPC})
		}
		b.write("doc", noise(1, 4*megabyte))
		time.Sleep(100 * time.Millisecond)
		require.False(t, a.isWhole("doc"))
		a.beforeFetch = nil
		a.disk.Heal()
		a.stop()
		a.comeBack()
		require.True(t, a.isWhole("doc"))
	})
}

func TestTwoDevicesThatMakeTheSameMoveKeepTheFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("from", "work")
		a.write("to", "old")
		require.NoError(t, errors.Join(a.trySymlink("work", "link"), a.trySymlink("old", "old link")))
		settle(a, b)
		a.rename("from", "to")
		a.rename("link", "old link")
		time.Sleep(100 * time.Millisecond) // b has the new content, and the deletion is still settling.
		b.disconnect()
		a.wait()
		b.rename("from", "to")
		b.rename("link", "old link")
		b.connect()
		require.Equal(t, tree{"to": "work", "old link": "->work"}, requireSame(a, b))
	})
}

func TestAMoveOverAnEqualFileDoesNotBringAnEditWithIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("from", "work")
		a.write("to", "work")
		settle(a, b)
		a.disconnect()
		a.write("from", "other work")
		b.rename("from", "to")
		b.wait()
		a.connect()
		require.Equal(t, tree{"from": "other work", "to": "work"}, requireSame(a, b))
	})
}

func TestADownloadThatAHotJournalCallsOffIsReported(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("db", databaseHeader)
		settle(a, b)
		a.SetConnected(false) // It learns of revisions, and downloads none.
		b.write("db", databaseHeader+noise(1, megabyte))
		time.Sleep(time.Second)
		a.write("db-journal", journalHeader)
		require.Equal(t, 1, a.Status().Incoming)
		a.SetConnected(true)
		time.Sleep(time.Second)
		require.Contains(t, fmt.Sprint(a.Status().Problems), "a newer revision is waiting")
		a.wait()
		require.Equal(t, databaseHeader, briefly(a.read("db")))
	})
}

func TestTheStoredBytesStayRightWhenRecoveryFindsNone(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.write("doc", "never synced")
		require.NoError(t, a.SyncDir(files.Root))
		a.cutPower(faultdisk.LoseEverything)
		a.start()
		a.stop()
		a.start()
		require.NoError(t, a.Audit())
	})
}

func TestASaveWhoseRenameWasUndoneIsKnownAsSentByARebuild(t *testing.T) {
	t.Run("the index has the save", func(t *testing.T) { testUndoneRename(t, true) })
	t.Run("the index has its draft", func(t *testing.T) { testUndoneRename(t, false) })
}

func testUndoneRename(t *testing.T, sealed bool) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "old")
		time.Sleep(time.Minute)
		a.disconnect()
		f := a.open("doc.tmp", overwrite).write("new").sync()
		if sealed {
			f.close()
		}
		synced, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		if !sealed {
			f.close()
		}
		a.rename("doc.tmp", "doc")
		require.NoError(t, a.disk.Restore(synced)) // It holds all that was synced, as after a power cut.
		a.stop()
		a.comeBack()
		require.Equal(t, tree{"doc": "old", "doc.tmp": "new"}, a.tree())
		a.kill()
		a.loseIndex()
		a.comeBack()
		require.Empty(t, a.quarantined())
	})
}

func TestAWaitCoversAFillThatFailed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "bytes")
		a.wait()
		a.loseIndex()
		require.NoError(t, errors.Join(a.disk.Destroy("files"), a.disk.Destroy("store"), a.disk.Destroy("drafts")))
		blocks := s.blocks
		s.blocks = map[wire.Hash][]byte{}
		a.start()
		a.connect()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		require.ErrorIs(t, a.Wait(ctx), context.DeadlineExceeded)
		s.mu.Lock()
		s.blocks = blocks
		s.mu.Unlock()
		a.wait()
		require.True(t, a.isWhole("doc"))
	})
}
