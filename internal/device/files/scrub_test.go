package files_test

import (
	"errors"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/device/rules/report"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func (m *member) scrub() report.Scrub {
	m.t.Helper()
	report, err := m.Scrub(m.t.Context(), nil)
	require.NoError(m.t, err)
	return report
}

// rotUnseen damages a file in a directory that is long enough, beneath the page cache.
func (m *member) rotUnseen(directory string, offset int64) {
	m.t.Helper()
	time.Sleep(time.Minute)
	_, err := m.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: directory, Offset: offset, Cached: true})
	require.NoError(m.t, err)
}

func TestAScrubRepairsWhatWasFetchedOfAFileOnDemandAndFetchesNoMore(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("A"), noise(1, 3*wire.BlockSize)
		a.write("film", text)
		a.wait()
		_, err := a.Evict(a.full("film"), nil)
		require.NoError(t, err)
		readPage := func() string {
			f, page := a.open("film", os.O_RDONLY), make([]byte, 4096)
			defer f.close()
			_, err := a.Read(t.Context(), f.handle, page, wire.BlockSize)
			require.NoError(t, err)
			return string(page)
		}
		readPage()
		a.rotUnseen("store", wire.BlockSize+5)
		a.disconnect()
		require.Len(t, a.scrub().Damaged, 1)

		a.connect()
		a.fetched.Store(0)
		report := a.scrub()
		require.Empty(t, report.Damaged)
		require.Equal(t, 1, report.Repaired)
		a.wait()
		require.EqualValues(t, wire.BlockSize, a.fetched.Load())
		require.False(t, a.isWhole("film"))
		a.disconnect()
		require.Equal(t, text[wire.BlockSize:][:4096], readPage())
	})
}

func TestAScrubFindsRotBesideAFreshEditAfterAnySyncHasFailed(t *testing.T) {
	for skip := range 16 {
		inBubble(t, func(t *testing.T, s *servers) {
			a, text := s.join("A"), noise(1, 400_000)
			a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Syncs, Skip: skip, Count: 1})
			a.write("doc", text)
			time.Sleep(time.Minute)
			a.disk.Heal()
			a.wait()
			a.rotUnseen("store", 5)
			a.patchDoc(300_000, "edit")
			a.wait()
			a.scrub()
			require.Equal(t, 1, a.Status().Repaired, "after sync %d failed", skip)
			require.Equal(t, briefly(text[:300_000]+"edit"+text[300_004:]), briefly(a.read("doc")))
		})
	}
}

func TestAScrubFindsRotInAHeldFile(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, text := s.join("A"), noise(1, 400_000)
		a.write("doc", text)
		a.wait()
		a.open("doc", appending).write("held").die()
		a.rotUnseen("store", 5)
		require.Equal(t, 1, a.scrub().Repaired, "rot in the save beneath it is repaired")
		require.Equal(t, 1, a.Status().Held)

		a.rotUnseen("drafts", int64(len(text))+1)
		require.Empty(t, a.scrub().Damaged)
		require.Zero(t, a.Status().Held)
		require.Len(t, a.quarantined(), 2)
		require.Equal(t, briefly(text), briefly(a.read("doc")))
	})
}

func TestARebuildFindsBodiesThatOnlyRetiredVersionsName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("doc", noise(1, 400_000))
		a.wait()
		time.Sleep(time.Minute) // It is retired, and still in the journal's file.
		a.loseIndex()
		require.NoError(t, a.disk.Destroy("files"))
		a.comeBack()
		require.Equal(t, briefly(noise(1, 400_000)), briefly(a.read("doc")))
		require.Zero(t, a.fetched.Load())
	})
}

func TestAStopSoonAfterACrashMakesNoStrays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.mkdir("d")
		a.write("d/old", "old")
		a.mkdir("e")
		a.wait()
		time.Sleep(time.Minute)
		a.remove("d")
		time.Sleep(time.Millisecond)
		a.rename("e", "d")
		a.kill()
		a.start()
		a.stop()
		a.comeBack()
		require.Zero(t, a.scrub().Strays)
		require.Empty(t, a.quarantined())
	})
}

