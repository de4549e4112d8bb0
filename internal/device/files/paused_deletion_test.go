package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/rewind"
	"vouch/internal/wire"
)

func TestADeletionThatPausesIsRestoredWholeAndAnEarlierOneIsNot(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m := s.join("a")
		m.mkdir("d")
		for _, name := range []string{"d/unwanted", "d/first", "d/second"} {
			m.write(name, name)
		}
		m.wait()
		m.as(newProcess()).remove("d/unwanted")
		rm := m.as(newProcess())
		for _, name := range []string{"d/first", "d"} {
			time.Sleep(3 * time.Minute)
			rm.remove(name)
		}
		m.wait()
		plan, err := folder.Rewind(s.meta.View(), &wire.RewindRequest{Folder: folderID, Path: []byte("d")}, wire.ID{1})
		require.NoError(t, err)
		var restored []string
		for _, step := range rewind.Plan(plan.Steps).Changes() {
			restored = append(restored, string(step.Path))
		}
		require.Equal(t, []string{"d", "d/first", "d/second"}, restored)
	})
}
