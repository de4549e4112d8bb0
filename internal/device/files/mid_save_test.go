package files_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

var waysToSave = []string{"overwrite", "rename", "move away", "delete", "swap"}

// stepsToSave returns the calls of one save of doc.
func stepsToSave(editor *member, way, text string) []func() {
	var file *openFile
	create := func(name string) []func() {
		return []func(){func() { file = editor.open(name, overwrite).write(text) }, func() { file.close() }}
	}
	rename := func(from, to string, mode files.RenameMode) []func() {
		return []func(){func() { require.NoError(editor.t, editor.tryRename(from, to, mode)) }}
	}
	remove := func(name string) []func() { return []func(){func() { editor.remove(name) }} }
	temporary, backup := "doc.tmp"+text, "doc.bak"+text
	return map[string][]func(){
		"overwrite": create("doc"),
		"rename":    slices.Concat(create(temporary), rename(temporary, "doc", files.Replace)),
		"move away": slices.Concat(rename("doc", backup, files.Replace), create("doc"), remove(backup)),
		"delete":    slices.Concat(remove("doc"), create("doc")),
		"swap":      slices.Concat(create(temporary), rename(temporary, "doc", files.Exchange), remove(temporary)),
	}[way]
}

func TestAnEditorThatLosesARaceInMidSaveMakesOneCopy(t *testing.T) {
	for _, isNew := range []bool{true, false} {
		for _, second := range waysToSave {
			for _, third := range []string{"rename", "move away"} {
				for connectsAt := range len(stepsToSave(nil, second, "")) + len(stepsToSave(nil, third, "")) {
					t.Run(fmt.Sprint("new ", isNew, ", ", second, ", ", third, ", step ", connectsAt), func(t *testing.T) {
						inBubble(t, func(t *testing.T, s *servers) { requireOneCopy(s, isNew, second, third, connectsAt) })
					})
				}
			}
		}
	}
}

func requireOneCopy(s *servers, isNew bool, second, third string, connectsAt int) {
	a, b := s.join("a"), s.join("b")
	editor := a.as(newEditor())
	if isNew {
		require.ErrorIs(s.t, editor.look("doc"), os.ErrNotExist)
	} else {
		b.write("doc", "base")
		settle(b, a)
		editor.read("doc")
	}
	a.disconnect()
	b.write("doc", "theirs")
	b.wait()
	editor.write("doc", "1")
	for i, step := range slices.Concat(stepsToSave(editor, second, "2"), stepsToSave(editor, third, "3")) {
		if i == connectsAt {
			a.connect()
			time.Sleep(20 * time.Millisecond)
		}
		step()
	}
	time.Sleep(time.Minute)
	editor.write("doc", "4")
	require.Equal(s.t, []string{"4", "theirs"}, contents(requireSame(a, b)))
}
