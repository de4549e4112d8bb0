package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAGoodSaveOutlivesTheRottenOneThatItRepeats(t *testing.T) {
	for _, isNew := range []bool{true, false} {
		for _, restarts := range []bool{false, true} {
			for _, save := range []func(*member, string, string){(*member).write, (*member).replace} {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b, text := s.join("a"), s.join("b"), noise(1, wire.BlockSize/4)
					if !isNew {
						a.write("shot", "old")
						a.wait()
					}
					a.disconnect()
					a.write("shot", text)
					time.Sleep(time.Minute)
					a.flipBit("shot", 5000)
					save(a, "shot", text)
					if time.Sleep(time.Minute); restarts {
						a.stop()
						a.start()
					}
					a.connect()
					time.Sleep(time.Minute)
					settle(a, b)
					require.True(t, text == b.read("shot"))
					require.True(t, text == a.read("shot"))
					require.Len(t, b.tree(), 1)
					require.NoError(t, a.Audit())
				})
			}
		}
	}
}
