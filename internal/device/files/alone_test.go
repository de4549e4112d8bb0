package files_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANameThatADeviceRemovedStaysAwayHoweverLateItsOpsReturn(t *testing.T) {
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				random, delays := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
				pause := func(r *rand.Rand) time.Duration {
					return pick[time.Duration](r, 0, 0, 1, 30, 200, 600, 1500) * time.Millisecond
				}
				var mu sync.Mutex
				a := s.join("a")
				a.disconnect()
				a.delay = func() { mu.Lock(); d := pause(delays); mu.Unlock(); time.Sleep(d) }
				a.connect()
				var story []string
				step := func(name string, exists bool, do func()) {
					do()
					rest := pause(random)
					story = append(story, name, rest.String())
					for range 4 {
						require.Equal(t, exists, a.finds("e"), "%v\n%v", story, s.story())
						time.Sleep(rest / 4)
					}
				}
				for range 8 {
					var f *openFile
					if random.IntN(2) == 0 {
						step("mkdir", true, func() { a.mkdir("e") })
					} else if step("create", true, func() { f = a.open("e", overwrite) }); random.IntN(2) == 0 {
						step("close", true, func() { f.write("text").sync().close(); f = nil })
					}
					if random.IntN(2) == 0 {
						step("xattr", true, func() { a.setXattr("e", "user.a", "1") })
					}
					if step("remove", false, func() { a.remove("e") }); f != nil {
						defer f.close()
					}
				}
			})
		})
	}
}
