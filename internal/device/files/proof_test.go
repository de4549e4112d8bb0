package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/upkeep/wipe"
	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

func (s *servers) dropAllHistory() {
	s.mu.Lock()
	defer s.mu.Unlock()
	heads, err := folder.Heads(s.meta.View(), &wire.HeadsRequest{Folders: []uint64{folderID}})
	require.NoError(s.t, err)
	s.meta.Apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: folderID, DropThrough: heads.Heads[0].Seq}})
}

func (m *member) obeyWipe(order *wire.Wipe, reached bool) *wire.WipeReport {
	return m.Wipe(wipe.Servers{Remember: func(*wire.Wipe) {}, Prove: func(claim *wire.Claim) (*wire.Proof, bool) {
		if !reached {
			return nil, false
		}
		reply, err := folder.History(m.servers.meta.View(), &wire.HistoryRequest{Folder: claim.Folder, Claim: claim})
		require.NoError(m.t, err)
		return reply.Proof, true
	}}, order)
}

// awayWithLostWork leaves a device offline with the only copies of its own work and a colleague's.
func awayWithLostWork(s *servers, how string, edited ...string) *member {
	a, b := s.join("a"), s.join("b")
	a.mkdir("old")
	a.write("old/safe", "monday")
	a.write("edited", "monday")
	settle(a, b)
	goBack := s.backUp()
	a.mkdir("d")
	a.write("d/new", "tuesday")
	for _, name := range edited {
		a.write(name, "tuesday")
	}
	b.write("theirs", "tuesday")
	settle(a, b)
	time.Sleep(time.Minute)
	a.disconnect()
	b.disconnect()
	if how != "nothing" {
		goBack()
	}
	if how == "restore" {
		s.restored++
		s.meta.Fork(s.restored)
	}
	return a
}

func goOnWithout(s *servers) *member {
	c := s.join("c")
	for i := range 8 {
		c.write("log", fmt.Sprint(i))
		c.wait()
	}
	return c
}

func TestAWipeKeepsJustWhatTheServersLostAndTheFoundDeviceSendsIt(t *testing.T) {
	for _, how := range []string{"restore", "rollback"} {
		for _, dropped := range []bool{false, true} {
			t.Run(fmt.Sprint(how, "/", dropped), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a := awayWithLostWork(s, how, "edited")
					c := goOnWithout(s)
					if dropped {
						s.dropAllHistory()
					}
					report := a.obeyWipe(&wire.Wipe{Restored: s.restored}, true)
					require.Equal(t, tree{"d": "/", "d/new": "tuesday", "edited": "tuesday", "theirs": "tuesday"}, a.tree())
					require.EqualValues(t, 3, report.Kept)
					a.stop()
					a.start()
					a.connect()
					settle(a, c)
					require.Equal(t, tree{"old": "/", "old/safe": "monday", "d": "/", "d/new": "tuesday", "edited": "tuesday", "log": "7"}, requireSame(a, c))
					require.Equal(t, tree{"theirs": "tuesday"}, a.keptAside())
				})
			})
		}
	}
}

func TestAWipeWaitsForItsProofAndThenKeepsNothingThatAnOrderDropped(t *testing.T) {
	for _, restored := range []uint64{0, 1} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := awayWithLostWork(s, "nothing", "edited")
			c := goOnWithout(s)
			c.write("edited", "wednesday")
			c.remove("d")
			c.wait()
			s.purge(c.purgeOf("theirs"))
			s.dropAllHistory()
			before, order := a.tree(), &wire.Wipe{Restored: restored}
			require.Contains(t, a.obeyWipe(order, false).Failure, "yet to confirm")
			require.Equal(t, before, a.tree())
			require.Zero(t, a.obeyWipe(order, true).Kept)
			require.Empty(t, a.tree())
			time.Sleep(time.Minute)
			require.Empty(t, a.obeyWipe(order, false).Failure)
		})
	}
}

func TestADroppedHistoryHidesNoRollback(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := awayWithLostWork(s, "rollback")
		c := goOnWithout(s)
		s.dropAllHistory()
		a.connect()
		settle(a, c)
		require.Equal(t, tree{"old": "/", "old/safe": "monday", "d": "/", "d/new": "tuesday", "edited": "monday", "log": "7"}, requireSame(a, c))
		require.Equal(t, tree{"theirs": "tuesday"}, a.keptAside())
	})
}

func TestADroppedHistoryIsNoRollback(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := awayWithLostWork(s, "nothing")
		c := goOnWithout(s)
		for _, name := range []string{"old", "d", "edited", "theirs"} {
			c.remove(name)
		}
		c.wait()
		s.dropAllHistory()
		a.connect()
		settle(a, c)
		require.Equal(t, tree{"log": "7"}, requireSame(a, c))
		require.Empty(t, a.keptAside())
	})
}

func TestADeviceKeepsItsOwnWorkIfARollbackIsTooOldToTell(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := awayWithLostWork(s, "rollback")
		c := goOnWithout(s)
		s.ageHistory()
		a.connect()
		settle(a, c)
		require.Equal(t, tree{"old": "/", "old/safe": "monday", "edited": "monday", "log": "7"}, requireSame(a, c))
		require.Equal(t, tree{"d/new": "tuesday"}, a.keptAside())
	})
}

func TestALostIndexErasesNoPrivateFileThatEqualsARevision(t *testing.T) {
	for name, keep := range map[string]func(a *member){
		"moved": func(a *member) { a.rename("contract", "private/contract") },
		"copied": func(a *member) {
			a.write("private/contract", "signed")
			a.write("contract", "changed")
		},
		"copied to where a directory was": func(a *member) {
			a.mkdir("kept")
			a.wait()
			a.remove("kept")
			a.write("private/contract", "signed")
			a.write("contract", "changed")
		},
		"moved to where a directory was": func(a *member) {
			a.mkdir("kept")
			a.wait()
			a.remove("kept")
			a.rename("contract", "private/contract")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write(".vouchignore", "private/\n")
				a.write("contract", "signed")
				a.wait()
				a.mkdir("private")
				keep(a)
				a.wait()
				time.Sleep(time.Minute)
				a.rename("private", "kept")
				time.Sleep(time.Minute)
				a.loseIndex()
				a.comeBack()
				require.Equal(t, tree{"kept/contract": "signed"}, a.keptAside())
			})
		})
	}
}

func TestALostIndexKeepsNoOutdatedFileOfADirectoryThatWasMovedOrDeleted(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		for _, directory := range []string{"moved", "moved/in", "deleted", "deleted/in"} {
			a.mkdir(directory)
			a.write(directory+"/f", "monday")
		}
		settle(a, b)
		time.Sleep(time.Minute)
		a.loseIndex()
		b.rename("moved", "there")
		b.write("there/f", "tuesday")
		b.write("there/in/f", "tuesday")
		b.remove("deleted")
		b.wait()
		a.comeBack()
		settle(a, b)
		requireSame(a, b)
		require.Empty(t, a.keptAside())
	})
}

func TestAWipedDeviceRepeatsNoDeletionAfterALaterRestore(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("cut", "final")
		a.wait()
		goBack := s.backUp()
		a.write("approved", "final")
		a.remove("cut")
		a.wait()
		a.disconnect()
		a.obeyWipe(&wire.Wipe{}, true)
		goBack()
		s.restored++
		s.meta.Fork(s.restored)
		a.connect()
		b := s.join("b")
		settle(a, b)
		require.Equal(t, tree{"cut": "final"}, requireSame(a, b))
	})
}
