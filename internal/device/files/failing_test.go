package files_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// startOnFailingDisk gives the client some time on a disk that fails, and then heals it.
// It reports whether the failure struck.
func (m *member) startOnFailingDisk(failure faultdisk.Failure) bool {
	before, fsys := m.disk.Injected(), m.disk.Boot()
	m.disk.Fail(failure)
	core, err := files.Open(files.Config{Disk: fsys, Remote: m, Processes: editors{}, Device: m.name})
	if err == nil { // It may refuse to start.
		m.Core, m.fs = core, fsys
		m.connect()
		time.Sleep(5 * time.Second)
	}
	if m.disk.Heal(); err != nil {
		m.start()
		m.connect()
	}
	m.wait()
	return m.disk.Injected() > before
}

// atEveryFailingCall has the disk fail at a start's first call, then at its second, and so on.
func atEveryFailingCall(t *testing.T, prepare func(*servers) *member, check func(*member)) {
	for _, failure := range []faultdisk.Failure{
		{Calls: faultdisk.Reads}, {Calls: faultdisk.Lookups}, {Calls: faultdisk.AnyCalls},
		{Calls: faultdisk.Reads | faultdisk.Lookups, Count: 1}, {Calls: faultdisk.Writes | faultdisk.Creates, Err: syscall.ENOSPC},
	} {
		t.Run(fmt.Sprintf("calls %b, count %d", failure.Calls, failure.Count), func(t *testing.T) {
			t.Parallel()
			for struck := true; struck && !t.Failed(); failure.Skip++ {
				inBubble(t, func(t *testing.T, s *servers) {
					m := prepare(s)
					defer func() {
						if t.Failed() {
							t.Logf("%+v", failure)
						}
					}()
					struck = m.startOnFailingDisk(failure)
					check(m)
				})
			}
		})
	}
}

func (m *member) requireNothingSetAside() {
	m.t.Helper()
	items, err := m.Quarantine().List()
	require.NoError(m.t, err)
	require.Empty(m.t, items)
}

func TestAFailingDiskIsNoEvidenceInARebuild(t *testing.T) {
	atEveryFailingCall(t, func(s *servers) *member {
		a := s.join("a")
		a.write(".vouchignore", "local\n")
		a.write("doc", "sent")
		a.write("local", "ignored")
		time.Sleep(time.Minute)
		a.loseIndex()
		return a
	}, func(a *member) {
		a.requireNothingSetAside()
		require.Equal(a.t, tree{".vouchignore": "local\n", "doc": "sent", "local": "ignored"}, a.tree())
	})
}

func killedWithUnsentSave(s *servers) *member {
	a := s.join("a")
	a.write("doc", "sent")
	time.Sleep(time.Minute)
	a.disconnect()
	a.open("doc", overwrite).write("unsent").sync().close()
	a.kill()
	return a
}

func requireUnsentSaveArrived(a *member) {
	a.requireNothingSetAside()
	require.Equal(a.t, []string{"doc=sent", "doc=unsent"}, a.servers.story())
}

func TestAFailingDiskIsNoEvidenceInRecovery(t *testing.T) {
	atEveryFailingCall(t, killedWithUnsentSave, requireUnsentSaveArrived)
}

func TestAFailingDiskIsNoEvidenceWithoutTheJournal(t *testing.T) {
	atEveryFailingCall(t, func(s *servers) *member {
		a := killedWithUnsentSave(s)
		require.NoError(a.t, a.disk.Destroy("drafts/journal"))
		return a
	}, requireUnsentSaveArrived)
}

func TestAFailingDiskDoesNotHideAnOldIndex(t *testing.T) {
	atEveryFailingCall(t, func(s *servers) *member {
		a := s.join("a")
		a.write("doc", "old")
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(a.t, err)
		a.write("doc", "new")
		time.Sleep(time.Minute)
		a.stop()
		require.NoError(a.t, a.disk.Restore(backup))
		a.fetched.Store(0)
		return a
	}, func(a *member) {
		a.requireNothingSetAside()
		require.Equal(a.t, tree{"doc": "new"}, requireSame(a))
		require.Zero(a.t, a.fetched.Load())
	})
}

func TestABadSectorDoesNotKeepTheClientFromStarting(t *testing.T) {
	for _, name := range []string{"drafts/journal", "index/main", "index.witness"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := killedWithUnsentSave(s)
			_, err := a.disk.Damage(faultdisk.Damage{Rot: faultdisk.BadSector, Name: name})
			require.NoError(t, err)
			a.comeBack()
			requireUnsentSaveArrived(a)
		})
	}
}

