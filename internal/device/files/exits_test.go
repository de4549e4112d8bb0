package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEarlierExitsDoNotHideTheLastOneAfterARestart(t *testing.T) {
	for round := range 20 { // Exits are loaded in a map's order.
		t.Run(fmt.Sprint(round), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				editor := a.as(newEditor())
				editor.write("doc", "first")
				settle(a, b)
				a.disconnect()
				for i := range 4 {
					editor.remove("doc")
					time.Sleep(time.Second)
					editor.write("doc", fmt.Sprint("offline ", i))
					time.Sleep(time.Minute)
				}
				a.connect()
				settle(a, b)
				b.write("doc", "6")
				settle(b, a)
				editor.remove("doc")
				settle(a, b)
				a.kill()
				a.comeBack()
				a.as(editor.process).write("doc", "mine")
				require.Subset(t, contents(requireSame(a, b)), []string{"6", "mine"}, s.story())
			})
		})
	}
}

func TestTwoOfflineSlowSavesBringNothingBackAfterARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := staleEditor(s)
		a.disconnect()
		for i := range 2 {
			editor.remove("doc")
			time.Sleep(time.Second)
			editor.write("doc", fmt.Sprint("offline ", i))
			time.Sleep(time.Minute)
		}
		a.connect()
		time.Sleep(time.Minute)
		require.Contains(t, contents(requireSame(a, b)), "6")
		b.remove("doc")
		settle(b, a)
		a.kill()
		a.comeBack()
		a.as(editor.process).write("doc", "mine again")
		require.NotContains(t, contents(requireSame(a, b)), "6", s.story())
	})
}
