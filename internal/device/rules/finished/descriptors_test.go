package finished

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAHiddenProgramHasLetGoOnlyOnceItHasFewerDescriptors(t *testing.T) {
	for left, want := range map[int64]string{3: "", 4: unjudged} {
		w := play(t, "synced, a hides")
		w.descriptors = 4
		w.act("a", "writes", "")
		w.descriptors = left
		w.act("a", "closes", "")
		assert.Equal(t, want, w.use.IfCutOff(w.save), left)
	}
}
