package files_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

// A play is a program's short list of steps, such as "mv d/A d/A~;w d/A". Before it, the program has read d/A, d/B
// and l/A, where l is a link to d, and a colleague has then taken steps of their own.

const unread = "UNREAD"

// resolve follows links as the kernel does, perhaps but for the last name.
func (m *member) resolve(name string, whole bool) string {
	if directory := path.Dir(name); directory != "." {
		name = path.Join(m.resolve(directory, true), path.Base(name))
	}
	attr, err := m.Resolve("shared/" + name)
	if err != nil {
		return name
	}
	defer m.Forget(attr.Node, 1)
	if !whole || attr.Mode.Type() != fs.ModeSymlink {
		return name
	}
	target, _ := m.Readlink(attr.Node)
	return m.resolve(path.Join(path.Dir(name), target), false)
}

// look is a program's lookup, as in stat and at the start of an open.
func (m *member) look(name string) error {
	return m.in(name, func(directory files.Node, base string) error {
		attr, _, err := m.LookupFor(m.pid(), directory, base, false)
		return m.forgetting(attr, err)
	})
}

// step takes one step, and returns what it read.
func (m *member) step(step, text string) (string, error) {
	words := strings.Fields(step)
	verb, names := words[0], words[1:]
	for i, name := range names {
		if verb != "sl" || i > 0 {
			names[i] = m.resolve(name, slices.Contains([]string{"w", "u", "r", "p"}, verb))
			_ = m.look(names[i])
		}
	}
	var err error
	switch verb {
	case "w", "u", "p":
		var f *openFile
		if f, err = m.tryOpen(names[0], map[bool]int{false: overwrite, true: os.O_WRONLY}[verb == "p"]); err == nil {
			f.write(map[string]string{"w": text, "u": unread, "p": "P"}[verb]).close()
		}
	case "r":
		return m.tryRead(names[0])
	case "stat":
	case "md":
		err = m.tryMkdir(names[0])
	case "mv":
		err = m.tryRename(names[0], names[1], files.Replace)
	case "x":
		err = m.tryRename(names[0], names[1], files.Exchange)
	case "ln":
		err = m.tryLink(names[0], names[1])
	case "sl":
		err = m.trySymlink(names[0], names[1])
	case "rm":
		err = m.tryRemoveAll(names[0])
	case "s":
		time.Sleep(3 * time.Second)
	default:
		m.t.Fatal("no such step:", step)
	}
	return "", err
}

// play reports whether the program read the colleague's content. Steps that fail are left out.
func (m *member) play(steps string) (hasRead bool) {
	for i, step := range strings.FieldsFunc(steps, func(r rune) bool { return r == ';' }) {
		text, _ := m.step(step, fmt.Sprintf("step %d of %s", i, m.name))
		hasRead = hasRead || text == unread
	}
	return hasRead
}

const (
	setting = "md d;md e;w d/A;w d/B;w e/A;sl d l"
	opening = "r d/A;r d/B;r l/A"
)

// stage plays before|theirs|mine, in which the first part is done on the program's own device, and may be left out.
func stage(s *servers, play string) (a, b *member, hasRead bool) {
	parts := strings.Split("|"+play, "|")
	parts = parts[len(parts)-3:]
	a, b = s.join("a"), s.join("b")
	b.play(setting)
	settle(b, a)
	a.play(parts[0])
	settle(a, b)
	program := a.as(newEditor())
	program.play(opening)
	b.play(parts[1])
	settle(b, a)
	hasRead = program.play(parts[2])
	time.Sleep(time.Minute)
	return a, b, hasRead
}

func requireUnreadKept(t *testing.T, s *servers, play string) {
	t.Helper()
	a, b, hasRead := stage(s, play)
	if got := requireSame(a, b); !hasRead {
		require.Contains(t, contents(got), unread, "%s left %v", play, got)
	}
}

