// Package syncer carries changes between a device's core and its gateway.
// The core decides what moves; the syncer decides when, and how fast.
package syncer

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/report"
	"vouch/internal/link"
	"vouch/internal/neighbours"
	"vouch/internal/rpc"
	"vouch/internal/runqueue"
	"vouch/internal/wire"
)

// Config is what a Syncer needs.
type Config struct {
	Gateways []string
	Dialer   rpc.Dialer
	Build    string
	Logger   *slog.Logger
	Clock    clock.Clock // The core's.
	// OnStatus, if set, hears of each connection, disconnection and failed attempt.
	OnStatus func(link.Status)
	// OnGateways, if set, hears the cluster's list of gateways on each connection.
	OnGateways func([]string)
	// Locks, if set, hears of the folders' locks.
	Locks LockListener
	// Instance is as for link.Config.
	Instance uint64
	// Restrictions, if set, outlast the client.
	Restrictions Restrictions
	// Lag, if set, stands in for the reporter's on a device without one.
	Lag func() *wire.Lag
	// Site is needed only in one.
	Site neighbours.Host
}

// Restrictions keeps what administrators have taken from the device and its colleagues, for servers that forget it.
type Restrictions interface {
	Keep(*wire.SignedRestrictions)
	Kept() *wire.SignedRestrictions
}

// Syncer is how the core reaches the servers, so it is made first, and started once the core is open.
type Syncer struct {
	cfg      Config
	link     *link.Client
	site     *neighbours.Member
	core     Core
	reporter Reporter
	sender   *Sender
	down     meter
	reach    *reach
	problems *problems
	contact  contact
	catchUps catchUps
	transit  transit
	hunger   hunger
	access   atomic.Pointer[access]
	welcomed chan struct{} // Closed once the device has been told its folders.

	// switching makes Pause and Resume take turns.
	switching sync.Mutex
	session   *session

	mu        sync.Mutex
	live      *session // Nil while paused.
	followers map[uint64]context.CancelFunc
	followed  map[uint64]chan struct{} // Closed once a folder's latest follower has returned.
}

// session is the work between a resume and a pause.
type session struct {
	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup
}

// New returns a Syncer that does nothing until Start.
func New(cfg Config) *Syncer {
	cfg.Logger = cmp.Or(cfg.Logger, slog.Default())
	s := &Syncer{
		cfg:       cfg,
		hunger:    hunger{isStarved: runqueue.Starved, turn: runqueue.Turn},
		welcomed:  make(chan struct{}),
		followers: map[uint64]context.CancelFunc{},
		followed:  map[uint64]chan struct{}{},
	}
	linking := link.Config{
		Gateways: cfg.Gateways, Dialer: cfg.Dialer, Build: cfg.Build, Logger: cfg.Logger, Clock: cfg.Clock,
		OnStatus: s.onStatus, OnWelcome: s.onWelcome, OnUpdate: s.onUpdate, OnLocks: s.onLocks,
		OnIncoming: s.onIncoming,
		Supply:     s.supply, Lag: s.lag, Await: s.awaitShown, Instance: cfg.Instance,
	}
	if cfg.Restrictions != nil {
		linking.Restrictions = cfg.Restrictions.Kept
	}
	s.link = link.New(linking)
	s.site = neighbours.New(neighbours.Config{Host: cfg.Site, Credentials: cfg.Dialer.Credentials, Gateway: s.link, Meters: meters{s}, Logger: cfg.Logger})
	s.reach = newReach(s.goOffline) // Its timer uses the site.
	s.sender = NewSender(recalling{offering{s.link, s.site}, s.reach}, cfg.Logger)
	s.sender.order.site = s.site.Site
	s.problems = &s.sender.problems
	return s
}

// Start begins syncing, or waits for Resume. Pause ends it. A device without a disk has no reporter.
func (s *Syncer) Start(core Core, reporter Reporter, paused bool) {
	s.mu.Lock()
	s.core, s.reporter = core, reporter
	s.mu.Unlock()
	if paused {
		s.reach.pause()
	} else {
		s.Resume()
	}
}

