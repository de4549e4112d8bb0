package files_test

import (
	"context"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

func (m *member) Recommit(_ context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error) {
	if !m.online.Load() {
		return nil, errOffline
	}
	return m.servers.commit(m.name, &wire.CommitRequest{Folder: folder, Ops: ops}).Outcomes, nil
}

func TestALateMarkReachesAColleagueWhoHasSavedOnTop(t *testing.T) {
	for _, meanwhile := range []string{"connected", "offline", "mended"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write("doc", "good")
			a.wait()
			writer := a.program()
			writer.write("doc", "half")
			if time.Sleep(20 * time.Second); meanwhile == "mended" {
				a.write("doc", "whole")
			}
			if settle(a, b); meanwhile == "offline" {
				a.disconnect()
			}
			b.read("doc")
			b.open("doc", os.O_RDWR).write("c").close()
			b.wait()
			time.Sleep(time.Second)
			fates.Store(writer.process, finished.ExitedWith(1))
			if time.Sleep(time.Second); meanwhile == "offline" {
				a.connect()
			}
			if settle(a, b); meanwhile == "mended" {
				require.Zero(t, a.Status().Doubted+b.Status().Doubted)
				return
			}
			for _, m := range []*member{a, b} {
				require.Equal(t, 1, m.Status().Doubted, meanwhile)
				require.Contains(t, m.Status().Problems[0].Message, fmt.Sprintf("`vouch restore shared/doc --revision %.6x --if ", s.revisions()[0].Id))
			}
		})
	}
}

func TestAMarkWaitsForItsShardToBeUpgraded(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		s.meta.Format = formats.Doubts - 1
		a, b, _ := overwritten(s, func(a *member) { a.write("d/doc", "mine") })
		time.Sleep(time.Hour)
		require.Len(t, s.revisions(), 3, "asking changes nothing")
		a.stop()
		s.meta.Format = formats.Doubts
		a.start()
		a.connect()
		time.Sleep(2 * time.Minute)
		require.Equal(t, 1, b.Status().Doubted)
		require.Contains(t, b.Status().Problems[0].Message, fmt.Sprintf("--revision %.6x --if ", s.revisions()[1].Id))
		require.NoError(t, b.Accept("shared/d/doc"))
		time.Sleep(time.Hour)
		require.Zero(t, b.Status().Doubted)
	})
}
