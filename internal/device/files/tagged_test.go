package files_test

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/report"
)

func TestAHeldFileIsSettledOnlyAsItWasShown(t *testing.T) {
	for name, change := range map[string]func(a *member){
		"held anew":     func(a *member) { a.program().open("doc", overwrite).write("another half").closeAndExit(1) },
		"patched":       func(a *member) { a.program().open("doc", os.O_WRONLY).write("THE").closeAndExit(0) },
		"being written": func(a *member) { a.program().open("doc", overwrite).write("a beginning") },
		"another file": func(a *member) {
			a.program().open("other", overwrite).write(halfWords).closeAndExit(1)
			a.wait()
			a.rename("other", "doc")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := withHeldText(s, halfWords)
				shown := func() report.Named { return report.Named{Path: "shared/doc", If: []string{a.Status().Problems[0].Tag}} }
				first := shown()
				change(a)
				a.wait()
				require.ErrorIs(t, a.AcceptIf(first), report.ErrChanged)
				require.ErrorIs(t, a.DiscardIf(first), report.ErrChanged)
				b := s.join("b")
				require.Equal(t, goodWords, b.read("doc"))
				switch name {
				case "held anew":
					require.NoError(t, a.AcceptIf(shown()))
					require.Equal(t, "another half", requireSame(a, b)["doc"])
				case "patched":
					require.NoError(t, a.DiscardIf(shown()))
					require.Equal(t, goodWords, requireSame(a, b)["doc"])
				}
			})
		})
	}
}

func afterARace(s *servers) (winner, loser *member, copied string) {
	winner, loser = s.join("a"), s.join("b")
	winner.mkdir("done")
	winner.write("doc", "draft")
	settle(winner, loser)
	loser.disconnect()
	for _, m := range []*member{loser.program(), winner.program()} {
		m.write("doc", m.read("doc")+" by "+m.name)
	}
	winner.wait()
	loser.connect()
	requireSame(winner, loser)
	return winner, loser, loser.Conflicts()[0].Path[len("shared/"):]
}

func TestAConflictCopyIsOnlyItsAuthorsWhoeverTouchesIt(t *testing.T) {
	for name, touch := range map[string]func(m *member, copied string){
		"a move": func(m *member, copied string) { m.rename(copied, "done/"+copied) },
		"a chmod": func(m *member, copied string) {
			require.NoError(m.t, m.setAttr(copied, files.Change{Mode: new(fs.FileMode(0o600))}))
		},
		"an edit": func(m *member, copied string) { m.write(copied, m.read(copied)+", with a note") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				winner, loser, copied := afterARace(s)
				touch(winner, copied)
				requireSame(winner, loser)
				require.False(t, winner.Conflicts()[0].Own)
				require.Equal(t, name != "an edit", loser.Conflicts()[0].Own)
			})
		})
	}
}

func TestChoosingAConflictCopyCoversOnlyWhatItLostToOrWasRead(t *testing.T) {
	for name, c := range map[string]struct{ savesAgain, isRead bool }{"as it was": {}, "saved again": {true, false}, "saved again and read": {true, true}} {
		t.Run(name, func(t *testing.T) {
			acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
				winner, loser, copied := afterARace(s)
				shown := loser.Conflicts()[0].Tag
				if c.savesAgain {
					winner.write("doc", "the second act")
				}
				settle(winner, loser)
				if interrupt(loser); c.isRead {
					loser.read("doc")
				}
				require.Equal(t, c.savesAgain, loser.Conflicts()[0].Tag != shown)
				loser.rename(copied, "doc")
				require.Equal(t, "draft by b", requireSame(loser, winner)["doc"])
				require.Equal(t, c.savesAgain && !c.isRead, winner.Status().Doubted == 1)
			})
		})
	}
}

func TestChoosingAConflictCopyAfterALostIndexCoversOnlyWhatWasRead(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		winner, loser, copied := afterARace(s)
		winner.write("doc", "the second act")
		settle(winner, loser)
		loser.kill()
		require.NoError(t, loser.disk.Destroy("index"))
		loser.comeBack()
		loser.wait()
		loser.rename(copied, "doc")
		settle(loser, winner)
		require.Equal(t, 1, winner.Status().Doubted)
	})
}
