package files_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAFileThatSteppedAsideTakesItsNameBackOnceThatIsFree(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("draft", "first")
		settle(b, a)
		a.stallUploads()
		editor := a.as(newEditor())
		editor.rename("draft", "doc")
		editor.read("doc")
		time.Sleep(10 * time.Second)
		b.write("doc", "another file")
		time.Sleep(10 * time.Second)
		require.Equal(t, "another file", a.program().read("doc"))
		b.rename("doc", "theirs")
		time.Sleep(10 * time.Second)
		editor.replace("doc", "second")
		a.resumeUploads()

		shown := requireSame(a, b)
		require.Subset(t, contents(shown), []string{"second", "another file"})
		var fault error
		if shown["doc"] != "second" {
			fault = errors.New("the save is a conflict copy of the file that it was made from")
		}
		known.Fails(t, "conflict copy", fault)
	})
}
