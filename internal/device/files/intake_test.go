package files_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/files/intake"
	"vouch/internal/device/rules/finished"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// inARun returns a program whose next files are answered early, and those that it has made so far. The core has them all.
func inARun(s *servers) (_ *job, top files.Node, made tree) {
	a := mount(s.join("a"), true)
	a.wait()
	j := a.job(a.member, "render")
	made = j.saveMany(a.directory(""), "first", 12)
	time.Sleep(3 * time.Millisecond)
	return j, a.directory(""), made
}

// saveAhead makes files that the core has yet to hear of.
func (j *job) saveAhead(top files.Node, made tree) {
	before := j.promised.Load()
	maps.Copy(made, j.saveMany(top, "ahead", 5))
	require.Equal(j.t, before, j.promised.Load())
}

func (j *job) heldNames() (names []string) {
	for _, f := range j.Held().Files {
		names = append(names, string(f.Path))
	}
	return names
}

func (j *job) quarantined() tree {
	items, err := j.Quarantine().List()
	require.NoError(j.t, err)
	found := tree{}
	for _, item := range items {
		file, err := j.Quarantine().Open(item.ID)
		require.NoError(j.t, err)
		data, _ := io.ReadAll(io.NewSectionReader(file, 0, item.Size))
		found[item.Path[len("shared/"):]] = string(data)
		require.NoError(j.t, file.Close())
	}
	return found
}

func (j *job) hasLog() bool {
	_, err := j.fs.Lstat(intake.LogName)
	return err == nil
}

func TestAKilledClientHasEveryFileThatItAnsweredFor(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, made := inARun(s)
		j.saveAhead(top, made)
		j.kill()
		j.restart()
		require.Equal(t, made, j.tree())
		require.Equal(t, []string{"shared/ahead4"}, j.heldNames())
		j.wait()
		require.Len(t, s.revisions(), len(made)-1)
		require.False(t, j.hasLog())
	})
}

func TestAFileThatWasDeletedAfterItsRunStaysSoThroughAKill(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, made := inARun(s)
		j.saveAhead(top, made)
		require.NoError(t, j.front.Unlink(j.id, top, "ahead4"))
		j.kill()
		j.restart()
		delete(made, "ahead4")
		require.Equal(t, made, j.tree())
	})
}

func TestARunLeavesNothingBehind(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, made := inARun(s)
		j.saveAhead(top, made)
		require.True(t, j.hasLog())
		j.end(finished.ExitedWith(0))
		time.Sleep(time.Second)
		require.False(t, j.hasLog())
		require.Len(t, s.revisions(), len(made))
	})
}

func TestALogFromBeforeAPowerCutCountsForNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, made := inARun(s)
		j.saveAhead(top, maps.Clone(made))
		j.cutPower(faultdisk.LoseNothing)
		j.boots++
		j.restart()
		require.Equal(t, made, j.tree())
		require.Empty(t, j.quarantined())
	})
}

func TestFilesThatCannotBeMadeAsTheyWereGoToQuarantine(t *testing.T) {
	for name, harm := range map[string]func(*job){
		"a lost index": func(j *job) { require.NoError(j.t, j.disk.Destroy("index")) },
		"a damaged log": func(j *job) {
			log, err := j.disk.Boot().OpenFile(intake.LogName, os.O_WRONLY, 0)
			require.NoError(j.t, err)
			_, err = log.WriteAt([]byte("rot"), 200)
			require.NoError(j.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				j, top, _ := inARun(s)
				ahead := tree{}
				j.saveAhead(top, ahead)
				j.kill()
				harm(j)
				j.restart()
				j.wait()
				require.Subset(t, j.quarantined(), ahead)
				require.NotContains(t, s.story(), "ahead0=ahead0")
			})
		})
	}
}

