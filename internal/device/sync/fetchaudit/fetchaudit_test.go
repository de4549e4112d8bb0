package fetchaudit_test

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/sync/fetchaudit"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestABusyDeviceTellsOfEveryDownloadOnceAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		told := make(chan int, 1000)
		log := fetchaudit.New(func(_ context.Context, some *wire.Downloads) error { told <- len(some.Seqs); return nil }, ignore)
		go log.Run(t.Context())
		for seq := range uint64(6000) {
			log.Fetched(7, revision(seq))
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(time.Hour)
		require.LessOrEqual(t, len(told), 14)
		total := 0
		for len(told) > 0 {
			total += <-told
		}
		require.Equal(t, 6000, total)
	})
}

func TestWhatCouldNotBeToldKeepsItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ages [][]uint64
		failure := errors.New("offline")
		log := fetchaudit.New(func(_ context.Context, some *wire.Downloads) error { ages = append(ages, some.AgesMs); return failure }, ignore)
		log.Fetched(7, revision(1))
		log.Tell(t.Context())
		time.Sleep(time.Second)
		failure = nil
		log.Tell(t.Context())
		log.Tell(t.Context())
		require.Equal(t, [][]uint64{{0}, {1000}}, ages)
	})
}

func TestEachDownloadIsAnnouncedOrToldWithinASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heard sync.Map
		hear := func(_ context.Context, some *wire.Downloads) error {
			for _, seq := range some.Seqs {
				heard.Store(seq, true)
			}
			return nil
		}
		log := fetchaudit.New(hear, hear)
		go log.Run(t.Context())
		for seq := range uint64(100) {
			log.Fetched(7, revision(seq+1))
			time.Sleep(1001 * time.Millisecond)
			_, has := heard.Load(seq + 1)
			require.True(t, has, seq)
		}
	})
}

func TestADownloadJustBeforeACrashIsAudited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heard atomic.Bool
		hear := func(context.Context, *wire.Downloads) error { heard.Store(true); return nil }
		life, crash := context.WithCancel(t.Context())
		log := fetchaudit.New(hear, hear)
		go log.Run(life)
		log.Fetched(7, revision(1))
		time.Sleep(900 * time.Millisecond)
		crash()
		go fetchaudit.New(hear, hear).Run(t.Context())
		time.Sleep(time.Hour)
		var fault error
		if !heard.Load() {
			fault = errors.New("the servers never heard of it")
		}
		known.Fails(t, "never heard", fault)
	})
}

func ignore(context.Context, *wire.Downloads) error { return nil }

func revision(seq uint64) *wire.Revision {
	return &wire.Revision{Seq: seq, Content: &wire.Content{Size: 1}}
}
