package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestADiscardedFileMarksNoSaveOnceItsLastGoodOneIsReplaced(t *testing.T) {
	for between, save := range map[string]func(a, b *member){
		"nothing":     func(_, _ *member) {},
		"a colleague": func(_, b *member) { b.write("doc", b.read("doc")+", and more") },
		"a swap": func(a, _ *member) {
			editor := a.program()
			editor.write("doc.tmp", editor.read("doc")[:1])
			require.NoError(a.t, editor.tryRename("doc.tmp", "doc", files.Exchange))
			editor.remove("doc.tmp")
		},
	} {
		t.Run(between, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("doc", "all of it")
				a.program().open("doc", overwrite).write("half").closeAndExit(1)
				a.wait()
				a.program().read("doc")
				require.NoError(t, a.Discard("shared/doc"))
				requireSame(a, b)
				save(a, b)
				requireSame(a, b)
				editor := a.program()
				editor.read("doc")
				editor.write("doc", "HALF")
				a.wait()
				require.Equal(t, between == "nothing", s.markOn("doc") != "")
			})
		})
	}
}
