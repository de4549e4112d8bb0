package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/upkeep/setaside"
)

var waysToSaveAgain = map[string]func(m *member, name, text string){
	"overwriting": (*member).write,
	"renaming":    (*member).replace,
	"deleting first": func(m *member, name, text string) {
		_ = m.tryRemoveAll(name)
		m.open(name, overwrite).write(text).sync().close()
	},
	"moving away": func(m *member, name, text string) {
		_ = m.tryRename(name, name+"~", files.NoReplace)
		m.write(name, text)
		_ = m.tryRemoveAll(name + "~")
	},
}

func TestASaveThatIsHeldForWhatItWasMadeFromIsNeverDropped(t *testing.T) {
	for way, save := range waysToSaveAgain {
		for _, restarts := range []bool{false, true} {
			t.Run(way, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a := s.join("a")
					holdDoc(a)
					var saves []string
					for _, line := range []string{" one", " two", " three"} {
						editor := a.program()
						saves = append(saves, editor.read("doc")+line)
						save(editor, "doc", saves[len(saves)-1])
						if time.Sleep(time.Minute); restarts {
							a.stop()
							a.comeBack()
						}
						require.Equal(t, 1, a.Status().Held)
					}
					require.Equal(t, saves[:2], a.quarantined())
				})
			})
		}
	}
}

func TestOnlyFsyncedCopiesOfAHeldFileAreKeptWithoutBound(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		holdDoc(a)
		for range 1023 {
			_, err := a.Quarantine().KeepLink("shared/earlier", setaside.CopyReason, "copy")
			require.NoError(t, err)
		}
		for _, syncs := range []bool{false, false, true} {
			copier := a.program()
			text := copier.read("doc")
			preview := copier.open("preview", overwrite).write(text)
			if syncs {
				preview.sync()
			}
			preview.close()
			time.Sleep(time.Minute)
			a.remove("preview")
			time.Sleep(time.Minute)
			require.Len(t, a.items(), map[bool]int{false: 1024, true: 1025}[syncs])
		}
	})
}
