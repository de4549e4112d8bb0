package files_test

import (
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

func TestADeletionNeverBeatsAMoveThatItHadNotSeen(t *testing.T) {
	for name, c := range map[string]struct {
		move, deletion string
		kept           []string
	}{
		"of the file":           {"mv in/d/f keep/f", "rm in", []string{"keep/f"}},
		"that it edited first":  {"mv in/d/f keep/f", "p in/d/f;s;rm in/d/f", []string{"keep/f"}},
		"of its directory":      {"mv in/d keep/d", "rm in", []string{"keep/d/f", "keep/d/empty", "keep/d/link"}},
		"of one further above":  {"mv in keep/in", "rm in/d", []string{"keep/in/d/f", "keep/in/d/empty", "keep/in/d/link"}},
		"of an empty directory": {"mv in/d/empty keep/empty", "rm in", []string{"keep/empty"}},
	} {
		for _, way := range []struct{ first, deleter string }{{"move", "b"}, {"deletion", "b"}, {"move", "a"}, {"deletion", "a"}} { // A copied state has its twin's name.
			first := way.first
			t.Run(name+", "+first+" first, by "+way.deleter, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					mover, deleter := s.join("a"), s.join(way.deleter)
					mover.play("md keep;md in;md in/d;md in/d/empty;w in/d/f;sl f in/d/link")
					settle(mover, deleter)
					late := map[string]*member{"move": deleter, "deletion": mover}[first]
					late.disconnect()
					mover.play(c.move + ";s")
					deleter.play(c.deletion + ";s")
					late.connect()
					got := requireSame(mover, deleter, s.join("c"))
					for _, name := range c.kept {
						require.Contains(t, got, name)
					}
					require.Empty(t, mover.Conflicts())
					deleter.remove("keep")
					require.NotContains(t, requireSame(deleter, mover), "keep", "one that has seen it stands")
				})
			})
		}
	}
}

func TestADeletionThatFollowsItsOwnDevicesMoveStands(t *testing.T) {
	for _, play := range []string{
		"mv in/d d;s;rm d/f", "mv in/d d;rm d/f", "rm in/d/f;mv in/d d", "rm in/d/f;s;mv in/d d", "mv in out;s;mv out in;s;rm in/d/f",
		"mv in/d d;s;rm d", "mv in/d/f f;s;mv f in/d/f;s;rm in", "mv in out;rm out/d",
	} {
		for _, isOffline := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.play("md in;md in/d;w in/d/f")
				if settle(a, b); isOffline {
					a.disconnect()
				}
				a.play(play + ";s")
				want := a.tree()
				a.connect()
				require.Equal(t, want, requireSame(a, b), play)
			})
		}
	}
}

func TestAMoveKeepsWhatTheServersHaveForgotten(t *testing.T) {
	for move, kept := range map[string]string{"mv in/d/f keep/f": "keep/f", "mv in/d keep/d": "keep/d/f", "mv in/d/f keep/f;s;mv keep/f g": "g"} {
		t.Run(move, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				mover, deleter := s.join("a"), s.join("b")
				mover.play("md keep;md in;md in/d;w in/d/f;sl f in/d/link")
				want := requireSame(mover, deleter)["in/d/f"]
				mover.disconnect()
				mover.play(move + ";s")
				deleter.play("rm in;s")
				deleter.wait()
				s.dropHistory()
				s.ageHistory()
				mover.connect()
				require.Equal(t, want, requireSame(mover, deleter, s.join("c"))[kept])
				require.Empty(t, mover.Conflicts())
			})
		})
	}
}

func TestAMoveKeepsWhatWasReadOfAForgottenTreeAndTellsOfTheRest(t *testing.T) {
	for _, listsFirst := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.studio(), s.joinAsIf("b", hugeFolder)
			frame := b.read("shots/7/7")
			b.requireError("kept", syscall.ENOENT)
			b.disconnect()
			b.rename("shots", "kept")
			a.remove("shots")
			a.wait()
			s.dropHistory()
			s.ageHistory()
			lacking := []string{"kept/7", "kept/7/0"}
			if listsFirst { // Otherwise the move may bring its own directory back before the list is made.
				require.NoError(t, b.snapshot(b.Core))
				lacking = append(lacking, "kept")
			}
			connectInTurn(b, a)
			settle(a, b)
			require.Equal(t, frame, a.read("kept/7/7"))
			for _, name := range lacking {
				require.Contains(t, b.told(), name)
			}
			require.NotContains(t, b.told(), "kept/7/7")
		})
	}
}

