package files_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// copyOut is the first half of a move of job, by a process that outlasts the client.
func (m *mover) copyOut(p files.Process, renamesFirst bool) {
	mv := m.as(p)
	if renamesFirst {
		require.ErrorIs(m.t, mv.tryRename("job", "../archive/job", files.NoReplace), syscall.EXDEV)
	}
	mv.mkdir("../archive/job")
	for _, name := range m.names("job") {
		mv.write("../archive/"+name, mv.read(name))
	}
}

func (m *member) unlinkName(name string) {
	require.NoError(m.t, m.in(name, func(in files.Node, base string) error { return m.Unlink(m.pid(), in, base) }))
}

// inArchive commits a colleague's op on a file there.
func (m *mover) inArchive(name string, op *wire.Op) {
	info, err := m.Inspect("archive/" + name)
	require.NoError(m.t, err)
	id := wire.Sum(info.Shown.Id)
	op.Id, op.File, op.Parent, op.Place = id[:wire.IDSize], info.File, info.Shown.Id, info.Shown.Place
	_, added := m.servers.meta.Commit(archiveID, "b", op)
	require.NoError(m.t, m.Learn(&wire.Update{Folder: archiveID, Revisions: added}))
}

// eachWayToMove gives a scenario the processes that copy and that delete, and what may restart the client.
func eachWayToMove(t *testing.T, scenario func(t *testing.T, m *mover, colleague *member, copyOut, remove func())) {
	for _, renames := range []bool{true, false} {
		for _, restarts := range []bool{true, false} {
			t.Run(fmt.Sprint("renames ", renames, ", restarts ", restarts), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					m, colleague := s.moverOf("a1", "b2", "c3", "d4")
					copier, deleter := newEditor(), newEditor()
					if renames {
						deleter = copier
					}
					scenario(t, m, colleague, func() { m.copyOut(copier, renames) }, func() {
						if restarts {
							m.restart()
						}
						m.as(deleter).remove("job")
					})
					require.NoError(t, m.Audit())
				})
			})
		}
	}
}

func TestAMoveDeletesOnlyWhatItHasCopied(t *testing.T) {
	eachWayToMove(t, func(t *testing.T, m *mover, colleague *member, copyOut, remove func()) {
		m.archiveIsOpen.Store(true)
		copyOut()
		colleague.rewrite("job/a1", "edited")
		colleague.write("job/new", "work")
		colleague.mkdir("job/more")
		colleague.write("job/more/new", "more work")
		settle(colleague, m.member)
		remove()
		settle(m.member, colleague)
		require.ElementsMatch(t, []string{"job/a1", "job/more", "job/more/new", "job/new"}, colleague.names("job"))
		require.Subset(t, requireSame(m.member, colleague), tree{"job/a1": "edited", "job/new": "work", "job/more/new": "more work"})
		require.Contains(t, m.problemPaths(), "job/new")

		m.remove("job")
		require.Empty(t, requireSame(m.member, colleague), "deleting it again stands")
	})
}

func TestAMoveOfAnEmptyFileSparesWhatAColleagueWroteInIt(t *testing.T) {
	for _, c := range []struct {
		name     string
		byReader bool
	}{{"notes", true}, {"unrelated", true}, {"notes", false}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				m, colleague := s.moverOf("a1")
				m.archiveIsOpen.Store(true)
				m.write("notes", "")
				settle(m.member, colleague)
				cp := m.as(newEditor())
				if cp.read("notes"); !c.byReader {
					cp = m.as(newEditor())
				}
				cp.write("../archive/"+c.name, "")
				colleague.rewrite("notes", "theirs")
				settle(colleague, m.member)
				m.as(newEditor()).remove("notes")
				require.Equal(t, c.name == "notes" && c.byReader, requireSame(m.member, colleague)["notes"] == "theirs")
			})
		})
	}
}

func TestAColleaguesNewFileCanBeDeletedAfterItsDirectoryWasCopied(t *testing.T) {
	eachWayToMove(t, func(t *testing.T, m *mover, colleague *member, copyOut, _ func()) {
		m.archiveIsOpen.Store(true)
		copyOut()
		colleague.write("job/new", "junk")
		settle(colleague, m.member)
		m.remove("job/new")
		require.NotContains(t, requireSame(m.member, colleague), "job/new")
	})
}

