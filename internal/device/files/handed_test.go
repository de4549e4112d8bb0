package files_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/doubt"
)

// handTo passes an open file to another process.
func (f *openFile) handTo(m *member) *openFile {
	f.closeDuplicate()
	f.m, f.process = m, m.process
	return f
}

func TestAWriteThroughAHandedFileIsJudgedByWhatThatHasShown(t *testing.T) {
	read := func(f *openFile) *openFile {
		text, err := f.readAll()
		require.NoError(f.m.t, err)
		f.m.NoteRead(f.process, f.handle, int64(len(text)))
		return f.seek(0)
	}
	for name, c := range map[string]struct {
		save func(client, service *member)
		want []string
	}{
		"read and patched": {func(c, s *member) { read(c.open("doc", os.O_RDWR).handTo(s)).write("T").close() }, []string{"Theirs"}},
		"only patched":     {func(c, s *member) { c.open("doc", os.O_RDWR).handTo(s).write("T").close() }, []string{"Theirs"}},
		"read and replaced": {func(c, s *member) {
			read(c.open("doc", os.O_RDWR).handTo(s)).write("THEIRS!").close()
		}, []string{"THEIRS!"}},
		"replaced for a client that has read": {func(c, s *member) {
			c.read("doc")
			c.open("doc", overwrite).handTo(s).write("THEIRS!").close()
		}, []string{"THEIRS!"}},
		"read only by the client": {func(c, s *member) {
			read(c.open("doc", os.O_RDWR)).handTo(s).write("old text").close()
		}, []string{"theirs", "old text"}},
		"replaced unread": {func(c, s *member) {
			c.open("doc", os.O_RDWR).handTo(s).write("old").write(" text").close()
		}, []string{"theirs", "old text"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "first")
				service := a.as(newEditor())
				a.as(newEditor()).open("doc", os.O_RDWR).handTo(service).write("F").close()
				settle(a, b)
				b.rewrite("doc", "theirs")
				settle(b, a)
				c.save(a.as(newEditor()), service)
				require.ElementsMatch(t, c.want, contents(requireSame(a, b)))
				if len(c.want) == 1 {
					require.Nil(t, s.revisions()[len(s.revisions())-1].Doubt)
				}
			})
		})
	}
}

func TestAStaleProgramsSaveThroughAHelperIsAConflictCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "first")
		editor := a.as(newEditor())
		editor.read("doc")
		settle(a, b)
		b.rewrite("doc", "theirs")
		settle(b, a)
		a.read("doc")
		editor.open("doc", os.O_WRONLY).handTo(a.as(newEditor())).write("first, edited").close()
		require.ElementsMatch(t, []string{"theirs", "first, edited"}, contents(requireSame(a, b)))
	})
}

func TestAStalePatchSwapsNoBytesBeneathAnotherWriter(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "the first")
		editor := a.as(newEditor())
		editor.read("doc")
		settle(a, b)
		b.rewrite("doc", "one of theirs")
		settle(b, a)
		reader := a.as(newEditor()).open("doc", os.O_RDWR).glance()
		editor.patchDoc(0, "O")
		text, err := reader.readAll()
		require.NoError(t, err)
		require.Equal(t, "One of theirs", text)
		reader.close()
		require.ElementsMatch(t, []string{"one of theirs", "One of theirs"}, contents(requireSame(a, b)))
		require.Equal(t, doubt.Mixed, s.revisions()[2].Doubt.GetReason())
	})
}
