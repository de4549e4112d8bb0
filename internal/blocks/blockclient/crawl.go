package blockclient

import (
	"sync/atomic"
	"time"

	"vouch/internal/wire"
)

const (
	// The path crawls if a call has taken crawlAfter, and all others together have moved under crawlBytes meanwhile.
	crawlAfter = 4 * time.Second
	crawlBytes = 2 * wire.BlockSize
	// That is believed for crawlFor, since an unused path shows nothing, or until a call of briskBytes has been quicker than that pace.
	// It outlasts a call, so that work which has moved to an equally slow path can end there before it is moved back.
	crawlFor   = callTimeout + 10*time.Second
	briskBytes = 128 << 10
)

// pace tells a slow path to all the servers, which empty questions still pass, from a few slow servers. Each direction has its own.
type pace struct {
	moved     atomic.Int64
	crawledAt atomic.Pointer[time.Time]
	excused   atomic.Pointer[time.Time] // No call that began before this counts.
}

// transfer is one store or read.
type transfer struct {
	pace  *pace
	began time.Time
	moved int64
}

func (p *pace) begin() transfer { return transfer{p, time.Now(), p.moved.Load()} }

// goesOn runs now and then while a call's bytes are on their way.
func (c transfer) goesOn() {
	if excused := c.pace.excused.Load(); excused != nil && c.began.Before(*excused) {
		return
	}
	if time.Since(c.began) >= crawlAfter && c.pace.moved.Load()-c.moved < crawlBytes {
		c.pace.crawledAt.Store(new(time.Now()))
	}
}

func (c transfer) succeeded(bytes int) {
	if c.pace.moved.Add(int64(bytes)); bytes >= briskBytes && time.Since(c.began) < crawlAfter*time.Duration(bytes)/crawlBytes {
		c.pace.excuse()
	}
}

func (p *pace) excuse() {
	p.excused.Store(new(time.Now()))
	p.crawledAt.Store(nil)
}

// Crawls reports whether content has lately hardly moved between here and the servers.
func (c *Client) Crawls() bool { return c.storing.crawls() || c.reading.crawls() }

// ExcuseCrawl is for when the path was cut. What stood still until now says nothing of its speed once it is mended.
func (c *Client) ExcuseCrawl() {
	c.storing.excuse()
	c.reading.excuse()
}

func (p *pace) crawls() bool {
	at := p.crawledAt.Load()
	return at != nil && time.Since(*at) < crawlFor
}
