package syncer

import (
	"context"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/neighbours"
	"vouch/internal/pacer"
	"vouch/internal/wire"
)

// Traffic is the content that has moved one way since the start.
type Traffic struct {
	Servers int64 `json:"servers"`
	Site    int64 `json:"site"`
}

func (m *meter) traffic() Traffic { return Traffic{m.servers.Load(), m.site.Load()} }

var alreadyAwaited = func() chan struct{} { c := make(chan struct{}); close(c); return c }()

// fromSite asks the device's neighbours and its office's cache before the servers.
func (s *Syncer) fromSite(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	job := pacer.Job{Request: request, Get: s.fromServersNow, First: fetch.IsFirst(ctx), Awaited: content.Wanted(ctx)}
	if fetch.IsAwaited(ctx) {
		job.Awaited = alreadyAwaited
	}
	return s.site.Get(ctx, job, func() (over func()) { return fetch.StepAside(ctx) })
}

func (s *Syncer) onIncoming(incoming *wire.Incoming) {
	s.site.Announced(incoming)
	s.core.Prefetch(incoming)
}

func (s *Syncer) siteProblems() (problems []report.Problem) {
	for _, source := range s.site.Wrong() {
		problems = append(problems, report.Problem{Path: ".", Message: source + " sent this device wrong bytes. They were not used, and were fetched elsewhere"})
	}
	return problems
}

// offering lets neighbours have the blocks that the device is uploading.
type offering struct {
	Gateway
	site *neighbours.Member
}

func (g offering) Put(ctx context.Context, request *wire.PutBlockRequest) error {
	defer g.site.Uploading(request)()
	return g.Gateway.Put(ctx, request)
}

// meters is a Syncer's two, as its neighbours see them.
type meters struct{ s *Syncer }

func (m meters) Give(ctx context.Context, bytes int) error {
	return m.s.sender.up.passInSite(ctx, bytes)
}

func (m meters) Take(ctx context.Context, bytes int) error { return m.s.down.passInSite(ctx, bytes) }

func (m meters) Limited() (up, down bool) {
	return m.s.sender.up.limit.Load() != nil, m.s.down.limit.Load() != nil
}

func (m meters) Received() (fromServers, fromSite int64) {
	return m.s.down.servers.Load(), m.s.down.site.Load()
}
