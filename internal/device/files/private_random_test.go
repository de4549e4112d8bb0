package files_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/finished"
	"vouch/internal/sim/faultdisk"
)

// keeper works on ignored files, and does nothing that the manual says shares one.
type keeper struct {
	*member
	random  *rand.Rand
	editors map[string]files.Process // Each holds a secret that it read at that path.
	open    []*openFile
}

func pick[T any](random *rand.Rand, items ...T) T { return items[random.IntN(len(items))] }

func someDirectory(m *member, random *rand.Rand) string {
	directories := []string{"."}
	var walk func(string)
	walk = func(directory string) {
		for _, e := range m.list(directory) {
			if e.Attr.Mode.IsDir() {
				directories = append(directories, path.Join(directory, e.Name))
				walk(path.Join(directory, e.Name))
			}
		}
	}
	walk(".")
	slices.Sort(directories)
	return pick(random, directories...)
}

func somePath(m *member, random *rand.Rand) string {
	return path.Join(someDirectory(m, random), pick(random, "env", "a.key", "notes", "doc"))
}

// stays reports whether the device says that a path is ignored.
func (k *keeper) stays(name string) bool {
	listed, _ := k.Ignored("shared/" + name)
	return len(listed) == 1 && !listed[0].Directory && (listed[0].Why == "rule" || listed[0].Why == "unshared")
}

func (k *keeper) roll(choices int, what ...any) int {
	choice := k.random.IntN(choices)
	if *trace {
		k.t.Log(what, choice)
	}
	return choice
}

func (k *keeper) write(f *openFile) {
	_ = k.Write(k.t.Context(), f.process, f.handle, []byte("secret"), 0)
}

func (k *keeper) end(f *openFile, status finished.Status) {
	_ = k.Flush(f.handle, files.Closer{Process: f.process, Status: status})
	k.Release(f.handle)
	k.Forget(f.node, 1)
}

func (k *keeper) step(name string) {
	if !k.stays(name) {
		if f, err := k.tryOpen(name, os.O_RDWR|os.O_CREATE|os.O_EXCL); err == nil {
			if k.stays(name) {
				k.write(f)
			}
			k.end(f, finished.Status{})
		}
		return
	}
	other := path.Join(someDirectory(k.member, k.random), pick(k.random, "doc", "link"))
	switch k.roll(8, "step", name, other) {
	case 0, 1:
		editor := newEditor()
		if _, err := k.as(editor).tryRead(name); err == nil {
			k.editors[name] = editor
		}
	case 2:
		if f, err := k.tryOpen(name, os.O_RDWR); err == nil {
			k.open = append(k.open, f)
		}
	case 3:
		if f, err := k.tryOpen(name, overwrite); err == nil {
			k.write(f)
			k.end(f, finished.KilledBy(finished.Kill))
		}
	case 4:
		_ = k.tryLink(name, other)
	case 5:
		_ = k.tryRename(name, name+pick(k.random, "~", ".bak"), files.Replace)
	case 6:
		_ = k.Discard("shared/" + name)
	case 7:
		_ = k.tryRemoveAll(name)
	}
}

// save has an editor write its document, whatever has become of the path.
func (k *keeper) save(name string) {
	editor := k.as(k.editors[name])
	switch k.roll(3, "save", name) {
	case 0:
		editor.tryWrite(name, "secret")
	case 1:
		if editor.tryWrite(name+".tmp", "secret") {
			time.Sleep(pick(k.random, 0, time.Second))
			_ = editor.tryRename(name+".tmp", name, files.Replace)
		}
	case 2:
		_ = editor.tryRename(name, name+"~", files.Replace)
		editor.tryWrite(name, "secret")
	}
}

func (k *keeper) suffer() {
	switch k.roll(4, "suffer") {
	case 0:
		k.disconnect()
		return
	case 1:
		k.stop()
	case 2:
		k.kill()
	case 3:
		k.cutPower(faultdisk.LoseEverything)
		clear(k.editors)
	}
	k.open = nil
	k.comeBack()
}

// meddle is anything that a colleague may do.
func meddle(b *member, random *rand.Rand) {
	directory := func() string { return path.Join(someDirectory(b, random), pick(random, "private", "app", "work")) }
	switch random.IntN(8) {
	case 0:
		b.tryWrite(rulesName, pick(random, "", "other\n", "env\n*.key\n", "private/*\n/app/notes\n", "private/\nenv\n"))
	case 1:
		b.tryWrite(path.Join(someDirectory(b, random), rulesName), pick(random, "other\n", "*.key\nnotes\n"))
	case 2:
		_ = b.tryMkdir(directory())
	case 3:
		_ = b.tryRename(directory(), directory(), files.Replace)
	case 4:
		_ = b.tryRemoveAll(pick(random, directory(), somePath(b, random), rulesName))
	default:
		if name := somePath(b, random); b.tryWrite(name, "theirs") {
			_ = b.Accept("shared/" + name)
		}
	}
}

func TestNoByteWrittenOnlyToAnIgnoredFileIsInAnyRevision(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *servers, random *rand.Rand) { require.NoError(t, keepSecrets(t, s, random)) })
}

func TestNoByteWrittenOnlyToAnIgnoredFileIsInAnyRevisionWhateverToolsDo(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *servers, random *rand.Rand) {
		require.NoError(t, keepSecrets(t, s, random, (*keeper).useTool))
	})
}