func TestAMoveWhoseCopyHasArrivedTripsNoBrakeAfterARestart(t *testing.T) {
	eachWayToMove(t, func(t *testing.T, m *mover, colleague *member, copyOut, remove func()) {
		m.servers.meta.Apply(&wire.ShardCommand{Brake: &wire.BrakeRequest{Folder: folderID, Verb: wire.BrakeRequest_SET_THRESHOLD, Threshold: 2}})
		m.archiveIsOpen.Store(true)
		copyOut()
		m.wait()
		remove()
		time.Sleep(time.Minute)
		require.Empty(t, colleague.tree())
	})
}

func TestAnOriginalWaitsForItsCopyWhateverNameThatGets(t *testing.T) {
	const copied = "../archive/job/a1"
	for way, change := range map[string]func(m *mover){
		"a rename":     func(m *mover) { m.rename(copied, "../archive/final") },
		"over another": func(m *mover) { m.rename(copied, "../archive/job/b2") },
		"a save":       func(m *mover) { m.write(copied+".tmp", "edited"); m.rename(copied+".tmp", copied) },
		"a backup":     func(m *mover) { m.rename(copied, copied+"~"); m.write(copied, "edited"); m.unlinkName(copied + "~") },
	} {
		t.Run(way, func(t *testing.T) {
			eachWayToMove(t, func(t *testing.T, m *mover, colleague *member, copyOut, remove func()) {
				copyOut()
				remove()
				m.restart()
				change(m)
				time.Sleep(time.Second)
				m.Defer(archiveID, &wire.Deferral{Reason: wire.OverQuota})
				time.Sleep(time.Minute)
				require.Equal(t, "1", colleague.read("job/a1"))
				m.archiveIsOpen.Store(true)
				m.RetryDeferred()
				settle(m.member, colleague)
				require.Empty(t, requireSame(m.member, colleague))
			})
		})
	}
}

func TestAnOriginalComesBackIfItsCopyOverAnOlderSaveIsDiscarded(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1", "b2")
		m.archiveIsOpen.Store(true)
		m.write("../archive/a1", "2")
		m.wait()
		m.archiveIsOpen.Store(false)
		require.ErrorIs(t, m.tryRename("job/a1", "../archive/a1", files.NoReplace), syscall.EXDEV)
		m.unlinkName("../archive/a1")
		m.write("../archive/a1", m.read("job/a1"))
		m.remove("job/a1")
		time.Sleep(time.Minute)
		m.disconnect()
		m.connectToBoth(wire.Permission_READ)
		_, err := m.DiscardBraked(t.Context(), "archive")
		require.NoError(t, err)
		require.Equal(t, "1", requireSame(m.member, colleague)["job/a1"])
	})
}

func TestAnOriginalOutlastsANewFileAtItsName(t *testing.T) {
	eachWayToMove(t, func(t *testing.T, m *mover, colleague *member, copyOut, remove func()) {
		copyOut()
		remove()
		time.Sleep(time.Millisecond) // A refusal answers a commit.
		m.Defer(archiveID, &wire.Deferral{Reason: wire.OverQuota})
		m.mkdir("job")
		m.write("job/a1", "next")
		time.Sleep(time.Minute)
		require.Subset(t, colleague.tree(), tree{"job/a1": "next", "job/a1 (moving)": "1"})
	})
}

func TestAnOriginalWaitsForACopyThatARestartHasHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1")
		mv := newEditor()
		require.ErrorIs(t, m.as(mv).tryRename("job/a1", "../archive/a1", files.NoReplace), syscall.EXDEV)
		m.as(mv).open("../archive/a1", overwrite).write("1").sync()
		m.HoldOpenDrafts()
		m.restart()
		m.archiveIsOpen.Store(true)
		m.as(mv).remove("job/a1")
		time.Sleep(time.Minute)
		require.Equal(t, "1", colleague.read("job/a1"))
		require.NoError(t, m.Accept("archive/a1"))
		require.NotContains(t, requireSame(m.member, colleague), "job/a1")
	})
}

func TestIgnoredFilesStayThoughTheClientRestartsInTheirMove(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, _ := s.moverOf()
		m.archiveIsOpen.Store(true)
		m.write(rulesName, "*.csv\n")
		m.write("job/pay.csv", "secret")
		require.ErrorIs(t, m.tryRename("job", "../archive/job", files.NoReplace), syscall.EXDEV)
		m.restart()
		m.mkdir("../archive/job")
		m.restart()
		m.write("../archive/job/pay.csv", m.read("job/pay.csv"))
		time.Sleep(time.Minute)
		_, err := folder.History(s.meta.View(), &wire.HistoryRequest{Folder: archiveID, Path: []byte("job/pay.csv")})
		require.Error(t, err)
	})
}

