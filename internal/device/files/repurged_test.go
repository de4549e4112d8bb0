package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestARepeatedPurgeSetsAsideOnlyWhatWasSavedSinceTheFirst(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("early", "secret 1")
		a.write("late", "secret 2")
		settle(a)
		a.disconnect()
		a.write("early", "secret 1, edited")
		time.Sleep(time.Minute)
		early, late := a.purgeOf("early"), a.purgeOf("late")
		time.Sleep(time.Minute)
		a.write("late", "new work")
		early.Repeated, late.Repeated = true, true
		s.purge(early)
		s.purge(late)
		a.connect()
		settle(a)
		require.Empty(t, requireSame(a))
		require.EqualValues(t, 1, a.Status().Quarantined)
		require.NoError(t, a.Audit())
	})
}

func TestARepeatedPurgeSetsAsideEverySaveAndDraftSinceTheFirst(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("twice", "secret")
		a.write("open", "rows")
		holdDoc(a)
		purges := []*wire.Purge{a.purgeOf("twice"), a.purgeOf("open"), a.purgeOf("doc")}
		time.Sleep(time.Minute)
		a.disconnect()
		for _, text := range []string{"first", "second"} {
			a.write("twice", text)
			time.Sleep(time.Minute)
		}
		a.open("doc", os.O_WRONLY|os.O_APPEND).write("more").sync().close()
		writer := a.open("open", os.O_WRONLY|os.O_APPEND).write(", a commit").sync()
		for _, purge := range purges {
			purge.Repeated = true
			s.purge(purge)
		}
		a.connect()
		time.Sleep(time.Minute)
		writer.close()
		require.Empty(t, requireSame(a))
		require.ElementsMatch(t, []string{"first", "second", "K.......more", "rows, a commit"}, a.quarantined())
		require.NoError(t, a.Audit())
	})
}
