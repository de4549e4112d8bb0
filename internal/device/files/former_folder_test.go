package files_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestALostFolderIsEvictedOnlyIfNoRestoreTookIt(t *testing.T) {
	for _, restored := range []uint64{0, 1} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.write("plate", noise(1, 4*megabyte))
			a.wait()
			a.disconnect()
			a.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID + 1, Name: "live"}, Permission: wire.Permission_WRITE, Restored: restored}})
			time.Sleep(time.Minute)
			freed, err := a.Evict("shared", nil)
			require.Equal(t, restored == 1, err != nil, "after a restore it may be the last copy")
			require.Equal(t, restored == 0, freed == 4*megabyte)
		})
	}
}

func TestALostFoldersFilesMakeWayOnAFullDisk(t *testing.T) {
	const size = smallDiskBytes / 2
	for name, c := range map[string]struct {
		restored      uint64
		isOwn, isLate bool
		live          int
		makesWay      bool
	}{
		"for a save":         {live: size, makesWay: true},
		"for an arrival":     {live: size, isLate: true, makesWay: true},
		"with room to spare": {live: size / 8},
		"after a restore":    {live: size, isLate: true, restored: 1},
		"its own saves":      {live: size, isLate: true, isOwn: true},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				author := s.join("author")
				laptop, _ := s.joinOnSmallDisk()
				if c.isOwn {
					author = laptop
				}
				author.write("plate", noise(1, size))
				settle(author, laptop)
				laptop.disconnect()
				m := &mover{member: laptop}
				m.archiveIsOpen.Store(true)
				m.connectToBoth(wire.Permission_WRITE)
				m.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: archiveID, Name: "archive"}, Permission: wire.Permission_WRITE, Restored: c.restored}})
				if live := noise(2, c.live); c.isLate {
					_, added := s.meta.Commit(archiveID, "author", s.storedFile("today", live))
					require.NoError(t, m.Learn(&wire.Update{Folder: archiveID, Revisions: added}))
				} else {
					m.write("../archive/today", live)
				}
				time.Sleep(10 * time.Minute)
				stored := func(path string) int64 {
					usage, err := m.Usage(path)
					require.NoError(t, err)
					return usage.Stored
				}
				require.Equal(t, c.makesWay, stored("shared") == 0)
				require.Equal(t, c.makesWay || c.live < size, stored("archive") == int64(c.live))
			})
		})
	}
}

// storedFile returns the op that makes a file, whose blocks the servers then have.
func (s *servers) storedFile(name, text string) *wire.Op {
	s.mu.Lock()
	defer s.mu.Unlock()
	content := &wire.Content{Size: uint64(len(text))}
	for block := range slices.Chunk([]byte(text), wire.BlockSize) {
		hash := wire.Sum(block)
		content.Hashes, s.blocks[hash] = append(content.Hashes, hash[:]...), block
	}
	return &wire.Op{
		Id: content.Hashes[:wire.IDSize], Verb: wire.Op_CREATE, File: 99, Kind: wire.Kind_FILE, Content: content,
		Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte(name)}, Attributes: &wire.Attributes{Mode: 0o644},
	}
}
