package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
