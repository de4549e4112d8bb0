package files_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestADirectorySwapSparesWhatItsSuccessorNeverHad(t *testing.T) {
	// Each step is another program's. "make" begins the new directory, and "b" steps are a colleague's.
	const swap = "mv site old;mv new site;rm old"
	for steps, isKept := range map[string]bool{
		"make;b u site/d/f;" + swap:                                      true,
		"make;b u site/d/added;" + swap:                                  true,
		"make;b u site/d/f;r site/d/f;" + swap:                           true,
		"make;b u site/d/f;restart;" + swap:                              true,
		"make;b u site/d/f;mv site old;mv new site;restart;rm old":       true,
		"make;b u site/d/f;mv site old;crash;mv new site;rm old":         true,
		"make;b u site/d/f;" + swap + ";restart;s;rm old":                false,
		"make;b u site/d/f;mv site old;mv new site;later;restart;rm old": false,
		"make;b u site/d/f;exchange;rm new":                              true,
		"make;mv site old;mv new site;b u old/d/f;rm old":                true,
		"make;b u site/d/f;" + swap + ";s;rm old":                        false,
		"b u site/d/f;make;" + swap:                                      false,
		"make;b u site/d/f;mv site old;rm old":                           false,
		"make;b u site/d/f;mv site old;mv new site;later;rm old":         false,
		"make;b u site/d/f;mv site old;mv old site;rm site":              false,
		"md new;b u site/d/added;" + swap:                                false, // A spool is rotated.
		"make;exchange;b u site/d/added;rm site/d/added":                 false,
		"make;b u site/d/f;copy;" + swap + ";rm site/d/f":                false,
		"make;b u site/d/f;mv site old;later;mv new site;s;rm old":       false,
	} {
		t.Run(steps, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.play("md site;md site/d;w site/d/f")
				for step := range strings.SplitSeq(steps, ";") {
					time.Sleep(time.Second)
					settle(a, b, a)
					switch theirs, isTheirs := strings.CutPrefix(step, "b "); {
					case isTheirs:
						b.play(theirs)
					case step == "make":
						a.play("md new;md new/d;w new/d/f")
					case step == "copy":
						a.write("new/d/f", a.read("site/d/f"))
					case step == "exchange":
						require.NoError(t, a.tryRename("new", "site", files.Exchange))
					case step == "later":
						time.Sleep(2 * time.Hour)
					case step == "restart":
						a.startAgain()
					case step == "crash":
						a.crash()
					default:
						a.play(step)
					}
				}
				time.Sleep(time.Minute)
				require.Equal(t, isKept, slices.Contains(contents(requireSame(a, b)), unread))
			})
		})
	}
}

func TestADirectoryThatIsDeletedBeforeItsSuccessorComesKeepsAColleaguesEdit(t *testing.T) {
	eachWay(t, "the edit is only in history", func(_ *testing.T, s *servers, deletesFirst bool) bool {
		a, b := s.join("a"), s.join("b")
		a.play("md site;w site/f;s;md new;w new/f;s")
		settle(a, b)
		b.play("u site/f")
		settle(b, a)
		a.play(map[bool]string{false: "mv site old;mv new site;rm old", true: "rm site;s;mv new site"}[deletesFirst])
		time.Sleep(time.Minute)
		return !slices.Contains(contents(requireSame(a, b)), unread)
	})
}
