package files_test

import (
	"cmp"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/report"
	"vouch/internal/sim/faultdisk"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random tests")
	trace     = flag.Bool("steps", false, "log every step of the random tests")
	seeds     = flag.Uint64("seeds", 0, "how many seeds each random test tries, instead of its usual number")
)

func eachSeed(t *testing.T, scenario func(t *testing.T, s *servers, random *rand.Rand)) {
	eachOfSeeds(t, 150, scenario)
}

func eachOfSeeds(t *testing.T, usual uint64, scenario func(t *testing.T, s *servers, random *rand.Rand)) {
	for seed := *firstSeed; seed < *firstSeed+cmp.Or(*seeds, usual); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, s *servers) {
				s.traced, s.seed = *trace, seed
				scenario(t, s, rand.New(rand.NewPCG(seed, 0)))
			})
		})
	}
}

// crowd is people changing one tree at random. It knows which of the contents
// that they wrote nobody has since replaced or deleted while looking at it.
type crowd struct {
	t       *testing.T
	random  *rand.Rand
	members []*member
	owed    map[string]bool
	written int
	blind   map[*member][]string // What each may have written over a file, or put in its place.
	// With unfinished set, some files stay open for a while, and some writers die.
	unfinished bool
	writers    map[*member][]*openFile
}

// name draws from few names, so that changes collide.
func (c *crowd) name(shown tree) string {
	if len(shown) > 0 && c.random.IntN(2) == 0 {
		return slices.Sorted(maps.Keys(shown))[c.random.IntN(len(shown))]
	}
	directories := []string{""}
	for _, name := range slices.Sorted(maps.Keys(shown)) {
		if shown[name] == "/" {
			directories = append(directories, name+"/")
		}
	}
	return directories[c.random.IntN(len(directories))] + string(rune('a'+c.random.IntN(4)))
}

func (c *crowd) text(m *member) string {
	c.written++
	return fmt.Sprintf("<%s %d>", m.name, c.written)
}

// act makes one change. No time passes and nothing is downloaded meanwhile, so sync changes nothing under it.
func (c *crowd) act(m *member) {
	synctest.Wait()
	m.WithoutDownloads(func() { c.change(m) })
}

func (c *crowd) change(m *member) {
	if c.blind == nil {
		c.blind = map[*member][]string{}
	}
	before := m.tree()
	name, other, text := c.name(before), c.name(before), c.text(m)
	var what string
	var err error
	save := func(name string, flags int) {
		var f *openFile
		if f, err = m.tryOpen(name, flags); err == nil {
			f.write(text).close()
		}
	}
	kinds := map[bool]int{false: 16, true: 21}[c.unfinished]
	switch c.random.IntN(kinds) {
	case 0, 1, 2:
		what = "write"
		save(name, overwrite)
	case 3:
		what = "append"
		save(name, os.O_WRONLY|os.O_APPEND)
	case 4:
		what = "replace"
		if save(name+".tmp", overwrite); err == nil {
			c.blind[m] = append(c.blind[m], text) // That was a write, even if the rename fails.
			err = m.tryRename(name+".tmp", name, files.Replace)
		}
	case 5, 6:
		what, err = "mkdir", m.tryMkdir(name)
	case 7, 8:
		what, err = "remove", m.tryRemoveAll(name)
	case 9, 10, 11:
		what, err = "rename", m.tryRename(name, other, files.Replace)
	case 12:
		what, err = "exchange", m.tryRename(name, other, files.Exchange)
	case 13:
		what, err = "symlink", m.trySymlink(text, name)
	case 14:
		what, err = "link", m.tryLink(name, other)
	case 15:
		mode := fs.FileMode(0o700 + c.random.IntN(8))
		what, err = "chmod", m.setAttr(name, files.Change{Mode: &mode})
	case 16, 17:
		what = "open"
		var f *openFile
		if f, err = m.tryOpen(name, []int{os.O_RDWR | os.O_CREATE, overwrite}[c.random.IntN(2)]); err == nil {
			c.writers[m] = append(c.writers[m], f)
		}
	default:
		what = c.continueWriting(m, text)
	}
	if *trace && err == nil {
		c.t.Logf("%s %s %q %q %s", m.name, what, name, other, text)
	}
	switch {
	case err != nil:
	case what == "rename", what == "link":
		c.blind[m] = append(c.blind[m], before[name])
	case what == "exchange":
		c.blind[m] = append(c.blind[m], before[name], before[other])
	case what == "open":
		c.blind[m] = append(c.blind[m], "")
	case strings.HasPrefix(what, "write"), what == "append" && slices.Contains(c.blind[m], before[name]):
		c.blind[m] = append(c.blind[m], text)
	}
	require.NoError(c.t, m.Audit())
	after := m.tree()
	for path, content := range before {
		if after[path] != content && content != "/" && !slices.Contains(contents(after), content) || what == "remove" && after[path] == "" ||
			after[path] != content && (what != "rename" && what != "exchange" || path == other && what == "rename") {
			delete(c.owed, content)
		}
	}
	for _, content := range after {
		if strings.HasSuffix(content, text) {
			c.owed[content] = true
			// An append through a handle that had lost its name: the longer content is owed instead.
			if what == "write and end" || what == "write and sync" {
				delete(c.owed, strings.TrimSuffix(content, text))
			}
		}
	}
}

func (c *crowd) continueWriting(m *member, text string) string {
	if len(c.writers[m]) == 0 {
		return "nothing"
	}
	i := c.random.IntN(len(c.writers[m]))
	f := c.writers[m][i]
	attr, err := m.GetAttr(f.node)
	require.NoError(c.t, err)
	f.seek(attr.Size).write(text)
	switch c.random.IntN(4) {
	case 0:
		f.sync()
		return "write and sync"
	case 1:
		f.die()
	default:
		f.close()
	}
	c.writers[m] = slices.Delete(c.writers[m], i, i+1)
	return "write and end"
}

