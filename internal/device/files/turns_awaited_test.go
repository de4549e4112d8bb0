package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
)

// lingering is a program that stays, so that an unsynced save which patches or shortens a file waits for its fate.
func (m *member) lingering() *member {
	program := m.as(newEditor())
	fates.Store(program.process, finished.Status{})
	return program
}

func TestASaveKeepsItsTurnBesideAnotherUnderItsLostName(t *testing.T) {
	for name, c := range map[string]struct {
		save func(a *member, replaced *openFile)
		want []string
	}{
		"before a save": {func(a *member, replaced *openFile) {
			replaced.write("1").close()
			a.write("marker", "2")
			a.write("doc", "3")
		}, []string{"1ld", "2", "3"}},
		"before a deletion": {func(a *member, replaced *openFile) {
			replaced.write("1").close()
			a.write("marker", "2")
			a.remove("doc")
			a.mkdir("doc")
		}, []string{"1ld", "2", "", ""}},
		"after a save": {func(a *member, replaced *openFile) {
			program := a.lingering()
			program.read("doc")
			program.write("doc", "1")
			a.write("marker", "2")
			replaced.write("3").sync().close()
		}, []string{"1", "2", "3ld"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.write("doc", "old")
				settle(b, a)
				replaced := a.lingering().open("doc", os.O_RDWR)
				b.write("doc", "theirs")
				settle(b, a)
				c.save(a, replaced)
				time.Sleep(time.Minute)
				requireSame(a, b)
				require.Equal(t, c.want, s.contents()[1:])
			})
		})
	}
}

func TestASyncedSaveKeepsItsTurnAcrossAKillBeforeItIsJudged(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("data", "a long save")
		a.wait()
		a.disconnect()
		a.write("input", "1")
		f := a.lingering().open("data", overwrite).write("2")
		require.NoError(t, a.SyncWrite(f.handle))
		f.close()
		a.open("marker", overwrite).write("3").sync().close()
		a.kill()
		a.comeBack()
		require.Equal(t, []string{"1", "2", "3"}, s.contents())
	})
}

func TestAnAcceptedFileFollowsWhatWasSavedWhileItWasHeld(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, program := shrink(t, s)
		fates.Store(program.process, finished.Status{State: finished.Exited, Code: 1})
		time.Sleep(time.Minute)
		require.Equal(t, 1, a.Status().Held)
		a.disconnect()
		a.write("data", "meanwhile")
		require.NoError(t, a.Accept("shared/doc"))
		a.connect()
		a.wait()
		require.Equal(t, []string{"meanwhile", "short"}, s.contents())
	})
}