func TestRemainsReachQuarantineOnceTheDiskHasRoom(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.open("doc", os.O_WRONLY|os.O_CREATE).write("hours of work").sync()
		a.kill()
		require.NoError(t, a.disk.Destroy("drafts/journal"))
		a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Creates, Under: "quarantine"})
		a.start()
		time.Sleep(time.Minute)
		a.stop()
		a.disk.Heal()
		a.comeBack()
		items, err := a.Quarantine().List()
		require.NoError(t, err)
		require.Len(t, items, 1)
		require.EqualValues(t, len("hours of work"), items[0].Size)
	})
}

func TestASentSaveIsKnownUnderItsFormerName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "sent")
		a.wait()
		a.disconnect()
		a.rename("doc", "kept")
		a.open("doc", overwrite)
		a.kill()
		require.NoError(t, a.disk.Destroy("index"))
		a.comeBack()
		a.requireNothingSetAside()
		require.Equal(t, tree{"doc": "sent"}, requireSame(a))
	})
}

func TestALostStoreComesBackFromThePlainFiles(t *testing.T) {
	atEveryFailingCall(t, func(s *servers) *member {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "sent")
		a.write("replaced", "old")
		time.Sleep(time.Minute)
		a.disconnect()
		a.write("new", "unsent")
		b.remove("replaced")
		time.Sleep(time.Minute)
		a.rename("doc", "moved")
		a.kill()
		require.NoError(a.t, a.disk.Destroy("store"))
		return a
	}, func(a *member) {
		a.requireNothingSetAside()
		require.Equal(a.t, tree{"moved": "sent", "new": "unsent"}, requireSame(a))
	})
}

func TestSavesPiledOnUnsentRotAreGivenUpWithoutDelay(t *testing.T) {
	for _, rotFirst := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.disconnect()
			a.write("doc", noise(1, 400_000))
			time.Sleep(time.Minute)
			if rotFirst {
				a.flipBit("doc", rottenAt)
			}
			for i := range 12 {
				a.patchDoc(0, fmt.Sprint(i))
			}
			if time.Sleep(time.Minute); !rotFirst {
				kept, err := a.disk.Files("drafts")
				require.NoError(t, err)
				for _, name := range append(kept, "files/shared/doc") {
					if name != "drafts/journal" {
						_, _ = a.disk.Damage(faultdisk.Damage{Name: name, Offset: rottenAt}) // Some are shorter.
					}
				}
			}
			a.readPause = time.Second
			start := time.Now()
			a.connect()
			a.wait()
			require.Less(t, time.Since(start), 3*time.Second)
			require.Empty(t, s.story())
		})
	}
}

func TestASaveOutlivesBothItsRecords(t *testing.T) {
	atEveryFailingCall(t, func(s *servers) *member {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "replaced")
		time.Sleep(time.Minute)
		b.write("doc", "sent")
		time.Sleep(time.Second)
		a.disconnect()
		a.open("doc", overwrite).write("unsent").sync().close()
		a.kill()
		require.NoError(a.t, errors.Join(a.disk.Destroy("index"), a.disk.Destroy("drafts/journal")))
		return a
	}, func(a *member) {
		items, err := a.Quarantine().List()
		require.NoError(a.t, err)
		require.Len(a.t, items, 1)
		require.Equal(a.t, "unsent", a.readPlain(strings.TrimPrefix(items[0].File, "/memory/")))
	})
}

func TestASaveOutlivesARollbackThatNoWitnessShows(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "sent")
		time.Sleep(time.Minute)
		a.scrub()
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.stop()
		a.start()
		a.open("doc", overwrite).write("unsent").sync().close()
		a.kill()
		require.NoError(t, errors.Join(a.disk.Restore(backup), a.disk.Destroy("index.witness")))
		a.comeBack()
		require.Equal(t, 1, a.Status().Quarantined)
	})
}

