package files_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/testbed/known"
)

// withShell is editors, of which one is a shell.
type withShell struct {
	editors
	shell files.Process
}

func (w withShell) Describe(p files.Process) (files.ProcessInfo, bool) {
	info, running := w.editors.Describe(p)
	info.IsShell = p == w.shell
	return info, running
}

// shell restarts the member, and returns it as a shell sees it.
func (m *member) shell() *member {
	m.stop()
	processes := withShell{editors{&m.servers.editors}, newEditor()}
	core, err := files.Open(files.Config{Disk: m.disk.Boot(), Memory: m.disk.Shm(), Remote: m, Processes: processes, Kernel: editors{}, Device: m.name, Random: m.servers.newRandom()})
	require.NoError(m.t, err)
	m.Core = core
	m.connect()
	m.wait()
	return m.as(processes.shell)
}

func TestNoDetourPublishesWhatIsKeptUnderAnIgnoredName(t *testing.T) {
	for name, detour := range map[string]func(a *member){
		"a synced file is moved away and made anew": func(a *member) {
			shell := a.shell()
			shell.child().rename("shared.key", "shared.key.old")
			shell.write("shared.key", "secret")
		},
		"a write through an ignored hard link": func(a *member) {
			require.NoError(a.t, a.tryLink("doc", "link.key"))
			a.write("link.key", "secret")
		},
		"a rewrite through an ordinary name": func(a *member) {
			a.write("own.key", "secre")
			sed := a.as(newEditor())
			sed.write("out", sed.read("own.key")+"t")
			a.wait()
			a.rename("out", "own.key")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("doc", "public")
				a.write("shared.key", "public")
				a.wait()
				a.write(rulesName, "*.key\n")
				a.wait()
				detour(a)
				var fault error
				if a.wait(); slices.Contains(s.contents(), "secret") {
					fault = errors.New("it was published")
				}
				known.Fails(t, "it was published", fault)
			})
		})
	}
}
