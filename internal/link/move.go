package link

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

const (
	firstSettle = 2 * time.Second
	firstHedge  = 500 * time.Millisecond
	// greetingMargin is how much slower than its best a greeting may be on a healthy network.
	greetingMargin = 400 * time.Millisecond
	mostStrikes    = 5
	// silenceStrikes is when even a silent gateway is given until its connection ends.
	silenceStrikes = 3
	// longestSpell is how long greetings may be evenly slow before that counts as the link's own pace.
	longestSpell = 30 * time.Second

	slowCommit   = 500 * time.Millisecond
	paceInterval = 5 * time.Second
)

// pace tells one failed gateway from a congested network, where every gateway
// looks bad and each move makes it worse. Only in the first case is another
// gateway quick to greet. Each slow greeting halves the device's eagerness.
type pace struct {
	quickest time.Duration
	strikes  int

	// The slow greetings that were accepted since the last quick one.
	spellBegan time.Time
	spellBest  time.Duration
}

// onLink notes an accepted greeting. A laptop may have moved further away, and must not take that for congestion for ever.
func (p pace) onLink(greeting time.Duration, now time.Time) pace {
	switch {
	case greeting < p.quickest+greetingMargin:
		p.spellBegan = time.Time{}
	case p.spellBegan.IsZero():
		p.spellBegan, p.spellBest = now, greeting
	case now.Sub(p.spellBegan) < longestSpell:
		p.spellBest = min(p.spellBest, greeting)
	case (greeting - p.spellBest).Abs() < greetingMargin:
		p.quickest, p.spellBegan = min(p.spellBest, greeting), time.Time{}
	default: // Uneven, so congested. The link's pace is judged afresh from here.
		p.spellBegan, p.spellBest = now, greeting
	}
	return p
}

func (p pace) after(greeting time.Duration, accepted bool) pace {
	switch {
	case greeting >= p.quickest+greetingMargin:
		p.strikes = min(p.strikes+1, mostStrikes)
	case accepted:
		p.strikes = 0
	}
	if accepted {
		p.quickest = min(p.quickest, greeting)
	}
	return p
}

// hedge is how long a gateway has to answer before another is tried too, with so many tries under way before it.
// However slow the network seems, no silent gateway may use up a whole attempt.
func (p pace) hedge(running int) time.Duration {
	return min(firstHedge<<min(p.strikes+2*running, mostStrikes), greetTimeout/3)
}

// patience is how long another gateway has to accept a device that could also stay.
func (p pace) patience() time.Duration { return (p.quickest + 2*greetingMargin) << p.strikes }

// settle is how long a device stays put after trying to move.
func (p pace) settle() time.Duration {
	if p.strikes == 0 {
		return firstSettle
	}
	return firstSettle<<p.strikes + rand.N(firstSettle<<p.strikes)
}

// urges reports whether to try again before having settled, because staying achieves nothing.
func (p pace) urges(why reason, silent bool) bool {
	return silent && p.strikes < silenceStrikes || (why.failing || why.clogged) && p.strikes < mostStrikes
}

func (c *Client) currentPace() pace {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pace
}

func (c *Client) timeGreeting(took time.Duration, accepted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if accepted {
		c.pace = c.pace.onLink(took, time.Now())
	}
	c.pace = c.pace.after(took, accepted)
}

// reason is why a device thinks of leaving its gateway.
type reason struct {
	address string // A gateway that may do better, or "" for any.
	failing bool   // This one says that it cannot serve the device.
	clogged bool   // Only a new connection will do, to this gateway if to no other.
}

// advised stays with a gateway that serves nobody. That would have sent the device away by now if another did better.
func (n *connection) advised(advice *wire.MoveAdvice) {
	if advice.Unserved == "" {
		n.consider(reason{address: advice.Address, failing: advice.Address == ""})
		return
	}
	n.client.mu.Lock()
	defer n.client.mu.Unlock()
	n.setUnserved(errors.New(advice.Unserved))
}