func TestAQueuedFileStaysIfItIsMovedToAnotherFoldersIgnoredPlace(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf()
		m.archiveIsOpen.Store(true)
		m.write("../archive/"+rulesName, "*.csv\n")
		m.wait()
		m.disconnect()
		m.write("moved.csv", "secret 1")
		m.write("copied.csv", "secret 2")
		m.moveOut("moved.csv", "../archive/moved.csv", false)
		m.write("../archive/copied.csv", m.read("copied.csv"))
		m.remove("copied.csv")
		m.connectToBoth(wire.Permission_WRITE)
		settle(m.member, colleague)
		require.NotContains(t, fmt.Sprint(m.servers.story()), "secret")
		require.Equal(t, "secret 1", m.read("../archive/moved.csv"))
	})
}

func TestAMarkGoesWithAMoveToAnotherFolder(t *testing.T) {
	eachWayToMove(t, func(t *testing.T, m *mover, colleague *member, copyOut, remove func()) {
		m.archiveIsOpen.Store(true)
		last := m.servers.revisions()[len(m.servers.revisions())-1]
		m.servers.commit("b", &wire.CommitRequest{Folder: folderID, Ops: []*wire.Op{{
			Id: []byte("a mark of doubt."), Verb: wire.Op_SET_ATTRIBUTES, File: last.File, Parent: last.Id, Place: last.Place, Attributes: last.Attributes, Doubt: &wire.Doubt{Reason: "it failed"},
		}}})
		settle(colleague, m.member)
		copyOut()
		remove()
		m.wait()
		history, err := folder.History(m.servers.meta.View(), &wire.HistoryRequest{Folder: archiveID, Path: append([]byte("job/"), last.Place.Name...)})
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(history.Revisions), "it failed")
	})
}

func TestAnEditorIsStaleOnWhatAColleagueDidInAnotherFolder(t *testing.T) {
	for _, edits := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			m, colleague := s.moverOf("a1", "b2")
			m.archiveIsOpen.Store(true)
			editor, want := m.as(newEditor()), []string{"mine", "2"}
			editor.read("job/a1")
			m.moveOut("job/a1", "../archive/a1", false)
			if m.wait(); edits {
				other, err := m.Inspect("shared/job/b2")
				require.NoError(t, err)
				m.inArchive("a1", &wire.Op{Verb: wire.Op_WRITE, Content: other.Shown.Content})
				m.wait()
				want = append(want, "2")
			}
			require.ErrorIs(t, m.tryRename("../archive/a1", "job/a1", files.NoReplace), syscall.EXDEV)
			m.write("job/a1", m.read("../archive/a1"))
			m.unlinkName("../archive/a1")
			m.wait()
			editor.write("job/a1", "mine")
			settle(m.member, colleague)
			var got []string
			for _, name := range colleague.names("job") {
				got = append(got, colleague.read(name))
			}
			require.ElementsMatch(t, want, got)
			require.Nil(t, s.revisions()[len(s.revisions())-1].Doubt)
		})
	}
}

func TestADeletionWaitsForNoFileThatIsNotItsCopy(t *testing.T) {
	for way, write := range map[string]func(m *mover){
		"equal sizes": func(m *mover) { m.read("job/a1"); m.write("../archive/a1", "2") },
		"a secret":    func(m *mover) { m.write("../archive/.env", m.read("job/a1")) },
		"filled in": func(m *mover) {
			m.write("../archive/.env", m.read("job/a1"))
			m.open("../archive/.env", os.O_WRONLY|os.O_APPEND).write("secret").close()
		},
	} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				m, colleague := s.moverOf("a1")
				write(m)
				m.remove("job")
				time.Sleep(time.Minute)
				require.Empty(t, colleague.tree())
			})
		})
	}
}

func TestAMoveEndsThoughItsParentHadReadAnEarlierRevision(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1")
		m.archiveIsOpen.Store(true)
		script := m.as(newEditor())
		script.read("job/a1")
		colleague.rewrite("job/a1", "edited")
		settle(colleague, m.member)
		mv := script.child()
		require.ErrorIs(t, mv.tryRename("job/a1", "../archive/a1", files.NoReplace), syscall.EXDEV)
		source := mv.open("job/a1", os.O_RDONLY)
		text, err := source.readAll()
		require.NoError(t, err)
		mv.write("../archive/a1", text)
		source.close()
		mv.remove("job/a1")
		require.NotContains(t, requireSame(m.member, colleague), "job/a1")
	})
}