// requireUndisturbed compares a play that has no colleague with the same on a device that is offline.
func requireUndisturbed(t *testing.T, s *servers, steps string) {
	t.Helper()
	a, b, _ := stage(s, "|"+steps)
	got := requireSame(a, b)
	require.Empty(t, b.Conflicts(), steps)
	a.as(newEditor()).play("rm l;rm d;rm e;rm f;s")
	for name := range a.tree() {
		_ = a.tryRemoveAll(name)
	}
	settle(a, b)
	a.disconnect()
	(&member{Core: a.Core, t: t, servers: s, name: "b"}).play(setting)
	a.as(newEditor()).play(steps)
	require.Equal(t, a.tree(), got, steps)
}

func eachPlay(t *testing.T, plays map[string]string, judge func(*testing.T, *servers, string)) {
	for name, play := range plays {
		t.Run(name, func(t *testing.T) { inBubble(t, func(t *testing.T, s *servers) { judge(t, s, play) }) })
	}
}

func TestAnAbortedSaveLeavesAProgramStale(t *testing.T) {
	eachPlay(t, map[string]string{
		"moved back":                     "u d/A|mv d/A d/A~;mv d/A~ d/A;w d/A",
		"and a pause":                    "u d/A|mv d/A d/A~;mv d/A~ d/A;s;w d/A",
		"and a deletion":                 "u d/A|mv d/A d/A~;mv d/A~ d/A;s;rm d/A",
		"twice":                          "u d/A|mv d/A d/A~;mv d/A~ d/A;mv d/A d/A~;w d/A;rm d/A~",
		"over the file that came back":   "u d/A|mv d/A d/A~;s;mv d/A~ d/A;s;w d/A",
		"linked back":                    "u d/A|mv d/A d/A.tmp;ln d/A.tmp d/A;rm d/A.tmp;s;w d/A",
		"by way of another name":         "u d/A|mv d/A d/A~;mv d/A~ d/C;mv d/C d/A;s;w d/A",
		"from a link that it never read": "u d/A|ln d/A d/C;rm d/A;mv d/C d/A;s;w d/A",
	}, requireUnreadKept)
}

func TestAProgramKnowsAMovedFileAfterItUsesTheOldName(t *testing.T) {
	eachPlay(t, map[string]string{
		"reads the new file":        "u d/A;mv d/A d/C;s;w d/A|r d/A;w d/C",
		"saves at the old path":     "u d/A;mv d/A d/C|w d/A;w d/C",
		"moves the directory":       "rm d/A;s;u d/A|mv d f;w f/A",
		"saves a directory anew":    "rm d/A;s;u d/A|mv d f;md d;w d/A;rm f",
		"exchanges the directories": "rm d/A;s;u d/A|x d e;w e/A",
	}, requireUnreadKept)
}

func TestAFileThatAColleaguePutsBehindAKnownPathIsTheirs(t *testing.T) {
	eachPlay(t, map[string]string{
		"swapped directories":           "u e/A|mv d f;mv e d|w d/A",
		"and two saves":                 "u e/A|mv d f;mv e d|w d/A;s;w d/A",
		"and a save by rename":          "u e/A|x d e|w d/A.tmp;mv d/A.tmp d/A;s;w d/A",
		"and a deletion":                "u e/A|x d e|rm d/A",
		"and only a save by rename":     "u e/A|mv d f;mv e d|w d/A.tmp;mv d/A.tmp d/A",
		"and only a move over it":       "u e/A|mv d f;mv e d|w d/C;s;mv d/C d/A",
		"moved there, and two saves":    "rm e/A;s;u e/A|mv d/A d/C;s;mv e/A d/A|w d/A;s;w d/A",
		"a retargeted link":             "u e/A;sl e l.tmp;mv l.tmp l|w l/A",
		"to the device's own file":      "u e/A|rm l;sl e l|w l/A;s;w l/A",
		"a link that is made again":     "u e/A;rm l;s;sl e l|w l/A.tmp;mv l/A.tmp l/A",
		"a link in the file's place":    "u e/A;rm d/A;sl ../e/A d/A|w d/A",
		"in its directory's place":      "u e/A;mv d f;sl e d|w d/A",
		"a directory in a link's place": "rm l;md l;u l/A|w l/A",
	}, requireUnreadKept)
}

