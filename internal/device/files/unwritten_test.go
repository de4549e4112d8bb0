package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestANewFileThatMovesInMidSaveTakesNoOthersContentAlong(t *testing.T) {
	for _, first := range []string{"mv log monday", "rm log"} {
		for to, had := range map[string]string{"free": "", "taken": "good"} {
			for _, crashes := range []bool{false, true} {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.write("log", "Monday")
					a.write("taken", "good")
					settle(a, b)
					a.play(first)
					f := a.as(newEditor()).open("log", overwrite).write("Tuesday").sync()
					if time.Sleep(time.Minute); crashes {
						a.kill()
						a.comeBack()
					}
					a.rename("log", to)
					time.Sleep(time.Minute)
					if text := b.tree()[to]; text != a.read(to) {
						require.Equal(t, had, text, first)
					}
					if !crashes {
						f.close()
						got := requireSame(a, b)
						require.Equal(t, "Tuesday", got[to])
						require.NotContains(t, got, "log")
					}
				})
			}
		}
	}
}

func TestALostIndexSendsNoDirectoryForTheSakeOfAnIgnoredFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.play("md d;md d/e;u d/e/.DS_Store")
		settle(a, b)
		a.disconnect()
		b.play("mv d final;s")
		a.loseIndex()
		a.comeBack()
		settle(a, b)
		require.Equal(t, tree{"final": "/", "final/e": "/"}, b.tree())
		require.Equal(t, unread, a.read("d/e/.DS_Store"))
	})
}
