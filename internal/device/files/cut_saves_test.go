package files_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
)

// saveInSteps frees a name, by a move to a backup's or else a deletion, and fills it again.
func (m *member) saveInSteps(name, backup, text string, afterEach func()) {
	if backup == "" {
		m.remove(name)
	} else {
		require.True(m.t, m.tryMove(name, backup, files.Replace))
	}
	afterEach()
	f := m.open(name, overwrite)
	afterEach()
	f.write(text)
	afterEach()
	f.close()
	afterEach()
	if backup != "" {
		m.remove(backup)
	}
	afterEach()
}

func TestAPowerCutLeavesAWholeFileAtTheNameOfASaveInSteps(t *testing.T) {
	eachOfSeeds(t, 100, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b, editor := s.join("a"), s.join("b"), newEditor()
		size := []int{64, 100_000}[random.IntN(2)]
		saves := []string{noise(0, size)}
		a.write(".vouchignore", "*~\n")
		[]*member{a, b}[random.IntN(2)].write(roomDoc, saves[0])
		settle(a, b)
		time.Sleep(time.Minute)
		a.disconnect()
		a.as(editor).read(roomDoc)
		for range 1 + random.IntN(2) {
			pause := []time.Duration{0, 100 * time.Millisecond, time.Second, time.Minute}[random.IntN(4)]
			backup, syncIn := []string{"", "doc.bak12ab", roomDoc + "~"}[random.IntN(3)], 1+random.IntN(6)
			t.Logf("after %v, %d bytes by %q, with a sync after step %d", pause, size, backup, syncIn)
			time.Sleep(pause)
			saves = append(saves, noise(byte(len(saves)), size))
			a.as(editor).saveInSteps(roomDoc, backup, saves[len(saves)-1], func() {
				if syncIn--; syncIn == 0 {
					a.open(map[bool]string{false: "notes", true: "notes~"}[backup == "doc.bak12ab"], overwrite).write("unrelated").sync().close()
				}
			})
		}
		time.Sleep(7 * time.Millisecond)
		loss, isFull := faultdisk.LoseEverything+faultdisk.Loss(random.IntN(4)), random.IntN(2) == 0
		t.Log("loss", loss, "full", isFull)
		a.cutPower(loss)
		if a.boots++; isFull {
			a.disk.Fill(0)
		}
		requireWhole := func(m *member, when string) {
			text, err := m.tryRead(roomDoc)
			require.NoError(t, err, when)
			require.NotEqual(t, -1, slices.Index(saves, text), "%s, it has %d bytes", when, len(text))
		}
		a.start()
		requireWhole(a, "at the start")
		a.disk.Heal()
		time.Sleep(time.Minute)
		requireWhole(a, "offline")
		a.connect()
		settle(a, b)
		requireWhole(a, "connected")
		requireWhole(b, "elsewhere")
	})
}

func TestAPowerCutUndoesNoMoveThatALaterSaveOrASyncMayRelyOn(t *testing.T) {
	for to, marker := range map[string]string{"doc.bak12ab": "done", "old/doc.bak12ab": "done~"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write(".vouchignore", "*~\n")
			a.mkdir("old")
			a.write("doc", "prices")
			settle(a, b)
			time.Sleep(time.Minute)
			a.rename("doc", to)
			a.open(marker, overwrite).write("moved").sync().close()
			time.Sleep(7 * time.Millisecond)
			a.cutPower(faultdisk.LoseEverything)
			a.boots++
			a.start()
			a.connect()
			settle(a, b)
			require.Equal(t, "prices", b.tree()[to])
			require.NotContains(t, b.tree(), "doc")
		})
	}
}
