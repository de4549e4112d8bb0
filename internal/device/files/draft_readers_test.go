package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// loseARace has an editor on a read doc while write saves it there, too late.
func loseARace(s *servers, write func(f *openFile, read func())) (a, b, editor *member) {
	a, b = s.join("a"), s.join("b")
	b.write("doc", "old text")
	settle(b, a)
	editor = a.as(newEditor())
	f := a.lingering().open("doc", os.O_RDWR).write("new")
	b.write("doc", "theirs")
	b.wait()
	write(f, func() { require.Equal(s.t, "new text", editor.read("doc")) })
	time.Sleep(time.Minute)
	return a, b, editor
}

func TestWhoeverReadsASaveBeforeItIsJudgedKnowsThatSave(t *testing.T) {
	for when, write := range map[string]func(*openFile, func()){
		"open":   func(f *openFile, read func()) { read(); f.close() },
		"closed": func(f *openFile, read func()) { f.close(); read() },
	} {
		for how, c := range map[string]struct {
			save func(editor *member)
			want []string
		}{
			"overwrite": {func(m *member) { m.write("doc", "newer text") }, []string{"newer text", "theirs"}},
			"replace":   {func(m *member) { m.replace("doc", "newer text") }, []string{"newer text", "theirs"}},
			"patch":     {func(m *member) { m.patchDoc(4, "n") }, []string{"new next", "new text", "theirs"}},
		} {
			t.Run(when+"/"+how, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b, editor := loseARace(s, write)
					c.save(editor)
					require.Equal(t, c.want, contents(requireSame(a, b)))
				})
			})
		}
	}
}

func TestWhoeverReadsHalfOfASaveDoesNotReplaceItsConflictCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := loseARace(s, func(f *openFile, read func()) { read(); f.write(" lines").close() })
		editor.write("doc", "newer text")
		require.Equal(t, []string{"new lines", "newer text", "theirs"}, contents(requireSame(a, b)))
	})
}
