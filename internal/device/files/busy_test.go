package files_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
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
			var fault error
			if len(a.quarantined()) == 0 {
				fault = errors.New("the first save is nowhere")
			}
			known.Fails(t, "is nowhere", fault)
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
