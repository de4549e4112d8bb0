package neighbours

import (
	"context"
	"time"

	"vouch/internal/pacer"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// leastSharers is how many members in a site make it worth sharing out the bringing of a block.
const leastSharers = 3

// Shares reports whether a request is for Get.
func (m *Member) Shares(request *wire.GetBlockRequest) bool {
	if request.Size <= wire.MaxSmallBytes {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.inSite()
}

// Get returns a block from the site, or else as the servers send it. waiting brackets the time in which it may wait for others.
func (m *Member) Get(ctx context.Context, job pacer.Job, waiting func() (over func())) (*wire.Block, error) {
	defer raise(m.busy)
	job.Slack = m.exchange.Slack
	list, need := m.sources(ctx, job.Request.Folder), swarm.Need{Key: swarm.KeyOf(job.Request), Size: int(job.Request.Size), First: job.First}
	sources, news := m.meet(list.GetAll()), m.newsOf(need.Key)
	job.Plain = news.fresh && !news.compressed && job.Request.Base == nil
	if len(sources) == 0 {
		return m.window.Block(ctx, job)
	}
	defer waiting()()
	need.Fresh = news.fresh
	need.Share = job.Plain && need.Size > wire.MaxInlineBlockBytes && list.Members >= leastSharers
	job.Get = m.unlessLargePatch(job.Get, int(list.Members))
	for {
		fl, first := m.exchange.Begin(need, sources)
		if first {
			return m.exchange.Fly(ctx, fl, &m.window, job)
		} else if data, err := m.exchange.await(ctx, fl, job.Awaited); err != nil {
			return nil, err
		} else if data != nil {
			return &wire.Block{Hash: job.Request.Hash, Data: data}, nil
		}
	}
}

// unlessLargePatch takes a patch only if one for each member is less than the block. It cannot be checked without its base, so it is not passed on.
func (m *Member) unlessLargePatch(get pacer.Get, members int) pacer.Get {
	return func(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
		block, err := get(ctx, request)
		if block.GetPatch() == nil {
			return block, err
		} else if len(block.Data)*members > int(request.Size) {
			return get(ctx, &wire.GetBlockRequest{Folder: request.Folder, Hash: request.Hash, Size: request.Size})
		}
		m.mu.Lock()
		defer m.mu.Unlock()
		m.announced.note(swarm.KeyOf(request), announcement{patched: true})
		return block, err
	}
}

func (m *Member) seek(step swarm.Step) {
	answer := m.askLedger(step.Request)
	if answer != nil {
		answer.All = m.meet(answer.All)
	}
	if step.Request.Turn != wire.SeekRequest_OVER {
		m.exchange.decide(func(now time.Time) { m.exchange.member.Sought(now, step, answer) })
	}
}

// askLedger returns nil if no gateway answers, so the servers are tried.
func (m *Member) askLedger(request *wire.SeekRequest) *wire.Sources {
	const patience = 10 * time.Second // A block would be no quicker than this answer.
	m.mu.Lock()
	ctx, cancel := context.WithTimeout(m.life, patience)
	m.mu.Unlock()
	defer cancel()
	began := time.Now()
	answer, err := m.cfg.Gateway.Seek(ctx, request)
	if err == nil {
		m.window.Answered(time.Since(began))
	}
	return answer
}

func (m *Member) newsOf(key wire.BlockKey) announcement {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.announced.of(key)
}

// Announced hears of a block that has just been uploaded.
func (m *Member) Announced(incoming *wire.Incoming) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.inSite() {
		m.announced.note(swarm.KeyOf(incoming), announcement{fresh: true, compressed: incoming.Compressed})
	}
}

// announcements holds what is known of the last few hundred new blocks.
type announcements struct {
	young, old map[wire.BlockKey]announcement
}

type announcement struct{ fresh, compressed, patched bool }

func (a *announcements) note(key wire.BlockKey, news announcement) {
	const generation = 256
	if a.young == nil || len(a.young) == generation {
		a.young, a.old = map[wire.BlockKey]announcement{}, a.young
	}
	a.young[key] = news
}

func (a *announcements) of(key wire.BlockKey) announcement {
	if news, found := a.young[key]; found {
		return news
	}
	return a.old[key]
}