// finishWriting closes what is open, and accepts or discards what is held.
func (c *crowd) finishWriting(m *member) {
	for _, f := range c.writers[m] {
		f.close()
	}
	c.writers[m] = nil
	// Each release lets sync move on, which may rename the other held files.
	for synctest.Wait(); m.Status().Held > 0; synctest.Wait() {
		problems := m.Status().Problems
		held := problems[slices.IndexFunc(problems, func(p report.Problem) bool { return strings.HasPrefix(p.Message, "held") })]
		if c.random.IntN(2) == 0 {
			require.NoError(c.t, m.Accept(held.Path))
		} else {
			require.NoError(c.t, m.Discard(held.Path))
		}
	}
}

func (c *crowd) requireConverged(s *servers) {
	for _, i := range c.random.Perm(len(c.members)) {
		synctest.Wait()
		c.finishWriting(c.members[i])
		c.members[i].connect()
		time.Sleep(time.Duration(c.random.IntN(5)) * time.Millisecond)
	}
	if *trace {
		c.t.Log("everyone connects")
	}
	shown := requireSame(c.members...)
	kept := contents(shown)
	for _, m := range c.members {
		kept = append(kept, m.quarantined()...)
	}
	for content := range c.owed {
		require.Contains(c.t, kept, content, "lost work")
	}
	ops := len(s.revisions())
	time.Sleep(time.Minute)
	require.Len(c.t, s.revisions(), ops, "commits go on")
	for _, m := range c.members {
		status := m.Status()
		expected := func(p report.Problem) bool {
			return c.unfinished && strings.Contains(p.Message, "came back and appended") || c.tellsOfBlindSave(m, p)
		}
		require.Len(c.t, slices.DeleteFunc(status.Problems, expected), status.Quarantined, m.name)
		require.True(c.t, c.unfinished || status.Quarantined == 0, "%s: %+v", m.name, status)
		require.Zero(c.t, status.Incoming+status.Repaired+status.Open, "%s: %+v", m.name, status)
		require.Equal(c.t, modes(c.members[0], shown), modes(m, shown))
	}
}

// tellsOfBlindSave reports whether a problem tells m, as its loser, of a colleague who has changed that very file without reading it.
func (c *crowd) tellsOfBlindSave(m *member, p report.Problem) bool {
	content := m.tree()[strings.TrimPrefix(p.Path, "shared/")]
	isInIt := func(saved string) bool { return saved == content || saved != "" && strings.Contains(content, saved) }
	return slices.ContainsFunc(c.members, func(author *member) bool {
		return author != m && slices.ContainsFunc(c.blind[author], isInIt) &&
			strings.HasPrefix(p.Message, fmt.Sprintf("%s's save is doubted, because it replaced a save by %s that", author.name, m.name))
	})
}

func modes(m *member, of tree) map[string]fs.FileMode {
	found := map[string]fs.FileMode{}
	for name := range of {
		attr, _ := m.stat(name)
		found[name] = attr.Mode
	}
	return found
}

func TestRandomChangesConverge(t *testing.T) { testRandomChanges(t, false) }

func TestRandomChangesWithUnfinishedSavesConverge(t *testing.T) { testRandomChanges(t, true) }

func testRandomChanges(t *testing.T, unfinished bool) {
	eachSeed(t, func(t *testing.T, s *servers, random *rand.Rand) {
		c := &crowd{
			t: t, random: random, members: []*member{s.join("A"), s.join("B"), s.join("C")}, owed: map[string]bool{},
			unfinished: unfinished, writers: map[*member][]*openFile{},
		}
		for range 3 {
			for _, m := range c.members {
				if random.IntN(4) > 0 {
					m.disconnect()
				}
			}
			for range 10 + random.IntN(40) {
				m := c.members[random.IntN(len(c.members))]
				c.act(m)
				event := random.IntN(40)
				if *trace && event <= 12 {
					t.Logf("event %d on %s", event, m.name)
				}
				switch event {
				case 0, 1, 2, 3:
					time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
				case 4, 5, 6, 7:
					time.Sleep(time.Millisecond)
				case 8:
					m.connect()
				case 9:
					m.disconnect()
				case 10:
					c.writers[m] = nil
					m.kill()
					m.start()
				case 11:
					c.finishWriting(m)
					time.Sleep(3 * time.Second) // Long enough for every save to be durable.
					m.cutPower(faultdisk.LoseSome)
					m.start()
				case 12:
					m.disconnect()
					require.NoError(t, m.snapshot(m.Core))
				}
			}
			c.requireConverged(s)
		}
		late := s.join("late")
		requireSame(c.members[0], late)
		time.Sleep(time.Minute)
		for _, m := range c.members {
			requireNoLeftovers(m)
		}
	})
}

func (m *member) bodies() []fs.DirEntry {
	stored, err := m.fs.ReadDir("store")
	require.NoError(m.t, err)
	return slices.DeleteFunc(stored, func(e fs.DirEntry) bool { return e.Name() == "anchor" })
}

// requireNoLeftovers checks that the store holds nothing but the files that are shown.
func requireNoLeftovers(m *member) {
	if !m.crashed {
		for _, body := range m.bodies() {
			info, err := body.Info()
			require.NoError(m.t, err)
			require.Greater(m.t, int(info.Sys().(*syscall.Stat_t).Nlink), 1, "%s leaks %s %q", m.name, body.Name(), m.readPlain("store/"+body.Name()))
		}
	}
}