func TestAStaleProgramOverwritesNothingByAnotherName(t *testing.T) {
	eachPlay(t, map[string]string{
		"a hard link":                  "u d/A|ln d/A d/C;w d/C",
		"that it patches":              "u d/A|ln d/A d/A.tmp;p d/A.tmp",
		"made through a changed link":  "u e/A;mv d f;sl e d|ln d/A d/C;w d/C",
		"after a link's former target": "u e/A;rm l;s;sl e l|w d/A;w l/A",
	}, requireUnreadKept)
}

func TestOneProgramAloneMayMoveAnything(t *testing.T) {
	eachPlay(t, map[string]string{
		"three moves":                  "w d/C;s;mv d/C d/tmp;mv d/A d/C;mv d/tmp d/A",
		"of a file that it never read": "w d/C;mv e/A d/sw;mv d/C e/A;mv d/sw d/C;w d/C",
		"an exchange":                  "w d/C;s;x d/A d/C;w d/C",
		"the other way":                "w d/C;s;x d/C d/A;w d/C",
		"after its own save":           "w d/A;w d/C;s;x d/A d/C;w d/C",
		"a link at a name it knew":     "w d/C;rm d/C;s;ln d/A d/C;rm d/A;w d/C",
		"directories, in mid-save":     "r e/A;mv d/A d/A.tmp;x d e;w e/A",
		"directories that it read":     "r e/A;x d e;w d/A;w e/A",
		"directories in three moves":   "r e/A;mv d f;mv e d;mv f e;w d/A;w e/A",
	}, requireUndisturbed)
}

func TestSwappingOwnAndNewerNamesByCommandsIsNoConflict(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("mine", "1")
		settle(a, b)
		b.write("theirs", "2")
		settle(b, a)
		a.play("mv mine tmp;mv theirs mine;mv tmp theirs")
		require.Equal(t, tree{"mine": "2", "theirs": "1"}, requireSame(a, b))
	})
}

func TestAProgramThatFoundNoFileReplacesNoneThatCameSince(t *testing.T) {
	for steps, want := range map[string][]string{
		"w f":                {unread, "step 0 of a"},
		"w f;s;w f":          {"step 2 of a", unread},
		"w f.tmp;mv f.tmp f": {unread, "step 0 of a"},
		"stat f;w f":         {unread, "step 1 of a"}, // As a library's move does.
		"stat f;stat f;w f":  {unread, "step 2 of a"}, // And its copy.
		"stat f;s;w f":       {"step 2 of a"},         // It took note of the file, and went on.
		"r f;w f":            {"step 1 of a"},
		"rm f":               nil,
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			program := a.as(newEditor())
			require.ErrorIs(t, program.look("f"), os.ErrNotExist)
			b.play("u f")
			settle(b, a)
			program.play(steps)
			require.ElementsMatch(t, want, contents(requireSame(a, b)), steps)
		})
	}
}

func TestAConflictCopyReplacesOnlyWhatItsMoverHasRead(t *testing.T) {
	for steps, kept := range map[string]bool{"": true, "r f": false} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			b.disconnect()
			a.write("f", "mine")
			b.write("f", "theirs")
			a.wait()
			b.connect()
			settle(b, a)
			tool := a.as(newEditor())
			tool.read("f")
			b.play("u f")
			settle(b, a)
			tool.play(steps)
			tool.rename(path.Base(a.Conflicts()[0].Path), "f")
			require.Equal(t, kept, slices.Contains(contents(requireSame(a, b)), unread), steps)
		})
	}
}

