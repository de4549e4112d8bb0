package files_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProgramThatReadsAnOldDiskReplacesNoneOfItsDevicesLaterSaves(t *testing.T) {
	for _, c := range []struct{ queued, raced bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, editor := s.join("a"), newEditor()
				a.write("doc", "first")
				if a.wait(); c.queued {
					a.disconnect()
				}
				a.write("doc", "old")
				time.Sleep(time.Minute)
				backup := a.backUp()
				if c.queued {
					a.connect()
				}
				a.write("doc", unread)
				a.wait()
				a.kill()
				require.NoError(t, a.disk.Restore(backup))
				a.start()

				found, err := a.Resolve("shared/doc")
				require.NoError(t, err)
				if c.raced { // The save comes back between the lookup and the open.
					a.connect()
					a.wait()
				}
				f := &openFile{m: a, process: editor, node: found.Node}
				f.handle, err = a.OpenFile(editor, found.Node, os.O_RDONLY)
				require.NoError(t, err)
				text, err := f.readAll()
				require.NoError(t, err)
				require.Equal(t, "old", text)
				if f.close(); !c.raced {
					a.connect()
					a.wait()
				}
				a.as(editor).replace("doc", "mine")
				require.ElementsMatch(t, []string{unread, "mine"}, contents(requireSame(a)))
			})
		})
	}
}
