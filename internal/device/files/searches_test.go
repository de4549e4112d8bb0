package files_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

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
						_, _ = a.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipByte, Name: name, Offset: rottenAt}) // Some are shorter.
					}
				}
			}
			start := time.Now()
			a.connect()
			a.wait()
			require.Less(t, time.Since(start), 3*time.Second)
			require.Empty(t, s.story())
		})
	}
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

func TestOnlyABadSectorOutlastsThePatienceForAnUnsentSave(t *testing.T) {
	for bad, arrives := range map[bool]int{false: 1, true: 0} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			a.disconnect()
			a.write("doc", noise(1, 20_000))
			time.Sleep(time.Minute)
			if bad {
				_, err := a.disk.Damage(faultdisk.Damage{Rot: faultdisk.BadSector, Name: "files/shared/doc"})
				require.NoError(t, err)
			} else {
				a.disk.Fail(faultdisk.Failure{Calls: faultdisk.Reads})
			}
			a.connect()
			time.Sleep(30 * time.Minute)
			a.disk.Heal()
			a.wait()
			require.Len(t, s.revisions(), arrives)
			require.Equal(t, 1-arrives, a.Status().Quarantined)
		})
	}
}

func TestWaitDoesNotWaitForALostDatabaseThatItsJournalHolds(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("db", databaseHeader+"sent")
		a.wait()
		a.disconnect()
		a.write("db", databaseHeader+"unsent")
		a.open("db-journal", overwrite).write(journalHeader + "old").die()
		time.Sleep(time.Minute)
		a.flipBit("db", 17)
		a.connect()
		for range 2 {
			a.wait()
			time.Sleep(time.Minute)
		}
		require.Equal(t, 1, a.Status().Quarantined)
	})
}

func TestNoSearchStandsForABlockThatAMemberMayHave(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "shared")
		a.wait()
		rationer := fetch.NewRationer(a)
		find := func(text string) error {
			hash := wire.Sum([]byte(text))
			rationer.NoteMissing(hash)
			_, err := rationer.Block(t.Context(), &wire.GetBlockRequest{Folder: folderID, Hash: hash[:]})
			return err
		}
		require.Error(t, find("never sent"))
		require.NoError(t, find("shared"))
	})
}
