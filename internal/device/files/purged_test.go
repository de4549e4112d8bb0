package files_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

func (s *servers) purge(p *wire.Purge) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, commit := range s.meta.Apply(&wire.ShardCommand{Purge: &wire.PurgeCommand{Folder: folderID, Device: "ana" + wire.AdministratorSuffix, Purge: p}}).Commits {
		s.log = append(s.log, &wire.Update{Folder: folderID, Revisions: commit.Revisions})
	}
	close(s.changed)
	s.changed = make(chan struct{})
}

func (m *member) purgeOf(name string) *wire.Purge {
	info, err := m.Inspect("shared/" + name)
	require.NoError(m.t, err)
	outline := wire.Outline(info.Shown.Content.Size, info.Shown.Attributes.MtimeNs)
	return &wire.Purge{File: info.File, Paths: [][]byte{[]byte(name)}, TimeNs: time.Now().UnixNano(), Outlines: []uint64{outline}}
}

func (m *member) setHalfAside(name string) {
	m.open(name, overwrite).write("half").die()
	time.Sleep(time.Minute)
	require.Positive(m.t, m.Status().Quarantined)
}

func TestAnAbsentDeviceKeepsNothingOfAPurgedFile(t *testing.T) {
	for state, change := range map[string]func(m *member){
		"unchanged":     func(*member) {},
		"edited":        func(m *member) { m.write("pay", "edited") },
		"renamed":       func(m *member) { m.rename("pay", "wages") },
		"in quarantine": func(m *member) { m.setHalfAside("pay") },
		"being written": func(m *member) { m.open("pay", overwrite).write("half") },
	} {
		for _, by := range []string{"log", "snapshot"} {
			t.Run(state+"/"+by, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.write("pay", "figures")
					a.write("other", "work")
					settle(a, b)
					b.disconnect()
					s.purge(a.purgeOf("pay"))
					time.Sleep(time.Minute)
					change(b)
					if by == "snapshot" {
						s.meta.Apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: folderID, DropThrough: 3}})
					}
					b.connect()
					settle(a, b)
					require.Equal(t, tree{"other": "work"}, requireSame(a, b))
					require.Equal(t, tree{"other": "work"}, b.plainTree())
					require.Zero(t, b.Status().Quarantined)
					require.NoError(t, b.Audit())
				})
			})
		}
	}
}

func TestAPurgedFileIsNotSentAgainAfterARestore(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("first", "1")
		settle(a, b)
		restore := s.backUp()
		a.write("pay", "figures")
		a.write("other", "work")
		settle(a, b)
		a.disconnect()
		b.disconnect()
		restore()
		s.restored++
		s.meta.Fork(s.restored)
		s.purge(a.purgeOf("pay"))
		a.connect()
		a.wait()
		b.connect()
		settle(a, b)
		require.Equal(t, tree{"first": "1", "other": "work"}, requireSame(a, b))
		require.Nil(t, s.blocks[wire.Sum([]byte("figures"))])
		require.Empty(t, append(a.Status().Problems, b.Status().Problems...))
	})
}

func TestAnOldPurgeSparesALaterFilesQuarantine(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("pay", "figures")
		a.wait()
		s.purge(a.purgeOf("pay"))
		time.Sleep(time.Minute)
		a.write("pay", "new")
		a.setHalfAside("pay")
		a.loseIndex()
		a.comeBack()
		require.Equal(t, "new", a.read("pay"))
		require.Equal(t, 1, a.Status().Quarantined)
	})
}

func TestAPurgeFindsWhatWasSetAsideBeforeItsDirectoryMoved(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.mkdir("old")
		a.write("old/pay", "figures")
		a.setHalfAside("old/pay")
		a.rename("old", "new")
		a.wait()
		s.purge(a.purgeOf("new/pay"))
		a.wait()
		require.Empty(t, a.keptAside())
	})
}

func TestADeviceThatLostItsIndexWhileAwayKeepsOnlyItsOwnWorkAtAPurgedPath(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, c := s.join("a"), s.join("b"), s.join("c")
		c.disconnect()
		c.write("pay", "its own")
		time.Sleep(time.Minute)
		a.write("pay", "figures")
		settle(a, b)
		b.loseIndex()
		c.loseIndex()
		s.purge(a.purgeOf("pay"))
		time.Sleep(time.Minute)
		b.comeBack()
		c.comeBack()
		time.Sleep(time.Minute)
		require.Empty(t, b.keptAside())
		require.Empty(t, b.plainTree())
		require.Zero(t, b.bodyBytes())
		require.Equal(t, []string{"its own"}, c.quarantined())
	})
}

func TestAnEditThatWasInFlightAsTheIndexWasLostGoesWithItsPurgedFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("pay", "figures")
		a.wait()
		purge := a.purgeOf("pay")
		a.open("pay", overwrite).write("half")
		time.Sleep(time.Minute)
		a.kill()
		require.NoError(t, a.disk.Destroy("index"))
		s.purge(purge)
		a.comeBack()
		require.Empty(t, a.keptAside())
	})
}

func TestAPurgeThatIsRepeatedLateReachesWhatARestoreSetAside(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("first", "1")
		settle(a, b)
		restore := s.backUp()
		a.write("pay", "figures")
		settle(a, b)
		purge := a.purgeOf("pay")
		a.disconnect()
		b.disconnect()
		restore()
		s.restored++
		s.meta.Fork(s.restored)
		time.Sleep(time.Minute)
		b.connect()
		b.wait()
		b.write("pay", "new")
		b.setHalfAside("pay")
		require.ElementsMatch(t, []string{"figures", "half"}, b.quarantined())
		s.purge(purge)
		b.wait()
		require.Equal(t, []string{"half"}, b.quarantined())
		require.Equal(t, tree{"first": "1", "pay": "new"}, b.tree())
	})
}

func TestAPurgedDatabaseTakesItsJournalAlong(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("pay", "SQLite format 3\x00 and its pages")
		a.write("travel", "figures")
		a.write("travel-journal", "work")
		a.setHalfAside("travel-journal")
		a.write("pay-journal", "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"+strings.Repeat("figures", 200))
		s.purge(a.purgeOf("pay"))
		s.purge(a.purgeOf("travel"))
		a.wait()
		require.Equal(t, tree{"travel-journal": "work"}, a.tree())
		require.Equal(t, tree{"travel-journal": "half"}, a.keptAside())
	})
}

func TestADeviceWithUnsentWorkTakesThePurgeOfAFileThatItNeverKnew(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("notes", "first")
		settle(a, b)
		a.disconnect()
		a.write("mine", "work")
		b.write("notes", "second")
		b.write("pay", "figures")
		b.wait()
		s.purge(b.purgeOf("pay"))
		time.Sleep(time.Minute)
		missed, err := folder.Log(s.meta.View(), &wire.LogRequest{Folder: folderID, After: a.Cursor(folderID)})
		require.NoError(t, err)
		require.NoError(t, a.Learn(&wire.Update{Folder: folderID, Revisions: missed.Revisions}))
		a.connect()
		settle(a, b)
		require.Equal(t, tree{"notes": "second", "mine": "work"}, requireSame(a, b))
	})
}