func TestAMoveSetsAsideAForgottenFileThatWasReadInPart(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("f", strings.Repeat("a", wire.BlockSize)+strings.Repeat("b", 3*wire.BlockSize)+"end")
		settle(a, b)
		b.keepOnDemand("f")
		b.open("f", os.O_RDONLY).glance().close()
		b.disconnect()
		b.play("mv f g;s")
		a.play("rm f;s")
		s.dropHistory()
		s.ageHistory()
		b.connect()
		time.Sleep(10 * time.Minute)
		require.Empty(t, requireSame(b, a))
		require.Contains(t, b.told(), "g")
		require.Len(t, b.items(), 1)
	})
}

func TestADeletionSparesWhatItsTwinHasMovedThoughItFollowsAMoveOfItsOwn(t *testing.T) {
	for _, steps := range []string{"mv in/d other;rm other/f;s", "mv in other;rm other/d/f;s"} {
		eachWay(t, "the file is only in history", func(_ *testing.T, s *servers, isTwin bool) bool {
			mover, deleter := s.join("a"), s.join(map[bool]string{false: "b", true: "a"}[isTwin])
			mover.play("md keep;md in;md in/d;u in/d/f")
			settle(mover, deleter)
			deleter.disconnect()
			mover.play("mv in/d keep/d;s")
			deleter.play(steps)
			deleter.connect()
			return !slices.Contains(contents(requireSame(mover, deleter)), unread)
		})
	}
}

func TestAMoveUndoesItsTwinsDeletionThatItLearnsOfFromAListOfFiles(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		mover, twin := s.join("a"), s.join("a")
		mover.play("md keep;md in;md in/d;u in/d/f")
		settle(mover, twin)
		mover.disconnect()
		mover.play("mv in/d keep/d;s")
		twin.play("rm in/d/f;s")
		s.snapshotByRevision(mover, func() {})
		mover.connect()
		require.Equal(t, unread, requireSame(mover, twin)["keep/d/f"])
	})
}

func TestADeletionHasNotSeenAMoveThatArrivesWhileItSettles(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.play("md d;w d/f")
		settle(a, b)
		b.as(newEditor()).remove("d/f")
		a.rename("d", "kept")
		time.Sleep(time.Minute)
		require.Contains(t, requireSame(a, b), "kept/f")
	})
}

func TestADeletionThatFollowsAMoveStandsThoughTheMoverHearsOfBothAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.play("md d;w d/f")
		settle(a, b)
		a.disconnect()
		a.rename("d", "e")
		request, err := a.NextCommit(t.Context())
		require.NoError(t, err)
		s.commit("a", request)
		a.FinishCommit(request, nil)
		b.wait()
		b.remove("e/f")
		b.wait()
		a.connect()
		require.Equal(t, tree{"e": "/"}, requireSame(a, b))
	})
}

func TestAnOpenFileComesBackWithItsDirectories(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.play("md jobs;md jobs/acme;w jobs/acme/notes")
		a.write("notes", "other")
		settle(a, b)
		open := a.as(newEditor()).open("jobs/acme/notes", os.O_RDWR)
		b.remove("jobs")
		settle(b, a)
		open.write("a whole day of work").close()
		require.Equal(t, tree{"notes": "other", "jobs": "/", "jobs/acme": "/", "jobs/acme/notes": "a whole day of work"}, requireSame(a, b))
	})
}

func TestARenamedConflictCopyIsNoLongerOne(t *testing.T) {
	for _, name := range []string{"conflict-of-interest", "kept (conflict from b)"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.disconnect()
			a.play("w f;s")
			b.play("w f")
			b.connect()
			settle(b, a)
			b.rename(path.Base(b.Conflicts()[0].Path), name)
			require.Len(t, requireSame(a, b), 2)
			require.Empty(t, append(a.Conflicts(), b.Conflicts()...), name)
		})
	}
}

