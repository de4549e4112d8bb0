package files_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

func TestARestoreThatLacksAMovesFolderKeepsTheOriginal(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1")
		m.moveAndRestore(colleague)
		m.connect()
		colleague.connect()
		time.Sleep(time.Minute)
		require.Equal(t, "1", colleague.tree()["job/a1"])
		require.Contains(t, m.problemPaths(), "job/a1")

		m.disconnect()
		m.connectToBoth(wire.Permission_WRITE)
		time.Sleep(time.Minute)
		require.Empty(t, colleague.tree())
		require.Empty(t, m.tree())
		require.Equal(t, "1", m.read("../archive/job/a1"))
		require.NoError(t, m.Audit())
	})
}

func TestAnOriginalThatARestoreKeptStaysIfItHasBeenUsedSince(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1", "b2", "c3", "d4", "e5")
		m.moveAndRestore(colleague, func() {
			_, err := m.Evict("archive/job/e5", nil)
			require.NoError(t, err)
		})
		m.connect()
		colleague.connect()
		time.Sleep(time.Minute)
		m.disconnect()
		m.kill()
		m.start()
		colleague.write("job/a1", "edited")
		colleague.rename("job/b2", "job/renamed")
		m.write("job/c3", "edited here")
		time.Sleep(time.Minute)
		m.connectToBoth(wire.Permission_WRITE)
		time.Sleep(time.Minute)
		require.Equal(t, tree{"job": "/", "job/a1": "edited", "job/renamed": "2", "job/c3": "edited here", "job/e5": "5"}, colleague.tree())
	})
}

func TestAMoveIsSentAgainThoughItsEditedCopyGoesFirst(t *testing.T) {
	for _, wasSixthRelease := range []bool{false, true} {
		t.Run(fmt.Sprint(wasSixthRelease), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				m, colleague := s.moverOf("a1", "b2", "c3")
				m.moveAndRestore(colleague, func() { m.write("../archive/job/a1", "edited"); m.write("../archive/job/c3", "") })
				if wasSixthRelease {
					m.PretendSixthReleaseMoves()
				}
				m.online.Store(true)
				m.setFolders(wire.Permission_WRITE)
				require.NoError(t, m.LearnSnapshot(archiveID, func([]byte) (*wire.SnapshotReply, error) {
					return folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: archiveID})
				}))
				m.commitAllOfArchive()
				m.connectToBoth(wire.Permission_WRITE)
				colleague.connect()
				time.Sleep(time.Minute)
				require.Empty(t, colleague.tree())
			})
		})
	}
}

func (m *mover) commitAllOfArchive() {
	m.SetConnected(true)
	for range 10 {
		ctx, cancel := context.WithTimeout(m.t.Context(), time.Second)
		if request, err := m.NextCommit(ctx); err == nil {
			require.EqualValues(m.t, archiveID, request.Folder)
			outcomes, added := m.servers.meta.Commit(archiveID, m.name, request.Ops...)
			require.NoError(m.t, m.Learn(&wire.Update{Folder: archiveID, Revisions: added}))
			m.FinishCommit(request, &wire.CommitReply{Outcomes: outcomes})
		}
		cancel()
	}
}

func TestAMoveOfTheSixthReleaseKeepsTheOriginalIfARestoreLosesItsCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1")
		m.moveAndRestore(colleague, func() {
			_, err := m.Evict("archive/job/a1", nil)
			require.NoError(t, err)
		})
		m.setFolders(wire.Permission_WRITE)
		require.NoError(t, m.LearnSnapshot(folderID, func([]byte) (*wire.SnapshotReply, error) {
			defer m.PretendSixthReleaseMoves()
			return folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: folderID})
		}))
		m.connectToBoth(wire.Permission_WRITE)
		colleague.connect()
		time.Sleep(time.Minute)
		require.Equal(t, "1", colleague.tree()["job/a1"])
	})
}

func TestAnOriginalThatARestoreKeptGoesThoughTheClientStopsAsItsCopyArrives(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m, colleague := s.moverOf("a1")
		m.moveAndRestore(colleague)
		m.connect()
		colleague.connect()
		time.Sleep(time.Minute)
		m.disconnect()
		m.setFolders(wire.Permission_WRITE)
		m.online.Store(true)
		m.hangUp = func() {}
		m.SetConnected(true)
		require.NoError(t, m.LearnSnapshot(archiveID, func([]byte) (*wire.SnapshotReply, error) {
			return folder.Snapshot(s.meta.View(), &wire.SnapshotRequest{Folder: archiveID})
		}))
		for hasArrived := false; !hasArrived; {
			request, err := m.NextCommit(t.Context())
			require.NoError(t, err)
			outcomes, added := s.meta.Commit(archiveID, m.name, request.Ops...)
			require.NoError(t, m.Learn(&wire.Update{Folder: archiveID, Revisions: added}))
			hasArrived = slices.ContainsFunc(added, func(r *wire.Revision) bool { return r.Kind == wire.Kind_FILE })
			m.FinishCommit(request, &wire.CommitReply{Outcomes: outcomes})
		}
		m.restart()
		time.Sleep(time.Minute)
		require.Empty(t, colleague.tree())
		require.Equal(t, "1", m.read("../archive/job/a1"))
	})
}