// useTool runs a command line.
func (k *keeper) useTool(name string) {
	script, directory := k.as(newEditor()), func() string { return pick(k.random, "private", "app", "work") }
	defer ended.Store(script.process, true)
	pause := func() { time.Sleep(pick(k.random, 0, 0, 300*time.Millisecond)) }
	switch k.roll(12, "tool", name) {
	case 0:
		_ = script.tryRename(directory(), directory(), files.Replace)
	case 1, 2:
		sed, out := script.tool("sed"), path.Join(path.Dir(name), fmt.Sprint("out", k.random.Uint32()))
		if !k.stays(name) {
			return
		}
		if _, err := sed.tryRead(name); err == nil && sed.tryWrite(out, "secret") {
			sed.exit()
			pause()
			require.NoError(k.t, script.child().tryRename(out, name, files.Replace))
		}
	case 3:
		tar, project := script.tool("tar"), path.Join(path.Dir(name), fmt.Sprint("project", k.random.Uint32()))
		if tar.tryMkdir(project) == nil && tar.tryWrite(project+"/token", "secret") {
			pause()
			tar.write(project+"/"+rulesName, "token\n")
		}
		tar.exit()
	default:
		return
	}
	time.Sleep(time.Second) // A crash that undoes the command's last step leaves a plain copy.
}

func TestNoByteWrittenOnlyToAnIgnoredFileIsInAnyRevisionByLinksShellsOrUnsentRules(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *servers, random *rand.Rand) {
		require.NoError(t, keepSecrets(t, s, random, (*keeper).goRoundabout))
	})
}

// goRoundabout writes a secret whose privacy takes more than its name and the servers' rules to see.
func (k *keeper) goRoundabout(name string) {
	p, directory, fresh := k.program(), path.Dir(name), fmt.Sprint("fresh", k.random.Uint32())
	defer ended.Store(p.process, true)
	finish := func(f *openFile) {
		if k.write(f); k.random.IntN(2) == 0 {
			_ = k.Sync(f.handle)
		}
		k.end(f, finished.Status{})
	}
	switch k.roll(16, "roundabout", name, fresh) {
	case 0, 1:
		if link := path.Join(directory, fresh+".key"); k.tryLink(name, link) == nil && k.stays(link) {
			found, _ := k.Resolve("shared/" + link) // The kernel keeps what it looks up.
			defer k.Forget(found.Node, 1)
			if f, err := p.lookUp(link).tryOpen(link, pick(k.random, overwrite, os.O_WRONLY)); err == nil {
				finish(f)
			}
		}
	case 2:
		rules, err := p.tryOpen(path.Join(directory, rulesName), os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		if err != nil {
			return
		}
		rules.write("\n" + fresh + "\n").closeAndExit(k.random.IntN(2))
		time.Sleep(pick(k.random, 0, time.Second))
		if text, _ := k.tryRead(path.Join(directory, rulesName)); strings.Contains(text, fresh) {
			k.tryWrite(path.Join(directory, fresh), "secret")
		}
	case 3, 4:
		shell, isMatched := k.shell(), false
		defer shell.exit()
		if probe := path.Join(directory, fresh+".key"); path.Ext(name) == ".key" && k.tryWrite(probe, "") {
			isMatched = k.stays(probe)
		}
		if isMatched && !k.stays(name) && shell.child().tryRename(name, path.Join(directory, fresh), files.Replace) == nil {
			if f, err := shell.tryOpen(name, overwrite); err == nil {
				finish(f)
			}
		}
	case 5:
		if _, err := p.tryRead(name); err == nil && k.stays(name) {
			p.tryWrite(pick(k.random, name+".oQ3fz1A", path.Join(directory, fresh+".tmp")), "secret")
		}
	default:
		return
	}
	time.Sleep(time.Second)
}

// In each, an editor saves again and again by moving the file away, after a synced file has taken its ignored file's name.
func TestAnEditorThatMovesAwayASyncedFileStillKnowsThatItsTextIsPrivate(t *testing.T) {
	for _, seed := range []uint64{380, 523, 1109, 1318, 1815} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				s.seed = seed
				require.NoError(t, keepSecrets(t, s, rand.New(rand.NewPCG(seed, 0))))
			})
		})
	}
}

// keepSecrets returns an error if any left.
func keepSecrets(t *testing.T, s *servers, random *rand.Rand, also ...func(*keeper, string)) error {
	a, b := s.join("a"), s.join("b")
	b.write(rulesName, "env\n*.key\nprivate/*\n/app/notes\n")
	b.mkdir("private")
	b.mkdir("app")
	settle(b, a)
	k := &keeper{member: a, random: random, editors: map[string]files.Process{}}
	for range 150 {
		switch name, roll := somePath(a, random), random.IntN(40); {
		case roll < 16:
			k.step(name)
		case roll < 22 && len(k.editors) > 0:
			k.save(pick(random, slices.Sorted(maps.Keys(k.editors))...))
		case roll < 24 && len(k.open) > 0:
			k.write(k.open[0])
			k.end(k.open[0], finished.Status{})
			k.open = k.open[1:]
		case roll < 35:
			meddle(b, random)
		case roll < 36:
			k.suffer()
		default:
			a.connect()
			time.Sleep(pick(random, time.Second, 10*time.Second))
		}
		synctest.Wait()
		for _, step := range also {
			step(k, somePath(a, random))
			synctest.Wait()
		}
	}
	for _, f := range k.open {
		k.end(f, finished.Status{})
	}
	a.connect()
	time.Sleep(time.Minute)
	settle(a, b)
	require.NoError(t, a.Audit())
	if leaks := slices.DeleteFunc(s.story(), func(told string) bool { return !strings.Contains(told, "secret") }); len(leaks) > 0 {
		return fmt.Errorf("%q were published", leaks)
	}
	return nil
}
