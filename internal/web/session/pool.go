package session

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"vouch/internal/cluster"
	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/weblink"
)

const idleTime = 5 * time.Minute

// Pool holds the connections to gateways of the browsers that have been here lately.
type Pool struct {
	life  context.Context
	admin *cluster.Admin

	mu   sync.Mutex
	open map[Secret]*connection
}

type connection struct {
	*link.Client
	stop  func()
	users int
	idle  *time.Timer
}

// NewPool returns one whose connections end with ctx.
func NewPool(ctx context.Context, admin *cluster.Admin) *Pool {
	return &Pool{life: ctx, admin: admin, open: map[Secret]*connection{}}
}

// Gateway returns a login's connection, which stays open at least until ctx ends. It is also what tells the cluster that the login is in use.
func (p *Pool) Gateway(ctx context.Context, secret Secret) (*link.Client, error) {
	if client := p.use(ctx, secret, nil); client != nil {
		return client, nil
	}
	certificate, err := p.admin.Meta.CertifyLogin(ctx, secret.request(secret))
	if err != nil {
		return nil, err
	}
	credentials, err := p.admin.Dialer.Credentials.Join(secret.key(), certificate)
	if err != nil {
		return nil, err
	}
	return p.use(ctx, secret, link.New(link.Config{
		Gateways: p.admin.Meta.Map().Addresses(identity.Gateway), Dialer: rpc.Dialer{Credentials: credentials},
		Build: weblink.BrowserBuild, Clock: time.Now, Logger: slog.New(slog.DiscardHandler),
	})), nil
}

// use starts fresh if the login has no connection, unless that is nil.
func (p *Pool) use(ctx context.Context, secret Secret, fresh *link.Client) *link.Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.open[secret]
	if c == nil && fresh == nil {
		return nil
	} else if c == nil {
		life, stop := context.WithCancel(p.life)
		go fresh.Run(life)
		c = &connection{Client: fresh, stop: stop, idle: time.AfterFunc(idleTime, func() { p.closeIfIdle(secret) })}
		p.open[secret] = c
	}
	c.users++
	context.AfterFunc(ctx, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		c.users--
		c.idle.Reset(idleTime)
	})
	return c.Client
}

func (p *Pool) closeIfIdle(secret Secret) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.open[secret]; c != nil && c.users == 0 {
		c.stop()
		delete(p.open, secret)
	}
}
