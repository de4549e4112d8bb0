package link

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"vouch/internal/ahead"
	"vouch/internal/blockcodec"
	"vouch/internal/rpc"
	"vouch/internal/spare"
	"vouch/internal/stack"
	"vouch/internal/wire"
)

// inboxBytes bounds what waits for the callbacks. Past it, updates are dropped
// and asked for again later.
const inboxBytes = 8 << 20

type subscription struct {
	course
	folder uint64
	cursor *wire.Cursor // The last revision put in the inbox.
	on     *connection  // Where it was last asked for. Updates from any other are ignored.
	left   wire.Left    // Why it left the connection before, until a gateway is told.
	asked  bool         // A restart from the cursor is coming, so gaps are expected.
	queued bool         // That restart is still in the inbox.
	ahead  ahead.Held[early]
	expiry *time.Timer // Of those.
}

// inbox queues callbacks for a goroutine that runs only while there are some.
type inbox struct {
	letters  []letter
	bytes    int
	draining bool
}

type letter struct {
	bytes   int
	deliver func()
	posted  time.Time
}

// Subscribe delivers a folder's revisions after a cursor, across connections,
// replacing any earlier subscription. A nil cursor is the start of the log.
func (c *Client) Subscribe(folder uint64, after *wire.Cursor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &subscription{folder: folder, cursor: after.CloneVT()}
	if old := c.subscriptions[folder]; old != nil {
		s.on, s.course = old.on, old.course
	}
	c.subscriptions[folder] = s
	c.ask(s)
	if c.current != nil && c.target(folder) != "" {
		c.arrange()
	}
}

// Unsubscribe stops a folder's updates, but not a callback that has begun.
func (c *Client) Unsubscribe(folder uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.subscriptions[folder]; s != nil {
		delete(c.subscriptions, folder)
		s.on.subscribe(&wire.SubscribeRequest{Drop: []uint64{folder}})
	}
}

// ask restarts subscriptions from their cursors, each on its folder's connection and on no other.
func (c *Client) ask(subscriptions ...*subscription) {
	requests := map[*connection]*wire.SubscribeRequest{}
	to := func(n *connection) *wire.SubscribeRequest {
		if requests[n] == nil {
			requests[n] = &wire.SubscribeRequest{Ahead: true}
		}
		return requests[n]
	}
	for _, s := range subscriptions {
		n := c.route(s.folder)
		if s.on != n {
			to(s.on).Drop = append(to(s.on).Drop, s.folder)
			if s.on != nil {
				s.left = s.on.whyLeft()
			}
		}
		s.on, s.asked, s.queued = n, true, false
		to(n).Subscriptions = append(to(n).Subscriptions, &wire.Subscription{Folder: s.folder, After: s.cursor, Left: s.left})
		if n != nil {
			s.left = wire.Left_STAYED
		}
	}
	for n, request := range requests {
		n.subscribe(request)
	}
}

func (c *Client) askWhere(needed func(*subscription) bool) {
	var subscriptions []*subscription
	for _, s := range c.subscriptions {
		if needed(s) {
			subscriptions = append(subscriptions, s)
		}
	}
	c.ask(subscriptions...)
}

// subscribe does nothing on a nil connection, and needs no retry: whatever replaces one that ends is asked again.
func (n *connection) subscribe(request *wire.SubscribeRequest) {
	if n != nil && wire.GatewaySubscribe.Send(n.Conn, request) != nil {
		n.Close()
	}
}

func (n *connection) welcomed(welcome *wire.Welcome) {
	c := n.client
	for _, grant := range welcome.Grants {
		if err := wire.CheckName([]byte(grant.GetFolder().GetName())); err != nil {
			n.reject(err)
			return
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !welcome.SameAccess && (!n.extra.Load() || n.terms.folders != nil) { // Only a new main connection may have missed a change.
		c.harm.forget()
	}
	n.terms = termsOf(welcome)
	n.setUnserved(nil)
	if n.extra.Load() {
		n.noteRotation(welcome)
		c.renew(n)
	} else if n.welcome = welcome; n == c.current {
		c.applyWelcome()
	}
	c.arrange()
}

// renew follows a welcome, since the gateway is new or may have ended subscriptions when a permission changed.
func (c *Client) renew(n *connection) {
	n.tellListening()
	c.askWhere(func(s *subscription) bool { return c.route(s.folder) == n && n.terms.grants(s.folder) })
}

func (c *Client) applyWelcome() {
	welcome := c.current.welcome
	if welcome == nil {
		return
	}
	c.current.welcome = nil
	c.gateways = slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.cfg.Gateways, welcome.Gateways))))
	c.zones = zonesOf(welcome.Listed)
	confirmGateways(c.cfg.Dialer.Credentials, welcome)
	c.current.noteRotation(welcome)
	c.restored = c.current.terms.restored
	c.renew(c.current)
	if c.cfg.OnWelcome != nil {
		c.post(0, func() { c.cfg.OnWelcome(welcome) })
	}
}

func (n *connection) announced(incoming *wire.Incoming) {
	c := n.client
	c.mu.Lock()
	defer c.mu.Unlock()
	wellFormed := len(incoming.Hash) == wire.HashSize && incoming.Size <= wire.BlockSize && incoming.Index < wire.MaxFileSize/wire.BlockSize
	if c.cfg.OnIncoming != nil && wellFormed && c.inbox.bytes < inboxBytes/2 {
		c.post(incoming.SizeVT(), func() { c.cfg.OnIncoming(incoming) })
	}
}

