package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		require.Equal(t, tree{"DONE": "deleted", "job": "/"}, colleague.plainTree())
		other.close()
		time.Sleep(time.Minute)
		require.Equal(t, tree{"DONE": "deleted", "job": "/"}, colleague.plainTree())
	})
}

func TestADeletionAwaitsAnOpenCopyThatItsReaderWritesOrThatHasItsName(t *testing.T) {
	for _, name := range []string{"aframe", "other"} {
		inBubble(t, func(t *testing.T, s *servers) {
			m, colleague := s.moverOf("aframe")
			m.archiveIsOpen.Store(true)
			reader, writer := m.program(), m.program()
			if name != "aframe" {
				writer = reader
			}
			copied := writer.open("../archive/"+name, overwrite).write(reader.read("job/aframe")).sync()
			m.program().remove("job/aframe")
			time.Sleep(time.Minute)
			require.Contains(t, colleague.plainTree(), "job/aframe")
			copied.close()
			time.Sleep(time.Minute)
			require.Equal(t, tree{"job": "/"}, colleague.plainTree())
		})
	}
}
