package files_test

import (
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

func withStaleEditor(s *servers) (a, b, editor *member) {
	a, b = s.join("a"), s.join("b")
	editor = a.as(newEditor())
	editor.write("f", "old")
	settle(a, b)
	b.play("r f;u f")
	settle(b, a)
	return a, b, editor
}

func TestAMixedPatchComesBackMarkedFromACrash(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := withStaleEditor(s)
		a.as(newEditor()).open("f", os.O_RDONLY)
		editor.open("f", os.O_WRONLY).write("P").sync().closeDuplicate()
		a.crash()
		require.ElementsMatch(t, []string{unread, "P" + unread[1:]}, contents(requireSame(a, b)))
		require.True(t, slices.ContainsFunc(s.revisions(), func(r *wire.Revision) bool { return strings.Contains(r.Doubt.GetReason(), doubt.Mixed) }))
	})
}

func TestAChangeOfModeLooksAgainForARepeatedPatch(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, _, editor := withStaleEditor(s)
		viewer := a.as(newEditor()).open("f", os.O_RDONLY)
		defer viewer.close()
		cached, err := a.stat("f")
		require.NoError(t, err)
		editor.play("p f;s")
		_, err = a.SetAttr(t.Context(), editor.pid(), cached.Node, files.Change{Mode: new(fs.FileMode(0o755))})
		require.ErrorIs(t, err, syscall.ESTALE)
	})
}
