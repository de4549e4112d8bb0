package files_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestWhoeverReadsAFileAsItLosesItsNameOverwritesNothing(t *testing.T) {
	for _, opens := range []string{"before", "after", "after a listing", "long after a listing"} {
		for variant := range 8 {
			onDemand, deleted, slow := variant&1 != 0, variant&2 != 0, variant&4 != 0
			t.Run(fmt.Sprint(opens, ", on demand ", onDemand, ", deleted first ", deleted, ", slow ", slow), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					editor := a.as(newEditor())
					if onDemand {
						_, err := a.Evict("shared", nil)
						require.NoError(t, err)
					}
					if deleted {
						b.write("doc", "first")
						settle(b, a)
					}
					if a.disconnect(); deleted {
						a.remove("doc")
						time.Sleep(time.Second)
					}
					a.write("doc", "mine")
					b.write("doc", "theirs")
					b.wait()
					attr, err := a.Resolve("shared/doc")
					require.NoError(t, err)
					read := func() {
						handle, err := a.OpenFile(editor.process, attr.Node, os.O_RDONLY)
						require.NoError(t, err)
						a.Release(handle)
					}
					if opens == "before" {
						read()
					}
					a.connect()
					time.Sleep(100 * time.Millisecond)
					if strings.HasSuffix(opens, "a listing") {
						a.tree()
					}
					if strings.HasPrefix(opens, "long") {
						time.Sleep(time.Hour)
					}
					if opens != "before" {
						read()
					}
					if editor.write("doc.tmp", "mine, edited"); slow {
						time.Sleep(time.Second)
					}
					require.NoError(t, editor.tryRename("doc.tmp", "doc", files.Exchange))
					editor.remove("doc.tmp")
					settle(a, b)
					require.Subset(t, contents(b.tree()), []string{"mine, edited", "theirs"}, s.story())
				})
			})
		}
	}
}
