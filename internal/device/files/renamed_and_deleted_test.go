package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASlowSaveByRenameIsInItsNamesHistoryThoughThatIsDeletedAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		editor := a.as(newEditor())
		editor.write("doc.tmp1", "text")
		time.Sleep(time.Second)
		editor.rename("doc.tmp1", "doc.bin")
		a.remove("doc.bin")
		require.Empty(t, requireSame(a))
		require.Equal(t, []string{"doc.tmp1=text", "doc.bin=text", "-doc.bin"}, s.story())
	})
}
