package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProgramsWorkingCopyOfAnIgnoredFileStaysWhateverComesAfterItsReading(t *testing.T) {
	for name, between := range map[string]func(*member){
		"a stop":                         func(m *member) { m.stop(); m.comeBack() },
		"a kill":                         func(m *member) { m.kill(); m.comeBack() },
		"its deletion, and two restarts": func(m *member) { m.remove("a.key"); m.stop(); m.comeBack(); m.kill(); m.comeBack() },
		"a search": func(m *member) {
			search := m.program()
			for i := range 3000 {
				search.write(fmt.Sprint("private/", i), "x")
				search.read(fmt.Sprint("private/", i))
			}
		},
		"many programs": func(m *member) {
			for range 4000 {
				m.program().read("private/pay")
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				a.write("doc", "work")
				editor, other := a.program(), a.program()
				text := editor.read("a.key")
				other.read("doc")
				time.Sleep(time.Minute)
				between(a)
				a.as(editor.process).write("out.new", text)
				a.as(other.process).write("other.new", "work")
				requireNoLeak(a, b)
				require.Equal(t, "work", b.read("other.new"))
			})
		})
	}
}

func TestASecondSaveOfAnIgnoredFileStaysThoughItsDirectoryWasRenamed(t *testing.T) {
	for way, save := range waysToSaveAgain {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.mkdir("show")
				a.write("show/"+rulesName, "settings\n")
				time.Sleep(time.Minute)
				editor := a.program()
				editor.write("show/settings", "secret 1")
				save(editor, "show/settings", "secret 2")
				editor.write("show/doc", "first")
				settle(a, b)
				b.rename("show", "old")
				b.mkdir("show")
				settle(b, a)
				editor.write("show/settings", "secret 3")
				save(editor, "show/settings", "secret 4")
				editor.write("show/doc", "second")
				requireNoLeak(a, b)
				require.Equal(t, "second", b.read("show/doc"))
			})
		})
	}
}

func TestAProgramsNextSaveOfAFileThatWasAcceptedAndDeletedSyncs(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		exporter := a.program()
		exporter.write("report.key", "monday")
		a.write(rulesName, "*.o\n")
		time.Sleep(time.Minute)
		require.NoError(t, a.Accept("shared/report.key"))
		settle(a, b)
		b.remove("report.key")
		settle(b, a)
		exporter.write("report.key", "tuesday")
		time.Sleep(time.Minute)
		require.Equal(t, "tuesday", b.read("report.key"))
	})
}