func TestRacingChangesOfDifferentExtendedAttributesAreAllKept(t *testing.T) {
	for name, then := range map[string]string{"alone": "", "and an edit": "s;p f", "and a move and an edit": "s;mv f g;s;p g;s;mv g f"} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				node := func(m *member) files.Node {
					attr, err := m.Resolve("shared/f")
					require.NoError(t, err)
					return attr.Node
				}
				requireNames := func(want ...string) {
					requireSame(a, b)
					names, err := a.ListXattr(node(a))
					require.NoError(t, err)
					require.Equal(t, want, names)
				}
				a.write("f", "text")
				require.NoError(t, a.SetXattr(node(a), "user.old", []byte("0"), 0))
				settle(a, b)
				b.disconnect()
				require.NoError(t, a.SetXattr(node(a), "user.comment", []byte("1"), 0))
				require.NoError(t, b.SetXattr(node(b), "user.tags", []byte("2"), 0))
				require.NoError(t, b.RemoveXattr(node(b), "user.old"))
				b.play(then + ";s")
				b.connect()
				requireNames("user.comment", "user.tags")
				require.NoError(t, b.RemoveXattr(node(b), "user.comment"))
				requireNames("user.tags")
			})
		})
	}
}

func TestAFileThatAnOlderShardMadeALinkIsShownAsOne(t *testing.T) {
	for steps, want := range map[string]int{"": 1, "w f": 2} {
		inBubble(t, func(t *testing.T, s *servers) {
			s.meta.Format = 4
			a, b := s.join("a"), s.join("b")
			a.write("f", "text")
			settle(a, b)
			info, err := a.Inspect("shared/f")
			require.NoError(t, err)
			b.disconnect()
			b.play(steps)
			s.commit("c", &wire.CommitRequest{Folder: info.Folder, Ops: []*wire.Op{{
				Id: []byte("sixteen bytes id"), Verb: wire.Op_WRITE, File: info.File, Parent: info.Shown.Id, Kind: wire.Kind_SYMLINK,
				Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("f")}, Content: &wire.Content{LinkTarget: []byte("g")},
			}}})
			b.connect()
			got := requireSame(a, b)
			require.Equal(t, "->g", got["f"])
			require.Len(t, got, want)
		})
	}
}

func TestADirectorysMoveBringsBackNothingThatWasReplacedOrCameLater(t *testing.T) {
	for name, c := range map[string]struct {
		steps     string
		moverLate bool
		want      tree
	}{
		"a file that came and went": {"w d/lock;s;w d/lock;s;rm d/lock", false, tree{"e/f": "f", "e/g": "g"}},
		"a rename over another":     {"mv d/f d/g", false, tree{"e/g": "f"}},
		"a file written anew":       {"rm d/f;s;u d/f", false, tree{"e/f": unread, "e/g": "g"}},
		"before the move arrives":   {"rm d/f;s;u d/f", true, tree{"e/f": unread, "e/g": "g"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				mover, other := s.join("a"), s.join("b")
				mover.mkdir("d")
				mover.write("d/f", "f")
				mover.write("d/g", "g")
				settle(mover, other)
				late := map[bool]*member{false: other, true: mover}[c.moverLate]
				late.disconnect()
				mover.play("mv d e;s")
				other.play(c.steps + ";s")
				late.connect()
				c.want["e"] = "/"
				require.Equal(t, c.want, requireSame(mover, other))
			})
		})
	}
}

func TestADirectoryThatIsMadeAgainAtOnceRegainsNoFilesByAMove(t *testing.T) {
	for move, to := range map[string]string{"mv top moved": "moved/d/", "mv top/d top/e": "top/e/"} {
		for _, removal := range []string{"rm top/d", "rm top/d/sub/old;rm top/d/old;s;rm top/d"} {
			t.Run(move+"|"+removal, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.play("md top;md top/d;md top/d/sub;w top/d/old;w top/d/sub/old")
					settle(b, a)
					b.disconnect()
					b.play(removal + ";md top/d;w top/d/new")
					a.play(move)
					a.wait()
					b.connect()
					requireSame(a, b)
					require.Equal(t, []string{to + "new"}, a.names(to))
				})
			})
		}
	}
}
