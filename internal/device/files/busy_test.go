package files_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestABusyNewFileLeavesThoughItsJobKnowsIgnoredOnes(t *testing.T) {
	for name, save := range map[string]func(job *member, text string){
		"it has read one": func(job *member, text string) {
			job.read("a.key")
			job.open("doc", overwrite).write(text).sync().close()
		},
		"it renames one": func(job *member, text string) {
			job.open("project/build/doc", overwrite).write(text).sync().close()
			job.rename("project/build/doc", "doc")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				a.write("project/"+rulesName, "build/\n")
				time.Sleep(time.Minute)
				a.mkdir("project/build")
				job, before := a.program(), len(s.story())
				var want []string
				for i := range 30 {
					save(job, fmt.Sprint(i))
					if want = append(want, fmt.Sprint("doc=", i)); i == 3 {
						a.program().write("started", "yes")
						want = append(want, "started=yes")
					}
					time.Sleep(100 * time.Millisecond)
				}
				require.Contains(t, b.tree(), "doc")
				requireNoLeak(a, b)
				require.Equal(t, want, s.story()[before:])
			})
		})
	}
}

func TestACopyOfASecretThatAReaderRedactsGoesToQuarantine(t *testing.T) {
	for _, isTheSame := range []bool{true, false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := withSecrets(s)
			reader := a.program()
			for _, text := range []string{"secret", "redacted"} {
				reader.read("a.key")
				if reader.open("doc", overwrite).write(text).sync().close(); !isTheSame {
					reader = a.program()
				}
			}
			requireNoLeak(a, b)
			require.Equal(t, []string{"redacted"}, s.savesOfDoc())
			require.Equal(t, []string{"secret"}, a.quarantined())
		})
	}
}

func TestAReadersCopyOfASharedFileIsARevision(t *testing.T) {
	for source, isShared := range map[string]bool{"public": true, "a.key": false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := withSecrets(s)
			b.write("public", "text")
			settle(b, a)
			editor := a.program()
			editor.read("a.key")
			editor.read("public")
			editor.open("doc", overwrite).write(editor.read(source)).sync().close()
			editor.open("doc", overwrite).write("edited").sync().close()
			requireNoLeak(a, b)
			require.Equal(t, isShared, len(s.savesOfDoc()) == 2)
			require.Equal(t, isShared, len(a.quarantined()) == 0)
		})
	}
}

func TestAFsyncedSaveOfAReaderOutlastsWhateverFollowsIt(t *testing.T) {
	add := func(m *member) { m.open("doc", os.O_WRONLY|os.O_APPEND).write("+").close() }
	for name, c := range map[string]struct {
		next       func(*member)
		sent, kept []string
	}{
		"an edit":                   {func(m *member) { m.open("doc", os.O_WRONLY).write("FIRST").sync().close() }, []string{"FIRST"}, []string{"first"}},
		"a rename":                  {func(m *member) { m.write("sedAb12Cd", "next"); m.rename("sedAb12Cd", "doc") }, []string{"next"}, []string{"first"}},
		"additions":                 {func(m *member) { add(m); add(m) }, []string{"first++"}, nil},
		"an addition and a rewrite": {func(m *member) { add(m); m.write("doc", "next") }, []string{"next"}, []string{"first+"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				reader := a.program()
				reader.read("a.key")
				reader.open("doc", overwrite).write("first").sync().close()
				c.next(reader)
				requireNoLeak(a, b)
				require.Equal(t, c.sent, s.savesOfDoc())
				require.ElementsMatch(t, c.kept, a.quarantined())
			})
		})
	}
}

func TestACopyOfASecretThatAnotherProgramReplacesGoesToQuarantine(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		reader := a.program()
		reader.open("doc", overwrite).write(reader.read("a.key") + "secret").sync().close()
		a.program().write("doc", "work")
		requireNoLeak(a, b)
		require.Len(t, a.quarantined(), 1)
	})
}