// Resume connects, unless the Syncer is running already.
func (s *Syncer) Resume() {
	s.switching.Lock()
	defer s.switching.Unlock()
	if s.session != nil {
		return
	}
	run := &session{}
	run.ctx, run.cancel = context.WithCancel(context.Background())
	s.session = run
	s.reach.resume()
	s.mu.Lock()
	s.live = run
	s.mu.Unlock()
	s.followGranted()
	run.workers.Go(func() { s.site.Run(run.ctx) })
	run.workers.Go(func() { s.link.Run(run.ctx) })
	run.workers.Go(func() { s.sender.Run(run.ctx, linkedSource{s.core, &s.reach.linked}) })
	if s.reporter != nil {
		run.workers.Go(func() { s.reportDamage(run.ctx) })
	}
}

// Pause disconnects. Once it returns, nothing more is sent or learned.
func (s *Syncer) Pause() {
	s.switching.Lock()
	defer s.switching.Unlock()
	if s.session == nil {
		return
	}
	s.mu.Lock()
	s.live = nil
	for folder := range s.followers {
		s.unfollow(folder)
	}
	s.mu.Unlock()
	s.session.cancel()
	s.reach.pause()
	s.session.workers.Wait()
	s.session = nil
	s.site.Offline()
	s.core.SetConnected(false)
}

// SetLimits caps each direction, in bytes a second. Zero is no limit.
func (s *Syncer) SetLimits(upload, download uint64) {
	s.sender.up.setLimit(upload)
	s.down.setLimit(download)
	s.link.KeepNarrow(download > 0 && download < narrowLimit)
}

func (s *Syncer) onStatus(status link.Status) {
	if s.reach.set(status); s.cfg.OnStatus != nil {
		s.cfg.OnStatus(status)
	}
	if !status.Connected {
		s.contact.lost()
	}
}

// goOffline waits for the end of an outage's grace, so that moving to another gateway changes nothing that programs see.
func (s *Syncer) goOffline() {
	s.site.Offline()
	s.mu.Lock()
	core := s.core
	s.mu.Unlock()
	if core != nil {
		core.SetConnected(false)
	}
}

// Wait makes a core's wait patient: it outlasts an outage or a pause, and
// first lets a device that has just started learn its folders.
func (s *Syncer) Wait(ctx context.Context, wait func(context.Context) error) error {
	select {
	case <-s.welcomed:
	case <-ctx.Done():
		return ctx.Err()
	}
	for {
		err := wait(ctx)
		if err == nil {
			s.transit.last.Store(nil)
		}
		if err == nil || !clock.Sleep(ctx, 50*time.Millisecond) {
			return err
		}
	}
}

// Connection is how the device stands with the servers.
type Connection struct {
	Connected    bool    `json:"connected"`
	Paused       bool    `json:"paused"`
	Gateway      string  `json:"gateway,omitempty"`
	Offline      string  `json:"offline,omitempty"` // Why it is not connected.
	Denied       bool    `json:"denied,omitempty"`  // The cluster refuses this device.
	Sent         int64   `json:"sent_bytes"`        // Content moved since the start.
	Received     int64   `json:"received_bytes"`
	Site         string  `json:"site"`
	SentTo       Traffic `json:"sent"`
	ReceivedFrom Traffic `json:"received"`
}

// Uploaded returns how many bytes of the uploads under way are on the servers already.
func (s *Syncer) Uploaded() int64 { return s.sender.uploaded.Load() }

// Received returns how many bytes of content have come since the start.
func (s *Syncer) Received() int64 { return s.down.total.Load() }

// Status reports on the connection, and on work that keeps failing.
func (s *Syncer) Status() (Connection, []report.Problem) {
	connection, problems := s.link.Status(), s.problems.list(s.core.Subscriptions())
	if excuse := s.Excuse(); excuse != "" {
		problems = append(problems, report.Problem{Path: ".", Message: excuse})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	status := Connection{
		Connected: connection.Connected, Paused: s.live == nil, Gateway: connection.Gateway,
		Denied: link.IsDenied(connection.Err), Sent: s.sender.up.total.Load(), Received: s.down.total.Load(),
		Site: s.site.Site(), SentTo: s.sender.up.traffic(), ReceivedFrom: s.down.traffic(),
	}
	if connection.Err != nil {
		status.Offline = connection.Err.Error()
	}
	return status, append(problems, s.siteProblems()...)
}
