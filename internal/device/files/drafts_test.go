package files_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

const appending = os.O_WRONLY | os.O_APPEND

func (m *member) quarantined() (kept []string) {
	items, err := m.Quarantine().List()
	require.NoError(m.t, err)
	for _, item := range items {
		file, err := m.Quarantine().Open(item.ID)
		require.NoError(m.t, err)
		data := make([]byte, item.Size)
		_, _ = file.ReadAt(data, 0)
		require.NoError(m.t, file.Close())
		kept = append(kept, string(data))
	}
	return kept
}

// unfinished is the design's table of drafts: each leaves a file called doc open.
var unfinished = map[string]struct {
	begin func(m *member) *openFile
	draft string
	held  bool
}{
	"truncate and write":         {func(m *member) *openFile { return m.open("doc", overwrite).write("ha") }, "ha", false},
	"truncate, write and fsync":  {func(m *member) *openFile { return m.open("doc", overwrite).write("ha").sync() }, "ha", false},
	"in place":                   {func(m *member) *openFile { return m.open("doc", os.O_RDWR).write("X") }, "Xaved", false},
	"in place with fsync":        {func(m *member) *openFile { return m.open("doc", os.O_RDWR).write("X").sync() }, "Xaved", true},
	"append":                     {func(m *member) *openFile { return m.open("doc", appending).write("+") }, "saved+", true},
	"delete and create":          {func(m *member) *openFile { m.remove("doc"); return m.open("doc", overwrite).write("ha") }, "ha", true},
	"temporary renamed too soon": {func(m *member) *openFile { f := m.open("t", overwrite).write("ha"); m.rename("t", "doc"); return f }, "ha", true},
}

func TestUnfinishedSaveIsNeverPublished(t *testing.T) {
	for name, save := range unfinished {
		for cause, end := range map[string]func(*member, *openFile){
			"writer killed": func(_ *member, f *openFile) { f.die() },
			"client killed": func(m *member, _ *openFile) { m.kill(); m.start(); m.connect() },
			"write failed": func(m *member, f *openFile) {
				require.ErrorIs(m.t, m.Write(context.Background(), f.process, f.handle, []byte("x"), 1<<41), syscall.EFBIG)
				f.close()
			},
		} {
			t.Run(name+", "+cause, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := s.join("a"), s.join("b")
					a.write("doc", "saved")
					settle(a, b)
					end(a, save.begin(a))
					time.Sleep(time.Minute)
					settle(a, b)
					require.NoError(t, a.Audit())
					require.Equal(t, []string{"doc=saved"}, s.story())
					require.Len(t, a.Status().Problems, 1)
					require.Equal(t, "saved", a.plainTree()["doc"])
					if save.held {
						a.cutPower(faultdisk.LoseEverything)
						a.start()
						a.connect()
						require.Equal(t, 1, a.Status().Held)
						require.Equal(t, save.draft, a.read("doc"))
						require.NoError(t, a.Discard("shared/doc"))
					}
					require.Equal(t, tree{"doc": "saved"}, requireSame(a, b))
					require.Equal(t, []string{save.draft}, a.quarantined())
					require.Zero(t, a.Status().Held)
				})
			})
		}
	}
}

func TestWhatReleasesAHeldFile(t *testing.T) {
	for name, c := range map[string]struct {
		act  func(m *member)
		want []string
	}{
		"accept":         {func(m *member) { require.NoError(m.t, m.Accept("shared/doc")) }, []string{"doc=half"}},
		"a clean append": {func(m *member) { m.open("doc", appending).write(" and more").close() }, []string{"doc=half and more"}},
		"a whole save":   {func(m *member) { m.write("doc", "whole") }, []string{"doc=whole"}},
		"a replacement":  {func(m *member) { m.replace("doc", "whole") }, []string{"doc=whole"}},
		"not a rename":   {func(m *member) { m.rename("doc", "other") }, nil},
		"not a touch":    {func(m *member) { m.open("doc", os.O_WRONLY).close() }, nil},
		"not an edit":    {func(m *member) { m.open("doc", os.O_RDWR).write("H").sync().close() }, nil},
		"not a link":     {func(m *member) { require.NoError(m.t, m.tryLink("doc", "other")) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.open("doc", overwrite).write("half").die()
				c.act(a)
				a.wait()
				require.Equal(t, c.want, s.story())
				a.kill()
				a.start()
				a.connect()
				a.wait()
				require.NoError(t, a.Audit())
				require.Equal(t, c.want, s.story())
			})
		})
	}
}

