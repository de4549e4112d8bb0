package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestASyncedSaveAsLongAsAHeldFileOutlastsAPowerCutUnlessItIsACopy(t *testing.T) {
	for text, want := range map[string]tree{"other": {"next": "other"}, "frame": {}} {
		t.Run(text, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				reader := a.program() // It is older than the writer, so only the bytes can tell.
				a.program().open("first", overwrite).write("frame").closeAndExit(1)
				a.wait()
				require.Equal(t, "frame", reader.read("first"))
				reader.open("next", overwrite).write(text).sync().closeDuplicate() // The release has yet to come.
				a.cutPower(faultdisk.LoseEverything)
				a.start()
				a.connect()
				settle(a, b)
				require.Equal(t, want, b.tree())
			})
		})
	}
}