func (n *connection) updated(update *wire.Update, frame *[]byte) {
	if err := checkUpdate(update); err != nil {
		n.reject(err)
		return
	}
	if update.Busy {
		n.credit.hear(update.Folder, true)
	}
	c := n.client
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.subscriptions[update.Folder]
	if s == nil || n != s.on {
		return
	}
	if update.Locks != nil {
		c.postLocks(update.Folder, update.Locks)
		return
	}
	if len(update.Revisions) == 0 && len(update.Blocks) == 1 {
		c.keepAhead(s, update.Blocks[0], frame)
		return
	}
	fresh, continues := unseen(s.cursor, update)
	switch {
	case !continues:
		if !s.asked || update.More {
			c.askLater(s)
		}
	case update.NeedsSnapshot:
		c.post(0, func() { c.endSubscription(s, update) })
	case len(fresh) > 0 && c.inbox.bytes < inboxBytes:
		frames := s.complete(update, frame)
		update.Revisions, update.After = fresh, s.cursor
		s.cursor, s.asked, c.lastHeard = fresh[len(fresh)-1].Cursor(), false, s.folder
		if s.hear(time.Now()) {
			defer c.arrange()
		}
		c.post(update.SizeVT(), func() {
			c.deliver(s, update)
			for _, frame := range frames {
				spare.GiveBack(frame)
			}
		})
	case update.More, len(fresh) > 0:
		c.askLater(s)
	}
}

// unseen returns an update's revisions that follow cursor. continues is false
// if there is a gap before them, or they belong to another history.
func unseen(cursor *wire.Cursor, update *wire.Update) (fresh []*wire.Revision, continues bool) {
	seen, from := cursor.GetSeq(), update.After.GetSeq()
	switch {
	case from > seen:
		return nil, false
	case from == seen:
		return update.Revisions, cursor.Matches(update.After)
	case seen-from > uint64(len(update.Revisions)):
		return nil, !update.NeedsSnapshot
	}
	return update.Revisions[seen-from:], cursor.Matches(update.Revisions[seen-from-1].Cursor())
}

func checkUpdate(update *wire.Update) error {
	var err error
	for _, block := range update.Blocks {
		err = errors.Join(err, blockcodec.Check(block))
	}
	for i, revision := range update.Revisions {
		if revision.GetSeq() != update.After.GetSeq()+uint64(i)+1 {
			return fmt.Errorf("revision %d is out of order", revision.GetSeq())
		}
	}
	return errors.Join(err, checkRevisions(update.Revisions))
}

func checkRevisions(revisions []*wire.Revision) error {
	for _, revision := range revisions {
		if err := revision.Check(); err != nil {
			return rpc.Errorf(rpc.Invalid, "the gateway sent a bad revision %d: %v", revision.GetSeq(), err)
		}
	}
	return nil
}

// reject leaves a gateway that sent something no server would have accepted.
func (n *connection) reject(why error) {
	n.client.cfg.Logger.Error("leaving a gateway that sent a bad message", "gateway", n.address, "error", why)
	n.Refuse(why)
}

// askLater restarts a subscription once the callbacks have caught up.
func (c *Client) askLater(s *subscription) {
	if !s.queued {
		s.asked, s.queued = true, true
		c.post(0, func() { c.stillWanted(s, true) })
	}
}

// stillWanted reports whether s has not been replaced, and if so may restart it.
func (c *Client) stillWanted(s *subscription, restart bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	wanted := c.subscriptions[s.folder] == s
	if wanted && restart {
		c.ask(s)
	}
	return wanted
}

// deliver asks for the next page of a catch-up first, so that it travels while this one is applied.
func (c *Client) deliver(s *subscription, update *wire.Update) {
	if c.stillWanted(s, update.More) && c.cfg.OnUpdate != nil {
		c.cfg.OnUpdate(update)
	}
}

func (c *Client) endSubscription(s *subscription, update *wire.Update) {
	c.mu.Lock()
	wanted := c.subscriptions[s.folder] == s
	if wanted {
		delete(c.subscriptions, s.folder)
	}
	c.mu.Unlock()
	if wanted && c.cfg.OnUpdate != nil {
		c.cfg.OnUpdate(update)
	}
}

// echo answers behind the callbacks, so that the gateway knows what the device has taken in.
func echo(ctx context.Context, conn *rpc.Conn, _ *wire.Empty) (*wire.Empty, error) {
	n, ok := conn.Session.Load().(*connection)
	if !ok {
		return &wire.Empty{}, nil
	}
	c, reached := n.client, make(chan struct{})
	c.mu.Lock()
	if c.inbox.draining {
		c.post(0, func() { close(reached) })
	} else {
		close(reached)
	}
	c.mu.Unlock()
	select {
	case <-reached:
	case <-ctx.Done():
	}
	return &wire.Empty{}, ctx.Err()
}

// Backlog returns how long the oldest news has waited for the callbacks, and whether the link is narrow.
func (c *Client) Backlog() (waited time.Duration, narrow bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.inbox.letters) > 0 {
		waited = time.Since(c.inbox.letters[0].posted)
	}
	return waited, c.narrowness.on.Load()
}

// post queues a callback. The caller holds c.mu.
func (c *Client) post(size int, deliver func()) {
	c.inbox.letters = append(c.inbox.letters, letter{size, deliver, time.Now()})
	c.inbox.bytes += size
	if !c.inbox.draining {
		c.inbox.draining = true
		go c.drain()
	}
}

func (c *Client) drain() {
	stack.Reserve()
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.inbox.letters) > 0 {
		next := c.inbox.letters[0]
		c.inbox.letters[0] = letter{}
		c.inbox.letters = c.inbox.letters[1:]
		c.mu.Unlock()
		next.deliver()
		c.mu.Lock()
		c.inbox.bytes -= next.bytes
	}
	c.inbox = inbox{}
}