func TestHeldFileKeepsItsBase(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "1")
		settle(a, b)
		a.open("doc", appending).write("+").die()
		b.write("doc", "2")
		settle(b, a)
		require.Equal(t, "1+", a.read("doc"))
		require.NoError(t, a.Accept("shared/doc"))
		shown := requireSame(a, b)
		require.Equal(t, []string{"1+", "2"}, contents(shown))
		require.Equal(t, "2", shown["doc"])
	})
}

func TestSaveEndsWithItsLastWriter(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		first := a.open("doc", overwrite).write("one ")
		second := a.open("doc", appending).write("two")
		reader := a.open("doc", os.O_RDONLY)
		first.sync().close()
		a.wait()
		require.Empty(t, s.story())
		require.Equal(t, 1, a.Status().Open)
		second.close()
		a.wait()
		require.Equal(t, []string{"doc=one two"}, s.story())
		reader.die()

		// The kernel may send a mapped page through any writable handle, even after its flush.
		mapper, bystander := a.open("doc", os.O_RDWR), a.open("doc", os.O_RDWR)
		require.NoError(t, a.Write(context.Background(), 0, bystander.handle, []byte("ONE"), 0))
		bystander.close()
		a.wait()
		require.Len(t, s.story(), 1)
		mapper.close()
		a.wait()
		require.Equal(t, []string{"doc=one two", "doc=ONE two"}, s.story())
	})
}

func TestMarkedSaveSurvivesWithoutItsRelease(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		f := a.open("doc", overwrite).write("whole").sync()
		require.NoError(t, a.Flush(f.handle, files.Closer{Process: f.process}))
		a.cutPower(faultdisk.LoseEverything)
		a.start()
		a.connect()
		a.wait()
		require.Equal(t, []string{"doc=whole"}, s.story())
	})
}

func TestRewritingTheSameBytesIsNoConflict(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "1")
		settle(a, b)
		a.disconnect()
		b.write("doc", "2")
		b.wait()
		a.write("doc", "1")
		a.connect()
		require.Equal(t, tree{"doc": "2"}, requireSame(a, b))
	})
}

func TestUnlinkedFileStaysUsableAndUnpublished(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "saved")
		f := a.open("doc", os.O_RDWR)
		a.remove("doc")
		time.Sleep(time.Minute)
		text, err := f.write("S").sync().readAll()
		require.NoError(t, err)
		require.Equal(t, "Saved", text)
		f.close()
		require.Empty(t, requireSame(a))
		require.Equal(t, []string{"doc=saved", "-doc"}, s.story())
		time.Sleep(time.Minute)
		requireNoLeftovers(a)
	})
}

const (
	databaseHeader = "SQLite format 3\x00"
	journalHeader  = "\xd9\xd5\x05\xf9\x20\xa1\x63\xd7"
)

func TestHotJournalHoldsItsDatabase(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("db", databaseHeader+"old")
		a.write("travel-journal", "an ordinary file")
		settle(a, b)

		program := a.as(newEditor())
		database := program.open("db", os.O_RDWR)
		journal := program.open("db-journal", overwrite).write(journalHeader + "old")
		database.seek(16).write("n")
		journal.die()
		database.die()
		b.write("db", databaseHeader+"theirs")
		settle(b, a)
		require.Equal(t, databaseHeader+"nld", a.read("db"))
		require.Equal(t, 1, a.Status().Held)
		require.Len(t, b.tree(), 2)

		// SQLite rolls back, deletes the journal, and closes.
		database = a.open("db", os.O_RDWR).seek(16).write("o")
		a.remove("db-journal")
		database.close()
		require.Equal(t, tree{"db": databaseHeader + "theirs", "travel-journal": "an ordinary file"}, requireSame(a, b))
	})
}

func TestFullDiskRecoversOnceFilesAreDeleted(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "saved")
		settle(a, b)
		a.disk.Fill(0)
		_, err := a.tryOpen("new", overwrite)
		require.ErrorIs(t, err, syscall.ENOSPC)
		a.mkdir("d")
		b.rewrite("doc", "newer")
		time.Sleep(time.Minute)
		require.Equal(t, tree{"doc": "saved", "d": "/"}, a.tree())
		require.NotEmpty(t, a.Status().Problems)
		a.disk.Heal()
		time.Sleep(time.Minute)
		require.Equal(t, tree{"doc": "newer", "d": "/"}, requireSame(a, b))
		require.Empty(t, a.Status().Problems)
	})
}