func TestRotInTheJournalDoesNotCostAnAppliedSaveItsBody(t *testing.T) {
	for offset, more := int64(0), true; more; offset += 20 {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.disconnect()
			a.write("doc", "unsent")
			time.Sleep(time.Second)
			a.kill()
			require.NoError(t, a.disk.Destroy("files"))
			_, err := a.disk.Damage(faultdisk.Damage{Name: "drafts/journal", Offset: offset})
			more = err == nil
			for range 2 {
				a.start()
				time.Sleep(time.Minute)
				a.stop()
			}
			a.comeBack()
			require.Equal(t, []string{"doc=unsent"}, s.story(), offset)
			a.requireNothingSetAside()
		})
	}
}

func TestAnOldIndexDoesNotRepairWhatIsInQuarantine(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "sent")
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.flipBit("doc", 0)
		rotten := a.readPlain("files/shared/doc")
		a.loseIndex()
		a.comeBack()
		a.kill()
		require.NoError(t, errors.Join(a.disk.Restore(backup), a.disk.Destroy("files")))
		a.comeBack()
		require.Equal(t, "sent", a.read("doc"))
		items, err := a.Quarantine().List()
		require.NoError(t, err)
		require.Equal(t, rotten, a.readPlain(strings.TrimPrefix(items[0].File, "/memory/")))
	})
}

func TestDamageWaitsForItsReportAcrossACrash(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "sent")
		a.open("doc", overwrite).write("torn").die()
		a.kill()
		a.start()
		incidents := a.Incidents()
		require.Len(t, incidents, 1)
		require.Equal(t, []any{uint64(folderID), "doc", "torn"}, []any{incidents[0].Folder, string(incidents[0].Path), incidents[0].Verdict})
		a.ForgetIncidents(incidents)
		require.Empty(t, a.Incidents())
	})
}

func TestARebuildRemembersAnEditedBodyAcrossItsAttempts(t *testing.T) {
	sent := noise(1, 300_000)
	atEveryFailingCall(t, func(s *servers) *member {
		a := s.join("a")
		a.write("doc", sent)
		a.wait()
		a.disconnect()
		backup, err := a.disk.Snapshot("index")
		require.NoError(a.t, err)
		a.patchDoc(0, "unsent")
		time.Sleep(time.Second)
		a.kill()
		require.NoError(a.t, a.disk.Restore(backup))
		return a
	}, func(a *member) {
		require.Equal(a.t, briefly(sent), briefly(a.readPlain("files/shared/doc")))
	})
}

func TestAnEditOnTopOfRotIsSentFromAFailingDisk(t *testing.T) {
	sent := noise(1, 85_000)
	atEveryFailingCall(t, func(s *servers) *member {
		a := s.join("a")
		f := a.open("doc", overwrite).write(sent).sync()
		f.seek(0).write(sent[:10]).close() // So that it is in two parts until it is applied.
		a.wait()
		a.disconnect()
		a.flipBit("doc", rottenAt)
		a.open("doc", appending).write("more").sync().close()
		a.rename("doc", "doc.bak")
		a.open("doc", overwrite).write("new").sync().close()
		a.remove("doc.bak")
		a.remove("doc")
		time.Sleep(time.Second)
		a.cutPower(faultdisk.LoseEverything)
		return a
	}, func(a *member) {
		require.Contains(a.t, a.servers.contents(), briefly(sent+"more"))
	})
}

func TestOneSearchStandsForManyLostSaves(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		for i := range 100 {
			a.write(fmt.Sprint("doc", i), fmt.Sprint("unsent ", i))
		}
		time.Sleep(time.Minute)
		a.stop()
		require.NoError(t, errors.Join(a.disk.Destroy("store"), a.disk.Destroy("files")))
		var searches atomic.Int32
		a.beforeFetch = func(wire.Hash) { searches.Add(1) }
		a.comeBack()
		require.Equal(t, 100, a.Status().Quarantined)
		require.Less(t, searches.Load(), int32(5))
	})
}

func TestASaveIsKeptWhereverItsJournalRotsAndTheIndexIsLost(t *testing.T) {
	for offset, more := int64(0), true; more; offset += 10 {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.disconnect()
			a.open("doc", overwrite).write("unsent").sync().close()
			a.kill()
			_, err := a.disk.Damage(faultdisk.Damage{Name: "drafts/journal", Offset: offset})
			more = err == nil
			a.loseIndex()
			a.comeBack()
			items, err := a.Quarantine().List()
			require.NoError(t, err)
			require.Len(t, items, 1, offset)
			require.Equal(t, "unsent", a.readPlain(strings.TrimPrefix(items[0].File, "/memory/")), offset)
		})
	}
}
