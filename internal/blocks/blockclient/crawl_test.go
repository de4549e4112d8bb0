package blockclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestOnlyAPathThatMovesLittleCrawls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(Client)
		crawlsBeside := func(others int) bool {
			slow := c.storing.begin()
			for range others {
				c.storing.begin().succeeded(wire.BlockSize)
			}
			time.Sleep(crawlAfter)
			slow.goesOn()
			return c.Crawls()
		}
		require.False(t, crawlsBeside(2), "one slow call among quick ones")
		require.True(t, crawlsBeside(0))
		c.storing.begin().succeeded(100)
		c.reading.begin().succeeded(wire.BlockSize)
		require.True(t, c.Crawls(), "the way back may be fast, and a small call passes a slow path too")
		c.storing.begin().succeeded(wire.BlockSize)
		require.False(t, c.Crawls())
		require.True(t, crawlsBeside(0))
		time.Sleep(crawlFor)
		require.False(t, c.Crawls())

		slow := c.reading.begin()
		time.Sleep(crawlAfter)
		c.reading.begin().succeeded(briskBytes)
		slow.goesOn()
		require.False(t, c.Crawls(), "one slow server, on a path that has little else to carry")
	})
}

func TestWhatStoodStillInACutIsNoCrawl(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := new(Client)
		early, late := c.storing.begin(), c.reading.begin()
		time.Sleep(crawlAfter)
		early.goesOn()
		c.ExcuseCrawl()
		time.Sleep(time.Second)
		late.goesOn()
		require.False(t, c.Crawls())
		after := c.reading.begin()
		time.Sleep(crawlAfter)
		after.goesOn()
		require.True(t, c.Crawls())
	})
}