func TestReadingAFileRestoresItsPlainCopy(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("removed", "1")
		a.write("replaced", "2")
		time.Sleep(time.Minute)
		require.NoError(t, a.fs.Remove("files/shared/removed"))
		require.NoError(t, a.fs.Remove("files/shared/replaced"))
		file, err := a.fs.OpenFile("files/shared/replaced", os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("X"), 0)
		require.NoError(t, errors.Join(err, file.Close()))

		require.Equal(t, tree{"removed": "1", "replaced": "2"}, a.tree())
		requireSame(a)
		require.Equal(t, 2, a.Status().Repaired)
		require.Equal(t, []string{"X"}, a.quarantined())
		require.Len(t, s.story(), 2)
	})
}

func TestEditBehindTheMountSurvivesARemoteChange(t *testing.T) {
	for name, change := range map[string]func(m *member){
		"save":   func(m *member) { m.write("edited", "newer"); m.write("touched", "newer") },
		"delete": func(m *member) { m.remove("edited"); m.remove("touched") },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("edited", "saved")
				a.write("touched", "saved too")
				settle(a, b)
				time.Sleep(time.Minute)
				for name, text := range map[string]string{"edited": "S", "touched": "s"} {
					file, err := a.fs.OpenFile("files/shared/"+name, os.O_WRONLY, 0)
					require.NoError(t, err)
					_, err = file.WriteAt([]byte(text), 0)
					require.NoError(t, errors.Join(err, file.SetModTime(time.Now()), file.Close()))
				}
				change(b)
				requireSame(b, a)
				require.Equal(t, []string{"Saved"}, a.quarantined())
			})
		})
	}
}

func TestMovedAwayFileIsStillTheLastSaveOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		good := noise(1, 9<<20)
		a.write("doc", good)
		settle(a, b)
		time.Sleep(time.Minute)
		a.disconnect()
		a.rename("doc", "backup")
		a.open("doc", overwrite).write("half").die()
		time.Sleep(time.Minute)
		require.Len(t, a.Status().Problems, 1)
		require.NoError(t, a.Discard("shared/doc"))

		// The two names share their bytes, and an edit of one must not show in the other.
		a.open("backup", os.O_RDWR).write("edit").close()
		time.Sleep(time.Minute)
		want := brief(tree{"doc": good, "backup": "edit" + good[4:]})
		require.Equal(t, want, brief(a.tree()))
		a.connect()
		require.Equal(t, want, brief(requireSame(a, b)))
		require.Zero(t, a.Status().Repaired)
	})
}

func TestSaveOnAFallbackDoesNotReplaceTheSaveThatWentMissing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "base")
		time.Sleep(time.Minute)
		a.disconnect()
		a.write("doc", "first")
		a.kill()
		old, err := a.disk.Snapshot(".")
		require.NoError(t, err)
		a.start()
		a.connect()
		time.Sleep(time.Minute)
		a.stop()

		require.NoError(t, errors.Join(a.disk.Restore(old), a.disk.Destroy("drafts"), a.disk.Destroy("store"), a.disk.Destroy("files")))
		a.start()
		a.replace("doc", "second")
		a.connect()
		require.Equal(t, []string{"first", "second"}, contents(requireSame(a)))
	})
}

func TestCloseReportsAWriteThatFailedBehindItsWriter(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "saved")
		a.wait()
		f := a.open("doc", overwrite).write(noise(1, wire.BlockSize)).write("makes the spool")
		synctest.Wait()
		a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "store", Count: 1})
		f.write("is answered, and then fails")
		require.ErrorIs(t, a.Flush(f.handle, files.Closer{Process: f.process}), syscall.EIO)
		a.Release(f.handle)
		require.Equal(t, tree{"doc": "saved"}, requireSame(a))
		require.Equal(t, 1, a.Status().Quarantined)
	})
}

func TestStoresThroughAMappingThatAFullDiskCannotTakeAreReported(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "old")
		a.wait()
		mapped := a.open("doc", os.O_RDWR)
		a.disk.Fill(0)
		for range 2 {
			require.Error(t, a.Write(t.Context(), 0, mapped.handle, []byte("NEW"), 0))
		}
		mapped.close()
		a.disk.Heal()
		require.Equal(t, tree{"doc": "old"}, requireSame(a, b))
		require.Equal(t, []string{"doc"}, slices.DeleteFunc(a.problemPaths(), func(path string) bool { return path == "" }), "beside the disk's own")
	})
}
