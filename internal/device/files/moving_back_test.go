package files_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

func TestAFileThatIsMovedOutAndBackTakesAColleaguesEdit(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("plan")
		m.archiveIsOpen.Store(true)
		m.disconnect()
		for _, way := range [][2]string{{"job/plan", "../archive/plan"}, {"../archive/plan", "job/plan"}} {
			mv := m.as(newEditor())
			require.ErrorIs(t, mv.tryRename(way[0], way[1], files.NoReplace), syscall.EXDEV)
			mv.write(way[1], mv.read(way[0]))
			mv.unlinkName(way[0])
			time.Sleep(time.Minute)
		}
		colleague.rewrite("job/plan", "edited")
		colleague.wait()
		m.connectToBoth(wire.Permission_WRITE)
		require.Equal(t, tree{"job": "/", "job/plan": "edited"}, requireSame(m.member, colleague))
	})
}

func TestASearchLetsNoMoveDeleteAColleaguesNewFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1", "b2")
		m.archiveIsOpen.Store(true)
		cp := m.as(newEditor())
		cp.mkdir("../archive/done")
		for _, name := range []string{"a1", "b2"} {
			cp.write("../archive/done/"+name, cp.read("job/"+name))
		}
		colleague.write("job/new", "work")
		settle(colleague, m.member)
		m.as(newEditor()).read("job/new")
		m.as(newEditor()).remove("job")
		require.Equal(t, tree{"job": "/", "job/new": "work"}, requireSame(m.member, colleague))
	})
}
