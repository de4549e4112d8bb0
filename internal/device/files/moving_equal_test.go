package files_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestAMoveOntoAnEqualFileOutlastsThatOnesDeletion(t *testing.T) {
	for _, renames := range []bool{true, false} {
		for _, deletesFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(renames, "/", deletesFirst), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					m, colleague := s.moverOf("a1")
					m.archiveIsOpen.Store(true)
					m.write("../archive/a1", "1")
					m.wait()
					duplicate, err := m.Inspect("archive/a1")
					require.NoError(t, err)
					m.disconnect()
					mv := m.as(newEditor())
					if renames {
						require.ErrorIs(t, mv.tryRename("job/a1", "../archive/a1", files.Replace), syscall.EXDEV)
						mv.unlinkName("../archive/a1")
					}
					mv.write("../archive/a1", mv.read("job/a1"))
					mv.unlinkName("job/a1")
					if !deletesFirst {
						m.connectToBoth(wire.Permission_WRITE)
						m.wait()
						m.disconnect()
					}
					s.meta.Commit(archiveID, "b", &wire.Op{Id: []byte("a stale deletion"), Verb: wire.Op_DELETE, File: duplicate.File, Parent: duplicate.Shown.Id, Place: duplicate.Shown.Place})
					m.connectToBoth(wire.Permission_WRITE)
					settle(m.member, colleague)
					require.Equal(t, "1", m.read("../archive/a1"))
					require.NotContains(t, colleague.tree(), "job/a1")
					require.NoError(t, m.Audit())
				})
			})
		}
	}
}

func TestAMoveOntoAnEqualFileCountsThoughItsCopyEndsAfterItsDeletion(t *testing.T) {
	for name, move := range map[string]func(mv *member, text string){
		"not begun": func(mv *member, text string) {
			mv.unlinkName("job/a1")
			mv.write("../archive/a1", text)
		},
		"still open": func(mv *member, text string) {
			copied := mv.open("../archive/a1", overwrite).write(text)
			mv.unlinkName("job/a1")
			time.Sleep(100 * time.Millisecond)
			copied.close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				m, colleague := s.moverOf("a1")
				m.archiveIsOpen.Store(true)
				m.write("../archive/a1", "1")
				m.wait()
				duplicate, err := m.Inspect("archive/a1")
				require.NoError(t, err)
				mv := m.as(newEditor())
				move(mv, mv.read("job/a1"))
				m.wait()
				s.meta.Commit(archiveID, "b", &wire.Op{Id: []byte("a stale deletion"), Verb: wire.Op_DELETE, File: duplicate.File, Parent: duplicate.Shown.Id, Place: duplicate.Shown.Place})
				m.disconnect()
				m.connectToBoth(wire.Permission_WRITE)
				settle(m.member, colleague)
				require.Equal(t, "1", m.read("../archive/a1"))
				require.NotContains(t, colleague.tree(), "job/a1")
				require.NoError(t, m.Audit())
			})
		})
	}
}

func TestAMoveOntoAnEqualFileStopsNoEditNorItsMoversOwnDeletion(t *testing.T) {
	for _, next := range []string{"a colleague's edit", "its mover's deletion"} {
		t.Run(next, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				m, colleague := s.moverOf("a1")
				m.archiveIsOpen.Store(true)
				m.write("../archive/a1", "1")
				m.wait()
				duplicate, err := m.Inspect("archive/a1")
				require.NoError(t, err)
				m.disconnect()
				mv := m.as(newEditor())
				mv.write("../archive/a1", mv.read("job/a1"))
				mv.unlinkName("job/a1")
				if time.Sleep(time.Second); next == "its mover's deletion" {
					mv.unlinkName("../archive/a1")
				}
				m.connectToBoth(wire.Permission_WRITE)
				settle(m.member, colleague)
				if next == "its mover's deletion" {
					_, err := m.tryRead("../archive/a1")
					require.ErrorIs(t, err, syscall.ENOENT)
					return
				}
				outcomes, _ := s.meta.Commit(archiveID, "b", &wire.Op{
					Id: []byte("a stale emptying"), Verb: wire.Op_WRITE, File: duplicate.File, Parent: duplicate.Shown.Id, Place: duplicate.Shown.Place,
					Attributes: duplicate.Shown.Attributes, Content: new(wire.Content),
				})
				require.Equal(t, wire.Outcome_APPLIED, outcomes[0].Result)
			})
		})
	}
}

func TestAnOriginalGoesIfItsWaitingCopyIsDeletedOrSavedAnew(t *testing.T) {
	for way, change := range map[string]func(m *member, name string){
		"deleted":    (*member).unlinkName,
		"saved anew": func(m *member, name string) { waysToSaveAgain["moving away"](m, name, "edited") },
	} {
		for _, name := range []string{".a1", "a1"} {
			t.Run(way+"/"+name, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					m, colleague := s.moverOf(name)
					m.archiveIsOpen.Store(true)
					mv := m.tool("mv")
					require.ErrorIs(t, mv.tryRename("job/"+name, "../archive/"+name, files.NoReplace), syscall.EXDEV)
					mv.write("../archive/"+name, mv.read("job/"+name))
					mv.unlinkName("job/" + name)
					change(m.member, "../archive/"+name)
					time.Sleep(time.Minute)
					require.Equal(t, tree{"job": "/"}, colleague.tree())
				})
			})
		}
	}
}

