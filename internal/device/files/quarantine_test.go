package files_test

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/wire"
)

const laterFolder = folderID + 1

// passNameOn renames the folder, and gives its name to a new one.
func (m *member) passNameOn() {
	m.SetFolders([]*wire.Grant{
		{Folder: &wire.Folder{Id: folderID, Name: "archive"}, Permission: wire.Permission_WRITE},
		{Folder: &wire.Folder{Id: laterFolder, Name: "shared"}, Permission: wire.Permission_WRITE},
	})
	time.Sleep(time.Minute)
}

func (m *member) items() []quarantine.Item {
	items, err := m.Quarantine().List()
	require.NoError(m.t, err)
	return items
}

func (m *member) overwriteState(name string, data []byte) {
	file, err := m.fs.OpenFile(name, os.O_WRONLY|os.O_TRUNC, 0)
	require.NoError(m.t, err)
	_, err = file.WriteAt(data, 0)
	require.NoError(m.t, err)
	require.NoError(m.t, file.Close())
}

// describeAsSixthRelease leaves each item without a folder and a sum.
func (m *member) describeAsSixthRelease() {
	for _, item := range m.items() {
		name := "quarantine/" + item.ID + "/about.json"
		var about map[string]json.RawMessage
		require.NoError(m.t, json.Unmarshal([]byte(m.readPlain(name)), &about))
		delete(about, "folder")
		delete(about, "sum")
		data, err := json.Marshal(about)
		require.NoError(m.t, err)
		m.overwriteState(name, data)
	}
}

func TestAPurgeSparesTheQuarantineOfAFolderThatHadTheSameName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("pay", "figures")
		a.setHalfAside("pay")
		a.disconnect()
		a.passNameOn()
		purge := &wire.Purge{File: 99, Paths: [][]byte{[]byte("pay")}, TimeNs: time.Now().UnixNano()}
		require.NoError(t, a.LearnSnapshot(laterFolder, func([]byte) (*wire.SnapshotReply, error) {
			return &wire.SnapshotReply{Cursor: &wire.Cursor{}, Purges: []*wire.Purge{purge}}, nil
		}))
		require.Equal(t, tree{"archive/pay": "half"}, a.keptAside())
	})
}

func TestAPurgeSparesTheQuarantineOfALivingFileThatHadTheSamePath(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("export", "work")
		a.setHalfAside("export")
		a.rename("export", "final")
		a.wait()
		time.Sleep(time.Minute)
		a.write("export", "figures")
		a.wait()
		s.purge(a.purgeOf("export"))
		a.wait()
		require.Equal(t, tree{"final": "work"}, a.tree())
		require.Equal(t, []string{"half"}, a.quarantined())
	})
}

func TestItemsOfTheSixthReleaseFindTheirFolderOrNone(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		for _, name := range []string{"living", "deleted"} {
			a.write(name, "figures")
			a.setHalfAside(name)
		}
		a.remove("deleted")
		a.wait()
		a.disconnect()
		a.describeAsSixthRelease()
		time.Sleep(time.Minute)
		a.passNameOn()
		a.stop()
		a.start()
		items := a.items()
		require.Equal(t, "archive/living", items[0].Path)
		require.False(t, items[0].Homeless)
		require.True(t, items[1].Homeless)
	})
}

func TestRotInQuarantineShows(t *testing.T) {
	for _, release := range []string{"this", "sixth"} {
		t.Run(release, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("edited", noise(1, 100_000))
				a.write("replaced", "figures")
				a.wait()
				a.open("edited", os.O_WRONLY).write("half").die()
				if a.setHalfAside("replaced"); release == "sixth" {
					a.describeAsSixthRelease()
					a.stop()
					a.start()
					time.Sleep(time.Minute)
				}
				require.Len(t, a.items(), 2)
				for _, item := range a.items() {
					require.False(t, item.Homeless)
					kept, err := a.Quarantine().Open(item.ID)
					require.NoError(t, err)
					require.NoError(t, item.Sum.Check(io.NewSectionReader(kept, 0, item.Size)))
					name := "quarantine/" + item.ID + "/kept"
					a.overwriteState(name, []byte("H"+a.readPlain(name)[1:]))
					require.ErrorIs(t, item.Sum.Check(io.NewSectionReader(kept, 0, item.Size)), quarantine.ErrChanged)
					require.NoError(t, kept.Close())
				}
			})
		})
	}
}

func TestAnItemOfTheSixthReleaseDoesNotGoToAnOlderFolderThatTookItsName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.SetFolders([]*wire.Grant{
			{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: wire.Permission_WRITE},
			{Folder: &wire.Folder{Id: laterFolder, Name: "next"}, Permission: wire.Permission_WRITE},
		})
		time.Sleep(time.Minute)
		a.open("new", overwrite).write("half").die()
		time.Sleep(time.Minute)
		require.NoError(t, a.Discard("shared/new"))
		time.Sleep(time.Minute)
		a.describeAsSixthRelease()
		a.passNameOn()
		a.stop()
		a.start()
		require.True(t, a.items()[0].Homeless)
	})
}

func TestWhatIsWrittenJustAsAConflictIsResolvedIsKept(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "one")
		a.write("copy", "other")
		a.wait()
		require.NoError(t, a.Removable("shared/doc"))
		late := a.open("doc", os.O_WRONLY).seek(3)
		a.rename("copy", "doc")
		late.write(" two").sync().close()
		time.Sleep(time.Minute)
		require.Equal(t, tree{"doc": "one two"}, a.keptAside())
	})
}

func TestStatusNamesAFolderThatWasLostWithTheIndex(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "one")
		a.wait()
		time.Sleep(time.Minute)
		a.loseIndex()
		a.start()
		a.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: laterFolder, Name: "other"}, Permission: wire.Permission_WRITE}})
		require.Contains(t, fmt.Sprint(a.Status().Problems), "files/shared: copy out")
	})
}
