package files_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAColleaguesRestoreIsUnreadThoughItsBytesWereOnceRead(t *testing.T) {
	for _, theirs := range []string{"u f", "w f;s;u f", "u f;s;mv f g;s;mv g f", "rm f;s;u f", "u g;s;mv g f"} {
		for _, mine := range []string{"r f;w f", "r f;w f;s;w f"} {
			for _, isAway := range []bool{false, true} {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					b.play("u f")
					settle(b, a)
					editor := a.as(newEditor())
					editor.play(mine)
					if settle(a, b); isAway {
						a.disconnect()
					}
					b.play(theirs)
					b.wait()
					a.connect()
					a.wait()
					editor.write("f", "again")
					require.ElementsMatch(t, []string{unread, "again"}, contents(requireSame(a, b)), "%s|%s, away: %v", mine, theirs, isAway)
				})
			}
		}
	}
}

func TestAProgramThatHoldsTheRestoredBytesIsCurrent(t *testing.T) {
	for _, between := range []string{"", "r f;w f"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.play("u f")
			settle(b, a)
			editor := a.as(newEditor())
			editor.read("f")
			b.play("w f;s;u f")
			settle(b, a)
			a.as(newEditor()).play(between)
			editor.write("f", "mine")
			require.Equal(t, tree{"f": "mine"}, requireSame(a, b))
		})
	}
}

func TestAStaleSaveThatNeverLeftTakesNoUnreadSaveWithIt(t *testing.T) {
	for _, end := range []string{"rm f", "mv f f.done", "mv f g", "mv f h;rm h", "rm f;md f", "sl g l;mv l f"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.write(rulesName, "*.done\n")
			b.play("w f;w g")
			settle(b, a)
			program := a.as(newEditor())
			program.read("f")
			b.play("u f")
			settle(b, a)
			program.write("f", "")
			program.play(end)
			time.Sleep(time.Minute)
			settle(a, b)
			require.Contains(t, contents(a.tree()), unread, end)
			require.Contains(t, contents(b.tree()), unread, end)
		})
	}
}

func TestAParentsReadDoesNotSpeakForAChildWhoseSaveLost(t *testing.T) {
	for loses, want := range map[bool][]string{true: {unread, "again"}, false: {"again"}} {
		for _, restarts := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, parent := s.join("a"), s.join("b"), newEditor()
				a.write("f", "first")
				settle(a, b)
				a.as(parent).read("f")
				child := a.as(parent).child().pid()
				if loses {
					a.disconnect()
				}
				a.as(child).play("w f;s")
				b.play("u f")
				if b.wait(); restarts {
					a.kill()
					a.start()
				}
				a.connect()
				settle(a, b)
				require.Equal(t, unread, a.as(parent).read("f"))
				a.as(child).write("f", "again")
				require.ElementsMatch(t, want, contents(requireSame(a, b)))
			})
		}
	}
}

func TestAProgramThatFoundNoFileRemovesNoneThatCameSince(t *testing.T) {
	for steps, isKept := range map[string]bool{
		"rm f;w f": true, "mv f f~;w f;rm f~": true, "w f.tmp;rm f;mv f.tmp f": true,
		"r f;rm f;w f": false, "stat f;s;rm f;w f": false, "mv f f.tmp;r f.tmp;rm f.tmp": false,
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			program := a.as(newEditor())
			program.play("stat f")
			b.play("u f")
			settle(b, a)
			program.play(steps)
			require.Equal(t, isKept, requireSame(a, b)["f"] == unread, steps)
		})
	}
}

func TestAnOldDescriptorDoesNotKeepAProgramStale(t *testing.T) {
	for hasOfficeLock, want := range map[bool]string{false: unread + "12", true: unread} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.play("w f")
			settle(b, a)
			program := a.as(newEditor())
			if hasOfficeLock {
				program.write(".~lock.f#", "")
			}
			old := program.open("f", os.O_RDWR)
			b.play("u f")
			settle(b, a)
			for _, line := range []string{"1", "2"} {
				program.write("f", program.read("f")+line)
				time.Sleep(3 * time.Second)
			}
			old.close()
			settle(a, b)
			require.Equal(t, want, b.read("f"))
			isMarked := func(r *wire.Revision) bool { return r.Device == "a" && r.Doubt.GetUnread() }
			require.Equal(t, !hasOfficeLock, slices.ContainsFunc(s.revisions(), isMarked), "the read may have been for a backup")
		})
	}
}