func TestADirectorySavedThroughAnIgnoredNameKeepsAColleaguesEdit(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		s.join("c").write(".vouchignore", "*.bak\n")
		requireUnreadKept(t, s, "u d/A|mv d d.bak;md d;w d/A;rm d.bak")
	})
}

var (
	colleagues = []string{
		"u d/A", "u d/A", "u d/A;mv d/A d/C", "u d/A;mv d/A e/C", "u d/A;mv d f", "rm d/A;s;u d/A", "mv d/A d/C;s;u d/A", "u d/B;mv d/B d/A",
		"mv d f;md d;u d/A;w d/B", "u d/A;mv d/A d/C;mv d/B d/A;mv d/C d/B", "u d/A;x d/A d/B", "u d/A;x d e",
	}
	fileNames      = strings.Fields("d/A d/A d/A l/A d/C d/C d/A.tmp d/A~ d/B e/A e/C f/A")
	directorySteps = []string{"mv d f", "mv f d", "md d", "x d e", "rm f"}
)

// drawSteps draws from steps that mostly succeed.
func drawSteps(random *rand.Rand) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	var steps []string
	for range 2 + random.IntN(6) {
		switch verb := pick(strings.Fields("w w w w mv mv mv mv x rm rm ln p r directory s")...); verb {
		case "directory":
			steps = append(steps, pick(directorySteps...))
		case "s":
			steps = append(steps, verb)
		case "mv", "x", "ln":
			steps = append(steps, verb+" "+pick(fileNames...)+" "+pick(fileNames...))
		default:
			steps = append(steps, verb+" "+pick(fileNames...))
		}
	}
	if pause := slices.Index(steps, "s"); pause > 0 { // A file that has come back may be deleted again.
		steps = append(steps[:pause], slices.DeleteFunc(slices.Clone(steps[pause:]), func(step string) bool { return strings.HasPrefix(step, "rm") })...)
	}
	return strings.Join(steps, ";")
}

func TestRandomPlaysDestroyNothingUnread(t *testing.T) {
	eachOfSeeds(t, 200, func(t *testing.T, s *servers, random *rand.Rand) {
		requireUnreadKept(t, s, colleagues[random.IntN(len(colleagues))]+"|"+drawSteps(random))
	})
}

func TestRandomPlaysWithoutAColleagueEndAsOnADisk(t *testing.T) {
	eachOfSeeds(t, 200, func(t *testing.T, s *servers, random *rand.Rand) {
		requireUndisturbed(t, s, "r e/A;"+drawSteps(random))
	})
}

func TestAStaleProgramsMovesReplaceNoneOfItsOwnFiles(t *testing.T) {
	for name, steps := range map[string]string{
		"one older file after another": "w d/C;w e/C;s;mv d/C d/A;s;mv d/A d/tmp;mv e/C d/A",
		"a save that it moved to keep": "w d/A;s;mv d/A d/C;w d/A",
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, _ := stage(s, "u d/A|"+steps)
				require.Subset(t, contents(requireSame(a, b)), []string{unread, "step 0 of a"})
			})
		})
	}
}

func TestASaveThatRendersForSecondsAfterMovingItsFileAwayShowsNoGap(t *testing.T) {
	for _, backup := range []string{"doc.bak", "doc~", "doc.ignored.tmp"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write(".vouchignore", "*.ignored.tmp\n")
			editor := a.as(newEditor())
			editor.write("doc", "first")
			settle(a, b)
			editor.rename("doc", backup)
			time.Sleep(4 * time.Second)
			require.Equal(t, "first", b.read("doc"), backup)
			editor.write("doc", "second")
			editor.remove(backup)
			settle(a, b)
			require.Equal(t, []string{"doc=first", "doc=second"}, slices.DeleteFunc(s.story(), func(told string) bool { return !strings.HasPrefix(told, "doc=") }))
			require.NotContains(t, s.story(), "-doc")
		})
	}
}
