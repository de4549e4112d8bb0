package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestARestartHoldsNoSaveThatWasFsyncedAndClosed(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := withGoodDoc(s)
		a.program().open("doc", overwrite).write("new").sync().close()
		a.HoldOpenDrafts()
		a.stop()
		a.start()
		a.connect()
		a.wait()
		require.Equal(t, "new", s.join("b").read("doc"))
	})
}
