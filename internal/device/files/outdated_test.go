package files_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rearrange makes a random change among few names. It may fail.
func (m *member) rearrange(dice *rand.Rand, mayEdit bool) {
	shown, directories, leaves := m.tree(), []string{""}, []string(nil)
	for _, name := range slices.Sorted(maps.Keys(shown)) {
		if shown[name] == "/" {
			directories = append(directories, name)
		} else {
			leaves = append(leaves, name)
		}
	}
	pick := func(names []string) string { return names[dice.IntN(len(names))] }
	move := func(from, to string) {
		if _, isTaken := shown[to]; !isTaken && from != "" && !strings.HasPrefix(to, from+"/") {
			_ = m.tryRename(from, to, 0)
		}
	}
	switch leaf, fresh := pick(leaves), path.Join(pick(directories), fmt.Sprint("d", dice.IntN(4))); dice.IntN(8) {
	case 0:
		_ = m.tryMkdir(fresh)
	case 1, 2, 3:
		move(pick(directories), fresh)
	case 4, 5:
		move(leaf, path.Join(pick(directories), path.Base(leaf)))
	default:
		if mayEdit {
			m.tryWrite(leaf, fmt.Sprint(dice.Uint64()))
		}
	}
}

func TestALostIndexQuarantinesNothingWhereverRacingMovesHadLeftIt(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, dice := s.join("a"), s.join("b"), rand.New(rand.NewPCG(seed, 0))
				for i, directory := range []string{"d0", "d1", "d0/d2"} {
					b.mkdir(directory)
					b.write(fmt.Sprint(directory, "/leaf", i), fmt.Sprint("first ", i))
				}
				settle(b, a)
				for step := range 24 {
					switch {
					case step == 8 && seed%2 == 0:
						a.stallUploads()
					case step == 16:
						a.disconnect()
					}
					a.rearrange(dice, false)
					b.rearrange(dice, true)
					time.Sleep(time.Duration(dice.IntN(1500)) * time.Millisecond)
				}
				for name, text := range b.tree() {
					if text != "/" {
						b.write(name, text+", edited")
					}
				}
				b.wait()
				a.kill()
				require.NoError(t, a.disk.Destroy("index"))
				a.comeBack()
				requireSame(a, b)
				require.Empty(t, slices.DeleteFunc(slices.Collect(maps.Keys(a.keptAside())), func(name string) bool { return path.Base(name) == "film" }))
			})
		})
	}
}

func TestALostIndexKeepsAFileThatItsDeviceDeletedOnlyIfThatWasPutBack(t *testing.T) {
	for name, c := range map[string]struct {
		play func(a *member)
		kept tree
	}{
		"its plain name had yet to go": {func(a *member) {
			before, err := a.disk.Snapshot("files")
			require.NoError(a.t, err)
			a.remove("d/doc")
			a.wait()
			a.stop()
			require.NoError(a.t, a.disk.Restore(before))
		}, tree{}},
		"it was made again": {func(a *member) {
			a.remove("d/doc")
			a.wait()
			a.disconnect()
			a.write("d/doc", "text")
			time.Sleep(time.Minute)
		}, tree{"d/doc": "text"}},
		"its directory was ignored and moved back": {func(a *member) {
			a.rename("d", "private")
			a.wait()
			time.Sleep(time.Minute)
			a.rename("private", "d")
			a.wait()
			time.Sleep(time.Minute)
		}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write(".vouchignore", "private/\n")
				a.mkdir("d")
				a.write("d/doc", "text")
				a.wait()
				time.Sleep(time.Minute)
				c.play(a)
				a.loseIndex()
				a.comeBack()
				if c.kept != nil {
					require.Equal(t, c.kept, a.keptAside())
				} else {
					require.Contains(t, []string{a.keptAside()["d/doc"], a.tree()["d/doc"]}, "text")
				}
			})
		})
	}
}
