package files_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

// One story is played twice: with a member that has names on demand, and with one that has them all. Offline, the first may
// refuse a call, which the second then leaves out. Every other answer, and all that the colleague ends with, must be the same.
func TestNamesOnDemandChangeNoOutcome(t *testing.T) {
	for seed := range uint64(*sparseSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			refused, told := map[int]bool{}, map[uint64][]string{}
			for _, size := range []uint64{hugeFolder, 0} {
				inBubble(t, func(t *testing.T, s *servers) {
					story := &twinStory{random: rand.New(rand.NewPCG(seed, 0)), refused: refused, size: size}
					defer func() {
						if told[size] = story.told; t.Failed() {
							t.Log(strings.Join(story.told, "\n"))
						}
					}()
					story.play(s)
				})
			}
			require.Equal(t, told[0], told[hugeFolder], strings.Join(told[0], "\n"))
		})
	}
}

type twinStory struct {
	a, b    *member
	random  *rand.Rand
	size    uint64
	refused map[int]bool // By step.
	near    int
	step    int
	told    []string
}

func (w *twinStory) tell(what ...any) { w.told = append(w.told, fmt.Sprint(what...)) }

func (w *twinStory) play(s *servers) {
	w.a = s.join("a")
	for _, top := range strings.Fields("p q r") {
		w.a.mkdir(top)
		for _, directory := range strings.Fields("p q r s") {
			w.a.mkdir(path.Join(top, directory))
			for _, name := range strings.Fields("p q r s t")[:w.random.IntN(6)] {
				w.a.write(path.Join(top, directory, name), "first "+top+directory+name)
			}
		}
	}
	w.a.wait()
	w.b = s.joinAsIf("b", w.size)
	for range 3 {
		w.together()
		w.trouble(s)
		settle(w.a, w.b)
		w.tell("a has ", withoutDates(w.a.tree()))
		w.tell("a has quarantined ", slices.Sorted(slices.Values(w.a.quarantined())))
	}
	require.Equal(s.t, w.a.tree(), w.b.tree())
}

func (w *twinStory) together() {
	for range 6 {
		w.act([]*member{w.a, w.b, w.b}[w.random.IntN(3)], w.a.tree())
		settle(w.a, w.b)
	}
}

func (w *twinStory) apart() {
	before := w.a.tree()
	w.b.disconnect()
	time.Sleep(time.Minute)
	for range 8 {
		w.act(w.b, before)
		w.act(w.a, w.a.tree())
		w.a.wait()
		time.Sleep(time.Minute)
	}
}

func (w *twinStory) trouble(s *servers) {
	kind := strings.Fields("outage restart dropped lost stale restore")[w.random.IntN(6)]
	switch w.tell(kind); kind {
	case "outage":
		w.apart()
	case "restart":
		w.apart()
		w.b.stop()
		w.b.start()
	case "dropped":
		w.apart()
		w.a.write(fmt.Sprint("filler", w.step), "so that the device's position goes")
		w.a.wait()
		s.dropAllHistory()
	case "lost":
		time.Sleep(time.Minute)
		w.b.loseIndex()
		w.act(w.a, w.a.tree())
		w.a.wait()
		w.b.start()
		w.b.listAsIf(w.size)
	case "stale":
		rollBack := w.b.backUpIndex()
		w.together()
		time.Sleep(time.Minute)
		rollBack()
		w.b.start()
	case "restore":
		restore := s.disaster(w.a, w.b)
		w.together()
		restore()
		if w.random.IntN(2) == 0 {
			connectInTurn(w.a, w.b)
		}
	}
	connectInTurn(w.b, w.a)
}

// act makes one call, about the names that some tree has or nearly has.
func (w *twinStory) act(m *member, about tree) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(about)), func(name string) bool { return strings.Contains(name, "(") })
	pick := func() string {
		if w.random.IntN(3) == 0 { // The two must often meet.
			w.near = w.random.IntN(len(names))
		}
		name := names[(w.near+w.random.IntN(4))%len(names)]
		if w.random.IntN(3) == 0 {
			return path.Join(path.Dir(name), string(rune('p'+w.random.IntN(7))))
		}
		return name
	}
	w.step++
	verb, name, other, text := strings.Fields("read list write write mkdir move move remove")[w.random.IntN(8)], pick(), pick(), fmt.Sprint("text ", w.step)
	if w.refused[w.step] {
		return
	}
	answer, err := m.call(verb, name, other, text)
	var errno syscall.Errno
	if errors.As(err, &errno); w.size != 0 && !m.online.Load() && (errno == syscall.EIO || err != nil && errno == 0) {
		w.refused[w.step] = true
	} else if verb != "read" || m.online.Load() { // The bytes may be on demand for one of them only.
		w.tell(m.name, " ", verb, " ", name, " ", other, " ", text, ": ", answer, " ", errno)
	}
}

// call looks names up first, as the kernel does.
func (m *member) call(verb, name, other, text string) (string, error) {
	attr, err := m.stat(name)
	if err != nil && (!errors.Is(err, syscall.ENOENT) || verb != "write" && verb != "mkdir") {
		return "", err
	}
	switch isDir := err == nil && attr.Mode.IsDir(); {
	case verb == "mkdir":
		return "", m.tryMkdir(name)
	case verb == "move":
		if _, err := m.stat(other); err != nil && !errors.Is(err, syscall.ENOENT) {
			return "", err
		}
		return "", m.tryRename(name, other, 0)
	case verb == "remove" && isDir && (m.name == "b" || !strings.Contains(name, "/")):
		return "", m.in(name, func(directory files.Node, base string) error { return m.Rmdir(m.pid(), directory, base) })
	case verb == "remove":
		return "", m.tryRemoveAll(name)
	case isDir:
		if err := m.tryList("shared/" + name); err != nil {
			return "", err
		}
		return fmt.Sprint(len(m.list(name))), nil
	case verb == "write":
		f, err := m.tryOpen(name, overwrite)
		if err == nil {
			f.write(text).close()
		}
		return "", err
	}
	return m.tryRead(name)
}
