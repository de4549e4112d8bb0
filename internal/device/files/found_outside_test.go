package files_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestWhatWasFetchedBeforeItsCommitOutlastsACrash(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer, reader, text := s.join("writer"), s.join("reader"), noise(1, 3*wire.BlockSize)
		announce(reader, text)
		require.EqualValues(t, len(text), reader.fetched.Swap(0))
		reader.kill()
		writer.write("film", text)
		writer.wait()
		reader.comeBack()
		require.True(t, text == reader.read("film"))
		var fault error
		if again := reader.fetched.Load(); again > wire.BlockSize {
			fault = fmt.Errorf("%d bytes came again", again)
		}
		known.Fails(t, "came again", fault)
	})
}

func TestALostStoreQuarantinesNoRevisionInADirectoryThatWasOnItsWay(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m := s.join("a")
		m.mkdir("dir")
		m.write("dir/file", "saved")
		m.wait()
		time.Sleep(time.Minute)
		// As a crash leaves it, between the two renames that move a directory of plain copies.
		require.NoError(t, errors.Join(m.fs.Mkdir("moving", 0o700), m.fs.Rename("files/shared/dir", "moving/0-1")))
		m.loseStore()
		m.comeBack()
		require.Equal(t, "saved", m.read("dir/file"))
		var fault error
		if m.Status().Quarantined > 0 {
			fault = errors.New("a healthy revision is in quarantine")
		}
		known.Fails(t, "in quarantine", fault)
	})
}

func TestABackupFromBeforeAnEmptyDiskTakesNoSyncedWork(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m := s.join("a")
		for i := range 50 {
			m.write("doc", fmt.Sprint(i))
			m.wait()
		}
		m.kill()
		index, err := m.disk.Snapshot("index")
		require.NoError(t, err)
		drafts, err := m.disk.Snapshot("drafts")
		require.NoError(t, err)
		for _, part := range []string{"files", "store", "index", "drafts"} {
			require.NoError(t, m.disk.Destroy(part))
		}
		m.comeBack()
		time.Sleep(time.Minute)
		m.open("draft", overwrite).write("synced work").sync()
		m.kill()
		require.NoError(t, errors.Join(m.disk.Restore(index), m.disk.Restore(drafts)))
		m.comeBack()
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, m.Status().Quarantined)
	})
}

func TestThisDevicesLateMarkOnAColleaguesSaveDoesNotMakeItThisDevicesOwn(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := s.join("a"), s.join("b"), newEditor()
		b.write("doc", "first")
		settle(b, a)
		a.read("doc")
		writer := a.program()
		writer.read("doc")
		writer.write("doc", "half")
		time.Sleep(20 * time.Second)
		settle(a, b)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.disconnect()
		a.write("doc", "unsent")
		a.as(editor).read("doc")
		time.Sleep(3 * time.Second)
		b.read("doc")
		b.write("doc", "the colleague's")
		b.wait()
		fates.Store(writer.process, finished.ExitedWith(1))
		a.kill()
		require.NoError(t, a.disk.Restore(backup))
		mark := &wire.Op{
			Id: []byte("0123456789abcdef"), Verb: wire.Op_SET_ATTRIBUTES, Parent: make([]byte, wire.IDSize), Kind: wire.Kind_FILE, File: 1234567,
			Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("mark")}, Doubt: &wire.Doubt{Reason: "it failed", Save: s.revisions()[1].Id},
		}
		s.commit(a.name, &wire.CommitRequest{Folder: folderID, Ops: []*wire.Op{mark}})
		a.comeBack()
		a.as(editor).replace("doc", "the editor's")
		require.Equal(t, []string{"the colleague's", "the editor's"}, contents(requireSame(a, b)), s.story())
	})
}

func TestAJobThatReadsWhatAnOldDiskShowsReplacesNoLaterSaveThatComesMeanwhile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, parent := s.join("a"), newEditor()
		a.disconnect()
		a.write("doc", "first")
		time.Sleep(2 * time.Second)
		a.kill()
		backup := a.backUp()
		a.comeBack()
		a.write("doc", "second")
		a.wait()
		a.as(parent).read("doc")
		time.Sleep(10 * time.Second)
		a.kill()
		require.NoError(t, a.disk.Restore(backup))
		a.start()
		job := a.as(parent).child()
		f := job.open("doc", os.O_RDONLY)
		a.connect()
		a.wait()
		text, err := f.readAll()
		require.NoError(t, err)
		require.Equal(t, "first", text)
		f.close()
		job.write("doc", "mine")
		require.Equal(t, []string{"mine", "second"}, contents(requireSame(a)), s.story())
	})
}
