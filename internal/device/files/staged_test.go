package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADirectoryThatLeavesAnIgnoredNameShowsWithAllItsFiles(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write(".vouchignore", "*.tmp\n*.key\n")
			settle(a, b)
			a.disconnect()
			a.connectWithoutUploads()
			a.mkdir("shot.tmp")
			a.mkdir("shot.tmp/sub")
			a.write("shot.tmp/private.key", "secret")
			for i := range 3 {
				a.write(fmt.Sprint("shot.tmp/sub/", i), noise(byte(i), 2*megabyte))
			}
			a.rename("shot.tmp", "shot")
			time.Sleep(time.Minute)
			require.NotContains(t, b.tree(), "shot")
			require.Contains(t, a.tree(), "shot/sub/2")
			if crashes {
				a.kill()
				a.start()
			}
			a.resumeUploads()
			settle(a, b)
			want := a.tree()
			delete(want, "shot/private.key")
			require.Len(t, want, 6)
			require.Equal(t, brief(want), brief(b.tree()))
			require.Equal(t, "shot/", s.story()[len(s.story())-1])
			require.NoError(t, a.Audit())
		})
	}
}