func TestFreeingAFullDiskInHasteMakesNoStrays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("old", "old")
		time.Sleep(time.Minute)
		a.disk.Fill(0)
		a.remove("old")
		time.Sleep(10 * time.Second)
		a.disk.Heal()
		require.NoError(t, errors.Join(a.SyncDir(files.Root), a.fs.SyncDir("store")))
		a.cutPower(faultdisk.LoseEverything)
		a.comeBack()
		require.Empty(t, a.quarantined())
	})
}

func TestDamageIsForgottenOnceTheFileIsKeptOnDemand(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("A"), s.join("B")
		a.write("doc", "small")
		settle(a, b)
		a.SetBudget(1000)
		a.flipBit("doc", 1)
		a.online.Store(false) // It hears of revisions, but cannot fetch.
		require.Len(t, a.scrub().Damaged, 1)
		time.Sleep(100 * time.Millisecond)
		b.rewrite("doc", noise(1, megabyte))
		time.Sleep(100 * time.Millisecond)
		a.online.Store(true)
		a.wait()
		require.Empty(t, a.Status().Problems)
		require.False(t, a.isWhole("doc"))
	})
}

func TestAFolderEmptiedWhileStoppedIsPutBackUnasked(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("one", "1")
		a.write("two", "2")
		a.wait()
		a.stop()
		require.NoError(t, errors.Join(a.disk.Destroy("files/shared/one"), a.disk.Destroy("files/shared/two")))
		a.comeBack()
		require.Equal(t, tree{"one": "1", "two": "2"}, a.plainTree())
	})
}

func TestALinkThatCannotBeMadeLeavesNoOldOneToBecomeAStray(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("doc", "old")
		time.Sleep(time.Minute)
		a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Creates, Under: "files"})
		a.write("doc", "new")
		time.Sleep(time.Minute)
		a.disk.Heal()
		a.scrub()
		require.Empty(t, a.quarantined())
	})
}

func TestAScrubFreesWhatAPowerCutLeftOfAForgottenDraft(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		const leftover = "store/0000000000000123"
		a := s.join("A")
		a.write("doc", "saved")
		time.Sleep(time.Minute)
		file, err := a.fs.OpenFile(leftover, os.O_RDWR|os.O_CREATE, 0o600)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("torn"), 0)
		require.NoError(t, errors.Join(err, file.Close()))
		a.scrub()
		_, err = a.fs.Lstat(leftover)
		require.ErrorIs(t, err, os.ErrNotExist)
	})
}

// lateBodies makes the first link to files/ miss its body, as if a repair had made that just afterwards.
type lateBodies struct {
	disk.FS
	missed *atomic.Bool
}

func (d lateBodies) Link(from, to string) error {
	if strings.HasPrefix(to, "files/") && !d.missed.Swap(true) {
		return os.ErrNotExist
	}
	return d.FS.Link(from, to)
}

func TestAScrubDoesNotFailOnABodyThatARepairHasJustMade(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("doc", "text")
		time.Sleep(time.Minute)
		a.stop()
		var missed atomic.Bool
		missed.Store(true)
		a.wrap = func(fsys disk.FS) disk.FS { return lateBodies{fsys, &missed} }
		a.comeBack()
		time.Sleep(time.Minute)
		require.NoError(t, a.fs.Remove("files/shared/doc"))
		missed.Store(false)
		a.SetConnected(true) // That retries now, so the next retry is a second away.
		time.Sleep(time.Millisecond)
		a.scrub()
		require.Equal(t, tree{"doc": "text"}, a.plainTree())
	})
}

func TestAFirstLinkIsNoRepair(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		for _, name := range []string{"one", "two", "three"} {
			a.write(name, name)
			a.scrub()
		}
		b := s.join("B")
		settle(a, b)
		require.Zero(t, a.Status().Repaired+b.Status().Repaired)
	})
}