func TestAMovedFileIsNoNewsToThoseWhoReadWhatItReplaces(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, _ := s.moverOf("a1")
		m.archiveIsOpen.Store(true)
		m.write("../archive/final", "old")
		m.wait()
		m.tool("cp").read("../archive/final")
		time.Sleep(time.Second)
		mv := m.tool("mv")
		require.ErrorIs(t, mv.tryRename("job/a1", "../archive/final", files.Replace), syscall.EXDEV)
		mv.unlinkName("../archive/final")
		mv.write("../archive/final", mv.read("job/a1"))
		mv.unlinkName("job/a1")
		mv.exit()
		m.wait()
		m.shell().write("../archive/final", "third")
		m.wait()
		time.Sleep(time.Minute)
		require.Zero(t, m.Status().Conflicts)
	})
}

// restartMachine empties its memory. The client has ended.
func (m *mover) restartMachine() {
	m.outside, m.boots = faultdisk.New(faultdisk.Memory(), 1), m.boots+1
	m.start()
	m.connectToBoth(wire.Permission_WRITE)
}

// equalOutlastsAStaleDeletion plays some steps once job/a1 has an equal in the archive, which a colleague deletes without having heard of them.
func (s *servers) equalOutlastsAStaleDeletion(t *testing.T, steps func(*mover)) bool {
	m, colleague := s.moverOf("a1")
	m.archiveIsOpen.Store(true)
	m.write("../archive/a1", "1")
	m.wait()
	m.restart()
	duplicate, err := m.Inspect("archive/a1")
	require.NoError(t, err)
	steps(m)
	m.wait()
	s.meta.Commit(archiveID, "b", &wire.Op{Id: []byte("a stale deletion"), Verb: wire.Op_DELETE, File: duplicate.File, Parent: duplicate.Shown.Id, Place: duplicate.Shown.Place})
	m.disconnect()
	m.connectToBoth(wire.Permission_WRITE)
	settle(m.member, colleague)
	require.NoError(t, m.Audit())
	return m.program().finds("../archive/a1")
}

func TestAMoveOntoAnEqualFileCountsThoughThePowerFailsBeforeItsDeletion(t *testing.T) {
	eachWay(t, "the file is only in history", func(t *testing.T, s *servers, losesPower bool) bool {
		return !s.equalOutlastsAStaleDeletion(t, func(m *mover) {
			m.program().read("job/a1")
			m.program().read("../archive/a1")
			if losesPower {
				m.cutPower(faultdisk.LoseEverything)
				m.restartMachine()
			}
			m.program().unlinkName("job/a1")
		})
	})
}

func TestAMoveOntoAnEqualFileCountsThoughNothingTiesItsSteps(t *testing.T) {
	read := func(m *mover, name string) string { return m.program().read(name) }
	remove := func(m *mover, name string) { m.program().unlinkName(name) }
	for name, c := range map[string]struct {
		steps  func(m *mover)
		isMove bool
	}{
		"compared": {func(m *mover) { read(m, "job/a1"); read(m, "../archive/a1"); remove(m, "job/a1") }, true},
		"by a slow detour": {func(m *mover) {
			text := read(m, "job/a1")
			remove(m, "job/a1")
			m.wait()
			m.program().write("../archive/a1", text)
		}, true},
		"compared before a crash": {func(m *mover) {
			read(m, "job/a1")
			read(m, "../archive/a1")
			m.kill()
			m.restart()
			remove(m, "job/a1")
		}, true},
		"compared before the machine restarts": {func(m *mover) {
			read(m, "job/a1")
			read(m, "../archive/a1")
			m.stop()
			m.restartMachine()
			remove(m, "job/a1")
		}, true},
		"by a detour, with a restart": {func(m *mover) {
			text := read(m, "job/a1")
			m.restart()
			m.program().write("../archive/a1", text)
			remove(m, "job/a1")
		}, true},
		"only the original is read": {func(m *mover) { read(m, "job/a1"); remove(m, "job/a1") }, false},
		"only its equal is read":    {func(m *mover) { read(m, "../archive/a1"); remove(m, "job/a1") }, false},
		"nothing is deleted":        {func(m *mover) { read(m, "job/a1"); m.program().write("../archive/a1", read(m, "../archive/a1")) }, false},
		"the original is not read":  {func(m *mover) { remove(m, "job/a1"); m.wait(); m.program().write("../archive/a1", "1") }, false},
		"compared long ago": {func(m *mover) {
			read(m, "job/a1")
			read(m, "../archive/a1")
			time.Sleep(2 * time.Hour)
			remove(m, "job/a1")
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				require.Equal(t, c.isMove, s.equalOutlastsAStaleDeletion(t, c.steps))
			})
		})
	}
}