func TestFilesThatAFullDiskRefusesLateComeOnceItHasRoom(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			j, top, made := inARun(s)
			j.saveAhead(top, made)
			_, open, err := j.create(top, "open", os.O_WRONLY)
			require.NoError(t, err)
			j.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "store", Err: syscall.ENOSPC, Skip: 2})
			time.Sleep(10 * time.Millisecond)

			require.ErrorIs(t, j.close(open), syscall.ENOSPC)
			require.ErrorIs(t, j.save(top, "_SUCCESS"), syscall.ENOSPC)
			require.Len(t, j.intake.Problems(), 1)
			briefly, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			require.Error(t, j.intake.AwaitMended(briefly))
			require.NoError(t, j.front.Unlink(j.id, top, "first0"))
			if delete(made, "first0"); restarts {
				j.closeIntake()
				j.stop()
				j.restart()
			}
			time.Sleep(time.Minute)
			j.disk.Heal()
			time.Sleep(time.Minute)

			made["open"] = ""
			require.Equal(t, made, j.tree())
			require.Equal(t, []string{"shared/open"}, j.heldNames())
			require.Contains(t, s.story(), "ahead4=ahead4")
			require.Empty(t, j.quarantined())
			require.Empty(t, j.intake.Problems())
			require.False(t, j.hasLog())
		})
	}
}

func TestRefusedFilesOutlastAPowerCut(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, _ := inARun(s)
		ahead := tree{}
		j.saveAhead(top, ahead)
		j.disk.Fail(faultdisk.Failure{Calls: faultdisk.Creates, Under: "store", Err: syscall.ENOSPC})
		time.Sleep(time.Minute)
		j.cutPower(faultdisk.LoseEverything)
		j.boots++
		j.disk.Heal()
		j.restart()
		require.Equal(t, ahead, j.quarantined())
	})
}

func TestFilesWhoseRightEndsBeforeTheCoreHasThemGoToQuarantine(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, _ := inARun(s)
		ahead := tree{}
		j.saveAhead(top, ahead)
		j.SetFolders([]*wire.Grant{{Folder: &wire.Folder{Id: folderID, Name: "shared"}, Permission: wire.Permission_READ}})
		time.Sleep(time.Second)
		require.Equal(t, ahead, j.quarantined())
		require.ErrorIs(t, j.save(top, "more"), syscall.EROFS)
	})
}

func TestAFailedReadCountsAgainstAFileThatTheCoreMadeLater(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, _ := inARun(s)
		_, h, err := j.create(top, "cut", os.O_WRONLY)
		require.NoError(t, err)
		require.NoError(t, j.front.Write(t.Context(), j.id, h, []byte("half"), 0))
		time.Sleep(200 * time.Microsecond)
		j.front.NoteError(j.id, true, 100*time.Microsecond)
		require.NoError(t, j.close(h))
		j.end(finished.ExitedWith(0))
		j.wait()
		require.Equal(t, []string{"shared/cut"}, j.heldNames())
	})
}

func TestWhatIsUnpackedFromAHeldArchiveIsHeldThroughAKill(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := mount(s.join("a"), true)
		j := a.job(a.member, "tar") // It is older than the archive's writer, so only the open file tells.
		a.tool("curl").open("archive", overwrite).write("half").die()
		a.wait()
		a.as(j.id).open("archive", os.O_RDONLY)
		j.saveMany(a.directory(""), "file", 20)
		j.kill()
		j.end(finished.ExitedWith(0))
		j.restart()
		time.Sleep(time.Minute)
		require.Empty(t, s.story())
		require.Len(t, j.heldNames(), 21)
	})
}

func TestAModeThatIsSetAfterTheCloseLeavesWithTheSave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, made := inARun(s)
		attr, h, err := j.create(top, "last", os.O_WRONLY)
		require.NoError(t, errors.Join(err, j.front.Write(t.Context(), j.id, h, []byte("text"), 0), j.close(h)))
		time.Sleep(1100 * time.Microsecond) // The core has just heard those.
		_, err = j.front.SetAttr(t.Context(), 0, attr.Node, files.Change{Mode: new(os.FileMode(0o600))})
		require.NoError(t, err)
		j.end(finished.ExitedWith(0))
		time.Sleep(time.Second)
		require.Len(t, s.revisions(), len(made)+1)
	})
}

func TestTheCoreFallsOnlySoFarBehind(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		j, top, made := inARun(s)
		before := j.promised.Load()
		maps.Copy(made, j.saveMany(top, "many", 500))
		require.Greater(t, j.promised.Load()-before, int64(400))
		var listed []string
		require.NoError(t, j.front.ReadDir(top, 0, false, func(e files.DirEntry) bool { listed = append(listed, e.Name); return true }))
		require.ElementsMatch(t, slices.Collect(maps.Keys(made)), listed)
	})
}