// setUnserved needs client.mu.
func (n *connection) setUnserved(why error) {
	changed := (why == nil) != (n.unserved == nil)
	if n.unserved = why; changed && n == n.client.current {
		n.client.postStatus()
	}
}

func (n *connection) doubt() { n.consider(reason{}) }

func (n *connection) whyLeft() wire.Left {
	if fault := n.fault.Load(); fault != nil {
		return *fault
	} else if n.Context().Err() != nil {
		return wire.Left_CLOSED
	}
	return wire.Left_REHOMED
}

func (why reason) left(silent bool) wire.Left {
	switch {
	case why.clogged:
		return wire.Left_CLOGGED
	case why.failing:
		return wire.Left_SENT_AWAY
	case why.address != "":
		return wire.Left_REHOMED
	case silent:
		return wire.Left_SILENT
	}
	return wire.Left_CALLS_FAILED
}

func (n *connection) consider(why reason) {
	n.fault.Store(new(why.left(n.Silent())))
	if n.extra.Load() {
		go n.client.doubtExtra(n)
		return
	}
	select {
	case n.doubted <- why:
	default:
	}
}

// stay uses n, or a better connection if it is doubted, until that one ends.
func (c *Client) stay(ctx context.Context, n *connection) *connection {
	var settled <-chan time.Time
	for {
		replaceable := n.replaceable
		if settled != nil { // Or two gateways that disagree on a home would pass the device to and fro.
			replaceable = nil
		}
		select {
		case <-ctx.Done():
			n.Close()
			return n
		case <-n.Context().Done():
			if IsDenied(context.Cause(n.Context())) {
				return n
			}
			spare := c.promote(true)
			if spare == nil {
				return n
			}
			n = spare
		case <-replaceable:
			if spare := c.promote(false); spare != nil {
				n, settled = spare, time.After(firstSettle)
			}
		case <-settled:
			if settled = nil; n.Silent() {
				n.doubt()
			}
		case why := <-n.doubted:
			if spare := c.promote(!why.clogged); spare != nil {
				n = spare
			} else if settled == nil || c.currentPace().urges(why, n.Silent()) { // Any other cause that still holds will be heard of again.
				n = c.move(ctx, n, why)
				n.fault.Store(nil)
				settled = time.After(c.currentPace().settle())
			}
		}
	}
}

// move leaves n only once another gateway has accepted the device. If n was
// merely slow and speaks again it is kept, with the requests in flight on it.
func (c *Client) move(ctx context.Context, n *connection, why reason) *connection {
	addresses, patience, silent := []string{why.address}, c.currentPace().patience(), n.Silent()
	if why.address == "" || silent {
		addresses = c.gatewaysExcept(n.address)
	}
	if why.clogged {
		addresses = append(addresses, n.address)
	}
	if silent || why.failing || why.clogged || why.address != "" { // A handshake that is given up has cost as much.
		patience = greetTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer context.AfterFunc(n.Context(), cancel)()
	if silent {
		go func() {
			for n.Silent() && ctx.Err() == nil {
				clock.Sleep(ctx, firstPause)
			}
			cancel()
		}()
	}
	better, err := c.connect(ctx, addresses)
	if err != nil {
		return n
	}
	if !silent && len(better.doubted) > 0 { // It said with its greeting that it is failing.
		better.Close()
		return n
	}
	if why.clogged {
		defer n.Close() // Which drops what is queued.
	}
	c.adopt(better, n)
	return better
}

// checkPace runs when a commit is late, which its own upload may explain.
func (n *connection) checkPace() {
	if n.narrow.Load() || n.sending.Load() <= clogBytes || !n.pacing.CompareAndSwap(false, true) {
		return
	}
	defer time.AfterFunc(paceInterval, func() { n.pacing.Store(false) })
	if n.stuck() && n.sending.Load() > clogBytes {
		n.clogged()
	}
}