func TestARestoreBringsBackNoOriginalWhoseCopyAColleagueHasChanged(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1", "b2")
		m.moveAndRestore(colleague, func() {
			m.inArchive("job/a1", &wire.Op{Verb: wire.Op_DELETE})
			m.inArchive("job/b2", &wire.Op{Verb: wire.Op_WRITE, Content: &wire.Content{}})
		})
		m.connectToBoth(wire.Permission_WRITE)
		colleague.connect()
		time.Sleep(time.Minute)
		require.Empty(t, colleague.tree())
	})
}

func TestAMoveThatTheSixthReleaseLeftWaitingGoesOn(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1", "b2")
		m.copyJob(true)
		time.Sleep(time.Minute)
		m.PretendSixthReleaseMoves()
		m.restart()
		m.rename("../archive/job/a1", "../archive/final")
		time.Sleep(time.Minute)
		require.Len(t, colleague.names("job"), 2)
		m.archiveIsOpen.Store(true)
		require.Empty(t, requireSame(m.member, colleague))
	})
}

func TestAnOriginalWaitsForACopyThatIsMovedOnBeforeItLeaves(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1")
		m.disconnect()
		var grants []*wire.Grant
		for i, name := range []string{"shared", "archive", "between"} {
			grants = append(grants, &wire.Grant{Folder: &wire.Folder{Id: folderID + uint64(i), Name: name}, Permission: wire.Permission_WRITE})
		}
		m.SetFolders(grants)
		require.NoError(t, m.LearnSnapshot(folderID+2, func([]byte) (*wire.SnapshotReply, error) { return new(wire.SnapshotReply), nil }))
		m.moveOut("job/a1", "../between/a1.tmp", false)
		require.ErrorIs(t, m.tryRename("../between/a1.tmp", "../archive/a1", files.NoReplace), syscall.EXDEV)
		m.write("../archive/a1", "1")
		m.unlinkName("../between/a1.tmp")
		m.connectToBoth(wire.Permission_WRITE)
		time.Sleep(time.Minute)
		require.Equal(t, "1", colleague.read("job/a1"))
		m.archiveIsOpen.Store(true)
		require.NotContains(t, requireSame(m.member, colleague), "job/a1")
	})
}

func TestADeletionWaitsForItsBytesHoweverTheyCameToAnotherFolder(t *testing.T) {
	for way, move := range map[string]func(m *mover){
		"unread": func(m *mover) { m.write("../archive/a1", "1"); m.remove("job/a1") },
		"a copy of its copy": func(m *mover) {
			m.moveOut("job/a1", "../archive/first", false)
			m.write("../archive/second", m.read("../archive/first"))
			m.unlinkName("../archive/first")
		},
	} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				m, colleague := s.moverOf("a1")
				move(m)
				time.Sleep(time.Minute)
				require.Contains(t, colleague.tree(), "job/a1")
				m.archiveIsOpen.Store(true)
				require.NotContains(t, requireSame(m.member, colleague), "job/a1")
			})
		})
	}
}

func TestRemovingAnOriginalLeavesAnEditorStaleOnItsCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, _ := s.moverOf("a1")
		m.archiveIsOpen.Store(true)
		m.write("../archive/a1", m.read("job/a1"))
		m.wait()
		editor := m.as(newEditor())
		editor.read("../archive/a1")
		m.inArchive("a1", &wire.Op{Verb: wire.Op_WRITE, Content: &wire.Content{}})
		m.wait()
		m.open("../archive/a1", os.O_WRONLY|os.O_APPEND).write("more").close()
		m.remove("job/a1")
		editor.write("../archive/a1", "mine")
		time.Sleep(time.Minute)
		page, err := folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: archiveID})
		require.NoError(t, err)
		require.Contains(t, fmt.Sprint(page.Revisions), "conflict")
	})
}

func TestDeletionsStandAfterAMoveIsGivenUp(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1", "b2")
		m.archiveIsOpen.Store(true)
		manager := m.as(newEditor())
		time.Sleep(time.Second)
		require.ErrorIs(t, manager.tryRename("job", "../archive/job", files.NoReplace), syscall.EXDEV)
		manager.mkdir("../archive/job")
		colleague.write("job/new", "junk")
		settle(colleague, m.member)
		manager.remove("job/b2")
		manager.remove("job/new")
		settle(m.member, colleague)
		manager.remove("job/new")
		require.Equal(t, tree{"job": "/", "job/a1": "1"}, requireSame(m.member, colleague))
	})
}

func TestCopyingOneFileOutKeepsNoOtherThatHasBeenRead(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1")
		m.archiveIsOpen.Store(true)
		m.write("../archive/a1", m.read("job/a1"))
		colleague.write("job/new", "junk")
		settle(colleague, m.member)
		m.read("job/new")
		m.remove("job")
		require.Empty(t, requireSame(m.member, colleague))
	})
}
