package link

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	greetTimeout = 10 * time.Second
	// firstGap is how long one gateway has before another is tried too.
	firstGap, gapGrowth, longestGap = 500 * time.Millisecond, 3, 10 * time.Second
	// quickGreeting shows that the servers have time to spare.
	quickGreeting = time.Second
)

// pace spaces a device's handshakes, whatever makes it seek a gateway. Trouble comes to a whole fleet at once,
// and gateways that do nothing else can shake hands with each device only every few seconds.
type pace struct {
	gap  time.Duration
	next time.Time
}

// after takes in a dial that reached a listener. One that did not has cost the servers nothing.
func (p pace) after(now time.Time) pace {
	if now.Sub(p.next) > longestGap {
		p.gap = 0
	}
	p.gap = min(max(gapGrowth*p.gap, firstGap), longestGap)
	p.next = now.Add(p.gap*3/4 + rand.N(p.gap/2))
	return p
}

func (c *Client) untilHandshake() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Until(c.pace.next)
}

// attempt is one dial, and the hellos on its connection.
type attempt struct {
	address string
	cancel  context.CancelFunc
	reached bool // A listener, so that it cost the servers something.
}

// outcome ends an attempt, unless it is a refusal after which the hello is said again.
type outcome struct {
	*attempt
	greeted *connection
	err     error
	again   bool
}

// connect returns the first gateway to accept, or fails once each has been tried and none may yet.
// While the first address has no listener it is tried again after each pause, or a crowd would end up wherever its list had led it.
// If that takes long, problem hears why meanwhile.
func (c *Client) connect(ctx context.Context, addresses []string, problem func(error)) (*connection, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, began, untried, err := make(chan outcome), time.Now(), len(addresses), errNoGateway
	var kept *attempt // The one refused connection that stays open.
	var due time.Time
	first, firstIsDown := cmp.Or(addresses...), false
	var pause backoff
	for running := 0; running > 0 || untried > 0; {
		var next <-chan time.Time
		if len(addresses) > 0 {
			next = clock.After(max(time.Until(due), c.untilHandshake()))
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-next:
			if c.untilHandshake() <= 0 {
				c.try(ctx, addresses[0], outcomes)
				running, untried, addresses = running+1, untried-1, addresses[1:]
				due = time.Now().Add(firstGap * time.Duration(running))
			}
		case o := <-outcomes:
			if o.err == nil || IsDenied(o.err) {
				return o.greeted, o.err
			} else if !errors.Is(o.err, context.Canceled) {
				err = o.err
			}
			if !o.again {
				named := c.noteSuccessors(o.err)
				addresses, untried = slices.Concat(named, addresses, []string{o.address}), max(untried, 0)+len(named)
				if running--; o.address == first && !o.reached && len(addresses) > 1 {
					firstIsDown, due = true, time.Now()
				} else if due = time.Now().Add(pause.next(o.err)); firstIsDown && untried > 0 {
					addresses, untried, firstIsDown = toFront(addresses, first), untried+1, false
				}
			} else if kept != o.attempt {
				if kept != nil {
					kept.cancel()
				}
				kept = o.attempt
			}
			if o.again && running == 1 && untried <= 0 || time.Since(began) >= greetTimeout {
				problem(err)
			}
		}
	}
	return nil, err
}

func toFront(addresses []string, address string) []string {
	if i := slices.Index(addresses, address); i > 0 {
		return slices.Concat(addresses[i:i+1], addresses[:i], addresses[i+1:])
	}
	return addresses
}

// try starts an attempt, whose outcomes are wanted until ctx ends.
func (c *Client) try(ctx context.Context, address string, outcomes chan<- outcome) {
	own, cancel := context.WithCancel(ctx)
	a, dialer := &attempt{address: address, cancel: cancel}, c.cfg.Dialer
	tell := func(o outcome) {
		select {
		case outcomes <- o:
		case <-ctx.Done():
			if o.greeted != nil {
				o.greeted.Close()
			}
		}
	}
	dialer.OnReached = func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.pace, a.reached = c.pace.after(time.Now()), true
	}
	go func() {
		defer cancel()
		n, err := c.open(own, dialer, address, false, func(refusal error) { tell(outcome{attempt: a, err: refusal, again: true}) })
		tell(outcome{attempt: a, greeted: n, err: err})
	}()
}

// open dials a gateway and greets it. One that cannot serve just now is asked again on the same connection,
// which costs it far less than another handshake.
func (c *Client) open(ctx context.Context, dialer rpc.Dialer, address string, extra bool, refused func(error)) (*connection, error) {
	began := time.Now()
	dialing, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	conn, err := dialer.Dial(dialing, address, identity.Gateway, mux)
	if err != nil {
		return nil, err
	}
	n := &connection{Conn: conn, client: c, address: address, since: time.Now(), doubted: make(chan wire.Left, 1), replaceable: make(chan struct{}, 1)}
	n.extra.Store(extra)
	n.narrow.Store(c.narrowness.on.Load())
	conn.Session.Store(n)
	for pause := (backoff{last: firstGap / 2}); ; pause.wait(ctx, err) {
		if err = n.greet(ctx); err == nil {
			n.quick = time.Since(began) < quickGreeting
			return n, nil
		} else if ctx.Err() != nil || n.Context().Err() != nil || !mayPass(err) {
			conn.Close()
			return nil, err
		}
		refused(err)
	}
}

// mayPass is false for a gateway that is full, and needs the connection's place.
func mayPass(refusal error) bool {
	e := rpc.AsError(refusal)
	return !errors.Is(refusal, errRenewed) && (e.Code == rpc.Unavailable || e.Reason == wire.Leaderless)
}

// successors returns the gateways that a removed one named in its refusal, apart from the known ones.
func successors(refusal error, known []string) []string {
	removal := rpc.AsError(refusal).Removal
	if removal == nil {
		return nil
	}
	return shuffled(slices.DeleteFunc(slices.Clone(removal.Gateways), func(a string) bool { return slices.Contains(known, a) }))
}

func (c *Client) noteSuccessors(refusal error) []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	added := successors(refusal, c.gateways)
	c.gateways = slices.Concat(c.gateways, added)
	return added
}
