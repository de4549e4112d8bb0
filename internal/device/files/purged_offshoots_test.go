package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAPurgeTakesADatabaseThatWasStillOpen(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, viewer := withViewer(s)
		b.write("db", databaseOf("new"))
		settle(b, a)
		require.Contains(t, a.tree(), "db (still open)")
		s.purge(b.purgeOf("db"))
		time.Sleep(time.Minute)
		viewer.seek(200).write("a commit").sync().close()
		require.Empty(t, requireSame(a, b))
		require.Empty(t, a.quarantined())
	})
}

func TestAPurgeTakesAQueuedEditThatHadLostARaceButNoFileOfItsOwn(t *testing.T) {
	for isEdit, left := range map[bool]int{true: 1, false: 2} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, editor := s.join("a"), s.join("b"), newEditor()
			if isEdit {
				b.write("doc", "secret")
				settle(b, a)
				a.as(editor).read("doc")
			}
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(1, 6*megabyte))
			a.as(editor).write("doc", "mine")
			time.Sleep(time.Second)
			b.write("doc", "theirs")
			time.Sleep(time.Minute)
			require.Len(t, a.tree(), 3)
			s.purge(b.purgeOf("doc"))
			time.Sleep(time.Minute)
			a.resumeUploads()
			require.Len(t, brief(requireSame(a, b)), left)
		})
	}
}

func TestNoUnsentTwinBringsAPurgedFileBack(t *testing.T) {
	saveAside := func(m *member, text string) {
		m.write("sedAb12Cd", text)
		m.rename("pay", "pay.bak")
		m.rename("sedAb12Cd", "pay")
	}
	for name, c := range map[string]struct {
		change      func(m *member)
		synced      tree
		quarantined int
	}{
		"a backup by renaming": {func(m *member) { saveAside(m, "clean") }, tree{}, 0},
		"a backup by copying":  {func(m *member) { m.write("pay~", m.read("pay")); m.write("pay", "clean") }, tree{}, 0},
		"a backup of an edit": {func(m *member) {
			m.write("pay", "figures, and more")
			time.Sleep(time.Minute)
			saveAside(m, "clean")
		}, tree{}, 1},
		"copies of an edit": {func(m *member) {
			for _, name := range []string{"pay", "pay.new", "tmp-pay", "pay-public"} {
				m.write(name, "clean")
			}
		}, tree{"pay.new": "clean", "tmp-pay": "clean", "pay-public": "clean"}, 0},
		"a copy that sounds like a backup": {func(m *member) { m.write("old-pay", m.read("pay")) }, tree{}, 1},
		"a backup that was deleted": {func(m *member) {
			saveAside(m, "clean")
			time.Sleep(time.Minute)
			m.remove("pay.bak")
		}, tree{}, 1},
		"a copy that was cleaned": {func(m *member) {
			m.write("mine", m.read("pay"))
			time.Sleep(time.Minute)
			m.write("mine", "clean")
		}, tree{"mine": "clean"}, 1},
		"a copy":                  {func(m *member) { m.write("mine", m.read("pay")) }, tree{}, 1},
		"a copy of a deleted one": {func(m *member) { m.write("mine", m.read("pay")); m.remove("pay") }, tree{}, 1},
		"a hard link":             {func(m *member) { require.NoError(m.t, m.tryLink("pay", "mine")) }, tree{}, 0},
		"other work":              {func(m *member) { m.write("pay.bak", "work") }, tree{"pay.bak": "work"}, 0},
	} {
		for _, by := range []string{"log", "snapshot"} {
			t.Run(name+"/"+by, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.write("pay", "figures")
					settle(a, b)
					b.disconnect()
					c.change(b)
					time.Sleep(time.Minute)
					s.purge(a.purgeOf("pay"))
					if by == "snapshot" {
						s.meta.Apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: folderID, DropThrough: 2}})
					}
					purgedAt := len(s.log)
					b.connect()
					settle(a, b)
					for _, update := range s.log[purgedAt:] {
						for _, r := range update.Revisions {
							require.NotEqual(t, uint64(len("figures")), r.Content.GetSize(), "history has it")
						}
					}
					require.Equal(t, c.synced, requireSame(a, b))
					require.Equal(t, c.synced, b.plainTree())
					require.EqualValues(t, c.quarantined, b.Status().Quarantined)
					require.NoError(t, b.Audit())
				})
			})
		}
	}
}
