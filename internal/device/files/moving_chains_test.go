package files_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/testbed/known"
)

func TestRandomMovesToAndFroLoseNothingAndEnd(t *testing.T) {
	places := []string{"job/a1", "job/b2", "job/c3", "../archive/a1", "../archive/b2", "../archive/c3"}
	for seed := range uint64(200) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				m, colleague := s.moverOf("a1", "b2")
				random, once, holds := rand.New(rand.NewPCG(seed, 0)), s.livingHashes(t), tree{places[0]: "1", places[1]: "2"}
				for range 8 + seed%32 {
					i, verb := random.IntN(6), random.IntN(10)
					from, to, mv := places[i], places[3-i/3*3+random.IntN(3)], m.as(newEditor())
					switch {
					case verb == 0:
						t.Log("restart")
						m.restart()
					case verb == 1:
						m.archiveIsOpen.Store(random.IntN(2) == 0)
						t.Log("open", m.archiveIsOpen.Load())
					case verb == 2:
						t.Log("rest")
						time.Sleep(5 * time.Second)
					case holds[from] != "" && holds[to] == "":
						if t.Log(verb%2, from, to); verb%2 == 0 {
							require.ErrorIs(t, mv.tryRename(from, to, files.NoReplace), syscall.EXDEV)
						}
						mv.write(to, mv.read(from))
						mv.unlinkName(from)
						holds[from], holds[to] = "", holds[from]
					}
					require.Subset(t, s.livingHashes(t), once)
				}
				m.archiveIsOpen.Store(true)
				settle(m.member, colleague)
				require.Subset(t, s.livingHashes(t), once)
				if len(s.livingHashes(t)) > len(once) {
					known.Races(t, "a spare copy", errors.New("a spare copy is left"))
				}
				require.NoError(t, m.Audit())
			})
		})
	}
}
