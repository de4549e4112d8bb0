package files_test

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/report"
)

// TestTheRulesOfPrograms plays testdata/programs, which follows internal/device/programs/README.md. Each line there is one story:
//
//	WHO VERB ARGUMENTS; ... => VERDICT, ...
//
// WHO is colleague, person, client, time or a program, and sh/cat is a child of sh. This device has saved doc=original.
// The verdicts are all that a colleague has in the end, what is marked, and what is held here.
// Text that begins with "half" may be in a revision only if a verdict names it.
func TestTheRulesOfPrograms(t *testing.T) {
	names, err := filepath.Glob("testdata/programs/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	for _, name := range names {
		text, err := os.ReadFile(name)
		require.NoError(t, err)
		for i, line := range strings.Split(string(text), "\n") {
			if line != "" && line[0] != '#' {
				t.Run(path.Base(name)+":"+strconv.Itoa(i+1), func(t *testing.T) {
					inBubble(t, func(_ *testing.T, s *servers) { newScene(s).play(line) })
				})
			}
		}
	}
}

type scene struct {
	here, colleague *member
	programs        map[string]*actor
}

// actor is a program, and the one file that it has open.
type actor struct {
	*member
	status finished.Status
	file   *openFile
}

func newScene(s *servers) *scene {
	sc := &scene{here: s.join("a"), colleague: s.join("b"), programs: map[string]*actor{}}
	sc.here.write("doc", "original")
	sc.pass(time.Hour)
	return sc
}

func (sc *scene) pass(d time.Duration) {
	time.Sleep(d)
	settle(sc.here, sc.colleague)
}

func (sc *scene) play(story string) {
	t := sc.here.t
	events, want, isWhole := strings.Cut(story, " => ")
	require.True(t, isWhole, story)
	for event := range strings.SplitSeq(events, ";") {
		words := append(strings.Fields(event), "", "")
		do := sc.verbs(words[0], words[2], words[3])[words[1]]
		require.NotNil(t, do, event)
		do()
	}
	sc.pass(5 * time.Minute)
	require.ElementsMatch(t, strings.Split(want, ", "), sc.verdicts(), story)
	for _, revision := range sc.here.servers.story() {
		if strings.Contains(revision, "=half") {
			require.Contains(t, want, revision, story)
		}
	}
	require.NoError(t, sc.here.Audit())
}

func (sc *scene) verbs(who, name, text string) map[string]func() {
	a, b := sc.here, sc.colleague
	switch who {
	case "colleague":
		return map[string]func(){"saves": func() {
			editor := b.as(newEditor())
			_, _ = editor.tryRead(name) // It may be new.
			editor.write(name, text)
			sc.pass(time.Minute)
		}}
	case "person":
		return map[string]func(){
			"accepts":  func() { require.NoError(a.t, a.Accept(a.full(name))) },
			"discards": func() { require.NoError(a.t, a.Discard(a.full(name))) },
		}
	case "client":
		return map[string]func(){"crashes": func() { a.kill(); a.comeBack() }}
	case "time":
		return map[string]func(){"passes": func() {
			d, err := time.ParseDuration(name)
			require.NoError(a.t, err)
			time.Sleep(d)
		}}
	}
	p := sc.program(who)
	return map[string]func(){
		"reads":   func() { p.read(name) },
		"seeks":   func() { require.ErrorIs(a.t, p.look(name), os.ErrNotExist) },
		"saves":   func() { p.write(name, text) },
		"patches": func() { p.open(name, os.O_WRONLY).write(text).close() },
		"appends": func() { p.open(name, os.O_WRONLY|os.O_APPEND).write(text).close() },
		"moves":   func() { p.rename(name, text) },
		"deletes": func() { p.remove(name) },
		"feeds":   func() { producers.Store(sc.program(name).process, p.process) },
		"begins":  func() { p.file = p.open(name, overwrite).write(text) },
		"syncs":   func() { p.file.sync() },
		"closes":  func() { p.file.close(); p.file = nil },
		"dies":    func() { p.end(finished.KilledBy(finished.Kill)) },
		"exits": func() {
			code, err := strconv.Atoi(name)
			require.NoError(a.t, err)
			p.end(finished.ExitedWith(code))
		},
	}
}

func (sc *scene) program(name string) *actor {
	p := sc.programs[name]
	if p == nil {
		parent, command := path.Split(name)
		p = &actor{member: sc.here.as(newEditor()), status: finished.Status{Command: finished.Command{Name: command, Executable: command}}}
		if parent != "" {
			starter := sc.program(path.Clean(parent))
			p.member, p.status.Parent = starter.child(), finished.ID(starter.process)
		}
		sc.programs[name] = p
		fates.Store(p.process, p.status)
	}
	p.Core = sc.here.Core
	return p
}

func (p *actor) end(how finished.Status) {
	how.Command, how.Parent = p.status.Command, p.status.Parent
	if p.endWith(how); p.file != nil {
		p.file.end(files.Closer{Process: p.process, Status: how})
	}
}

func (sc *scene) verdicts() (all []string) {
	copies, marked := sc.colleague.Conflicts(), map[string]bool{}
	for _, revision := range sc.here.servers.revisions() {
		marked[string(revision.Place.Name)] = revision.Doubt != nil
	}
	for name, text := range sc.colleague.tree() {
		isMarked := marked[name]
		if slices.ContainsFunc(copies, func(c report.Conflict) bool { return c.Path == sc.here.full(name) }) {
			name = "conflict"
		}
		if all = append(all, name+"="+text); isMarked {
			all = append(all, name+" marked")
		}
	}
	for name := range sc.here.tree() {
		if sc.here.state(name) == "held" {
			all = append(all, name+" held")
		}
	}
	if all == nil {
		return []string{"nothing"}
	}
	return all
}
