package files_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

// medley has one rule: every fsynced, closed save ends in a revision, a file or quarantine, unless an order named it.
type medley struct {
	*servers
	random  *rand.Rand
	members []*member
	owed    map[string]string // Each save's text, and the name that it was given.
	saves   int
}

func (c *medley) save(m *member) {
	c.saves++
	name, text := []string{"doc", "notes", ".progress", "temp_log.csv", "shot.000123"}[c.random.IntN(5)], fmt.Sprintf("<%d>", c.saves)
	if c.random.IntN(3) == 0 {
		name = fmt.Sprint("new", c.saves)
	}
	editor, through := m.program(), name+[]string{"", ".tmp"}[c.random.IntN(2)]
	_, _ = editor.tryRead(name)
	if f, err := editor.tryOpen(through, overwrite); err == nil {
		f.write(text).sync().close()
		if c.owed[text] = name; through != name {
			require.NoError(c.t, editor.tryRename(through, name, files.Replace))
		}
	}
	if *trace {
		c.t.Log(m.name, "saves", text, "through", through)
	}
}

// forgetHistory runs before something takes revisions for good. Only what some device has whole is then still owed.
func (c *medley) forgetHistory(stillOwed []string) {
	for _, r := range c.revisions() {
		if r.Content != nil && !slices.Contains(stillOwed, c.text(r.Content)) {
			delete(c.owed, c.text(r.Content))
		}
	}
}

func (c *medley) stored() (texts []string) {
	for _, m := range c.members {
		texts = append(texts, contents(m.plainTree())...)
	}
	return texts
}

func (c *medley) work(evicts bool) {
	for range 25 {
		m, step := c.members[c.random.IntN(len(c.members))], c.random.IntN(14)
		if *trace {
			c.t.Log(m.name, "takes step", step)
		}
		switch step {
		case 0:
			m.disconnect()
		case 1, 2:
			m.connect()
		case 3:
			m.kill()
			m.start()
		case 4:
			if f, err := m.program().tryOpen("notes", overwrite); err == nil {
				f.write("half").die()
			}
		case 5:
			m.write(rulesName, fmt.Sprintf("*.o%d\n", c.saves))
		case 6:
			if evicts {
				_, _ = m.Evict("shared", nil)
			}
		case 7:
			_ = m.tryRename("doc", fmt.Sprint("moved", c.saves), files.NoReplace)
		default:
			c.save(m)
		}
		time.Sleep([]time.Duration{0, 50 * time.Millisecond, 3 * time.Second}[c.random.IntN(3)])
	}
}

func (c *medley) goOffline() {
	for _, m := range c.members {
		m.disconnect()
	}
	time.Sleep(time.Minute)
}

func (c *medley) converge() {
	for _, m := range c.members {
		m.connect()
	}
	settle(c.members...)
	time.Sleep(time.Minute)
}

func TestEveryFsyncedSaveOutlastsAnyMixOfFeaturesAndOrders(t *testing.T) {
	eachOfSeeds(t, 60, func(t *testing.T, s *servers, random *rand.Rand) {
		c := &medley{servers: s, random: random, members: []*member{s.join("A"), s.join("B")}, owed: map[string]string{}}
		c.members[0].write(rulesName, "*.o\n")
		c.converge()
		c.work(true)
		c.converge()
		goBack := s.backUp()
		c.work(false)
		if c.goOffline(); random.IntN(4) > 0 {
			c.forgetHistory(c.stored())
			if goBack(); random.IntN(2) == 0 {
				s.restored++
				s.meta.Fork(s.restored)
			}
		}
		later := goOnWithout(s)
		if _, err := later.tryRead("log"); err == nil && random.IntN(2) == 0 {
			s.purge(later.purgeOf("log"))
		}
		if random.IntN(2) == 0 {
			c.forgetHistory(nil)
			s.dropAllHistory()
		}
		for _, m := range c.members {
			if random.IntN(3) == 0 {
				t.Log(m.name, "is wiped:", m.obeyWipe(&wire.Wipe{Restored: s.restored}, true))
			}
		}
		c.converge()
		c.forgetHistory(nil)
		for _, m := range c.members {
			for _, text := range append(contents(m.tree()), m.quarantined()...) {
				delete(c.owed, text)
			}
		}
		require.Empty(t, c.owed)
	})
}

func TestASaveThatLostARaceOutlastsARestoreOfItsCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		b.write("doc", "first")
		settle(a, b)
		_, err := a.Evict("shared", nil)
		require.NoError(t, err)
		editor := a.program()
		editor.read("doc")
		b.write("doc", "theirs")
		settle(a, b)
		goBack := s.backUp()
		editor.open("doc", overwrite).write("mine").sync().close()
		for len(s.revisions()) < 3 {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(20 * time.Millisecond)
		a.disconnect()
		b.disconnect()
		time.Sleep(time.Minute)
		require.Contains(t, contents(a.tree()), "mine")
		goBack()
		s.restored++
		s.meta.Fork(s.restored)
		a.logDelay = time.Second // It follows what it had heard before the snapshot comes.
		a.connect()
		a.wait()
		require.Contains(t, contents(a.tree()), "mine")
	})
}

func TestRulesThatLostARaceAndWereEditedHoldUpNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		b.disconnect()
		a.write(rulesName, "*.o\n")
		a.wait()
		b.write(rulesName, "*.a\n")
		time.Sleep(time.Minute)
		b.write(".doc.o", "private")
		b.write(".doc", "work")
		b.write(rulesName, "*.b\n")
		b.connect()
		time.Sleep(time.Hour)
		require.Equal(t, "work", a.tree()[".doc"])
		require.NotContains(t, a.tree(), ".doc.o")
	})
}

func TestEachSaveOfANewFileOutlastsRulesThatCannotBeRead(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write(rulesName, noise(1, 2*megabyte))
		for _, text := range []string{"one", "two"} {
			time.Sleep(time.Minute)
			a.write("doc", text)
		}
		a.write(rulesName, "*.o\n")
		time.Sleep(time.Minute)
		require.Equal(t, []string{"one", "two"}, s.savesOfDoc())
	})
}
