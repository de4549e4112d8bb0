package files_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

// stepAside has a colleague's file take the name "doc" while a's rename or creation waits. It returns a program that had read a's.
func stepAside(a, b *member, isNew bool) (editor *member) {
	editor = a.as(newEditor())
	if isNew {
		a.stallUploads()
		editor.write("doc", "first")
	} else {
		b.write("draft", "first")
		settle(b, a)
		a.stallUploads()
		editor.rename("draft", "doc")
	}
	editor.read("doc")
	time.Sleep(10 * time.Second)
	b.write("doc", "another file")
	time.Sleep(10 * time.Second)
	require.Equal(a.t, "another file", a.program().read("doc"))
	return editor
}

func TestAFileThatSteppedAsideTakesItsNameBackOnceThatIsFree(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		for name, c := range map[string]struct {
			free func(a, b *member)
			want tree
		}{
			"renamed": {func(_, b *member) { b.rename("doc", "theirs") }, tree{"doc": "second", "theirs": "another file"}},
			"deleted": {func(_, b *member) { b.remove("doc") }, tree{"doc": "second"}},
			"twice": {func(a, b *member) {
				for _, names := range [][2]string{{"doc", "theirs"}, {"theirs", "doc"}, {"doc", "theirs"}} {
					b.rename(names[0], names[1])
					time.Sleep(10 * time.Second)
					require.Equal(a.t, "another file", a.program().read(names[1]))
				}
			}, tree{"doc": "second", "theirs": "another file"}},
		} {
			t.Run(fmt.Sprint(name, ", new ", isNew), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					editor := stepAside(a, b, isNew)
					c.free(a, b)
					time.Sleep(10 * time.Second)
					require.Equal(t, "first", a.program().read("doc"))
					editor.replace("doc", "second")
					a.resumeUploads()
					require.Equal(t, c.want, smallFiles(a, b))
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}

func TestAFileThatTookItsNameBackIsNotReplacedByAReaderOfTheOther(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			stepAside(a, b, isNew)
			reader := a.as(newEditor())
			reader.read("doc")
			b.rename("doc", "theirs")
			time.Sleep(10 * time.Second)
			reader.replace("doc", "an edit of the other")
			a.resumeUploads()
			require.ElementsMatch(t, []string{"first", "another file", "an edit of the other"}, contents(smallFiles(a, b)))
		})
	}
}

func TestAFileStaysAsideWhileTheServersHaveAnotherUnderItsName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		stepAside(a, b, true)
		a.rename("doc", "theirs")
		time.Sleep(10 * time.Second)
		require.NotContains(t, a.tree(), "doc")
		a.resumeUploads()
		require.ElementsMatch(t, []string{"first", "another file"}, contents(smallFiles(a, b)))
	})
}

func TestAnAppendFollowsARenameOntoAnEqualFileThatWasDeletedAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("old", "first")
		settle(b, a)
		a.disconnect()
		b.rename("old", "new")
		b.wait()
		a.write("new", "first")
		a.remove("new")
		a.open("old", os.O_WRONLY|os.O_APPEND).write(", and more").close()
		a.connect()

		shown := requireSame(a, b)
		require.Contains(t, contents(shown), "first, and more")
		var fault error
		if shown["new"] != "first, and more" {
			fault = errors.New("the append is a conflict copy")
		}
		known.Fails(t, "conflict copy", fault)
	})
}

// smallFiles leaves out what stalled the uploads.
func smallFiles(a, b *member) tree {
	shown := requireSame(a, b)
	maps.DeleteFunc(shown, func(_, text string) bool { return len(text) > 100 })
	return shown
}
