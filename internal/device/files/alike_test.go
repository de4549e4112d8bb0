package files_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

// Files of one size are common: frames, pages, keys.
func TestADeletionIsNotTakenForAMoveToAFileThatHasOnlyItsSize(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("aframe")
		m.archiveIsOpen.Store(true)
		m.program().read("job/aframe")
		other := m.program().open("../archive/other", overwrite).write("other").sync()
		m.program().remove("job/aframe")
		m.program().write("DONE", "deleted")
		time.Sleep(time.Minute)
		var fault error
		if shown := colleague.tree(); shown["DONE"] != "" && shown["job/aframe"] != "" {
			fault = errors.New("the marker shows beside the deleted file")
		}
		known.Fails(t, "beside the deleted file", fault)
		other.close()
		time.Sleep(time.Minute)
		require.Equal(t, tree{"DONE": "deleted", "job": "/"}, colleague.plainTree())
	})
}
