package files_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

// moveOut is mv, for a file or a directory of files.
func (m *mover) moveOut(name, to string, isDir bool) {
	require.ErrorIs(m.t, m.tryRename(name, to, files.NoReplace), syscall.EXDEV)
	if isDir {
		m.mkdir(to)
		for _, child := range m.names(name) {
			m.write(to+child[len(name):], m.read(child))
		}
	} else {
		m.write(to, m.read(name))
	}
	m.remove(name)
}

func (s *servers) livingHashes(t *testing.T) (hashes []string) {
	view := s.meta.View()
	for _, id := range []uint64{folderID, archiveID} {
		page, err := folder.Snapshot(view, &wire.SnapshotRequest{Folder: id})
		require.NoError(t, err)
		for _, r := range page.Revisions {
			if r.Content.GetSize() > 0 && r.Kind == wire.Kind_FILE {
				hashes = append(hashes, string(r.Content.Hashes))
			}
		}
	}
	return hashes
}

func TestRandomMovesLeaveEachFileInSomeFolder(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				m, colleague := s.moverOf("a1", "b2")
				random, once := rand.New(rand.NewPCG(seed, 0)), s.livingHashes(t)
				for step := range 40 {
					names, fresh := slices.Sorted(maps.Keys(m.tree())), fmt.Sprint("step", step)
					name, verb := []string{"job/a1", "job/b2", "job/c3"}[random.IntN(3)], random.IntN(9)
					hasJob, has := slices.Contains(m.names(""), "job"), slices.Contains(names, name)
					t.Log(step, verb, name, names)
					switch {
					case verb == 0 && has:
						m.moveOut(name, "../archive/"+fresh, false)
					case verb == 1 && hasJob:
						m.moveOut("job", "../archive/"+fresh, true)
					case verb == 1:
						m.mkdir(fresh)
						m.rename(fresh, "job")
					case verb <= 3 && !hasJob:
						m.mkdir("job")
					case verb <= 3 && !has:
						m.write(name, fresh)
					case verb == 4:
						m.Defer(archiveID, &wire.Deferral{Reason: wire.OverQuota})
					case verb == 5:
						m.restart()
					case verb == 6:
						m.archiveIsOpen.Store(random.IntN(3) == 0)
					default:
						time.Sleep(5 * time.Second)
					}
					time.Sleep(time.Duration(random.IntN(2)) * 10 * time.Millisecond)
					require.Subset(t, s.livingHashes(t), once)
				}
				own := m.tree()
				m.archiveIsOpen.Store(true)
				settle(m.member, colleague)
				require.Equal(t, own, requireSame(m.member, colleague))
				require.NotContains(t, strings.Join(s.story(), " "), "conflict")
				require.NoError(t, m.Audit())
			})
		})
	}
}
