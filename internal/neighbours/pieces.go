package neighbours

import (
	"context"
	"slices"
	"time"

	"vouch/internal/blocktree"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

// takeTime is when a source that answers all else is given up.
const takeTime = 30 * time.Second

var errNotHeld = rpc.Errorf(rpc.NotFound, "this source does not give that block")

var atOnce = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

// send needs mu, and a line that is connected.
func (x *Exchange) send(l *line, step swarm.Step) {
	if step.Verb == swarm.Tell {
		wire.SourceNews.Insist(l.conn, step.News)
		return
	}
	want := &wire.SiteWant{Folder: step.Key.Folder, Hash: step.Key.Hash[:], Size: uint32(step.Size), Pieces: uint64(step.Pieces)}
	if step.Verb == swarm.Pass {
		passed := cut(x.flights[step.Key].parts, want)
		_ = x.meter(atOnce, passed) // A member with a limit passes nothing on.
		passed.Of = want
		wire.SourcePass.Insist(l.conn, passed)
		return
	}
	into, late := x.flights[step.Key].parts, time.AfterFunc(takeTime, func() { l.end(errSilent) })
	wire.SourceGet.Start(l.conn, want, func(given *wire.SitePieces, err error) {
		late.Stop()
		if _, limited := x.device.cfg.Meters.Limited(); limited || err != nil {
			go x.took(l, step, into, given, err)
		} else {
			x.took(l, step, into, given, err)
		}
	})
}

// passed takes pieces that came unasked, if they are still wanted.
func (x *Exchange) passed(l *line, passed *wire.SitePieces) {
	if malformed(passed.Of.GetHash(), passed.Of.GetSize()) || x.device == nil {
		return
	}
	x.mu.Lock()
	fl := x.flights[swarm.KeyOf(passed.Of)]
	if x.mu.Unlock(); fl != nil {
		x.took(l, swarm.Step{Verb: swarm.Pass, Need: fl.need, Pieces: swarm.Pieces(passed.Of.Pieces) & swarm.PiecesOf(fl.need.Size)}, fl.parts, passed, nil)
	}
}

// took keeps the pieces that match the block's hash, which are then offered in turn.
func (x *Exchange) took(l *line, step swarm.Step, into *blocktree.Partial, given *wire.SitePieces, err error) {
	runs, bytes := slices.Collect(step.Pieces.Runs(swarm.BlockPieces)), 0
	sound := len(given.GetAll()) == len(runs)
	for i := 0; sound && i < len(runs); i++ {
		sound, bytes = into.Add(runs[i].Span(step.Size), given.All[i]) == nil, bytes+len(given.All[i].Data)
	}
	if sound {
		_ = x.device.cfg.Meters.Take(l.life, bytes) // They have come, whether or not the wait is cut short.
	}
	x.decide(func(now time.Time) {
		if fl := x.flights[step.Key]; sound && fl != nil && fl.parts == into {
			x.got(now, fl, step.Pieces)
		} else if !sound && err == nil {
			x.device.cfg.Logger.Warn("a source sent wrong bytes, which were not used", "source", l.id.Name, "block", step.Key.String())
			x.device.blame(l.id.Name, &wire.SourceFaults{Wrong: 1})
			x.member.Shun(now, l.id, shunWrong)
		}
		if step.Verb == swarm.Take {
			x.member.Took(now, step, sound, err == nil && x.lines[l.id] == l)
		} else {
			x.member.Streamed(now, l.id, step.Pieces)
		}
	})
}

// give checks the asker before the work, and again before its result leaves.
func (x *Exchange) give(ctx context.Context, l *line, want *wire.SiteWant) (_ *wire.SitePieces, err error) {
	if malformed(want.Hash, want.Size) {
		return nil, errMalformed
	} else if err := l.leases.hold(want.Folder); err != nil {
		return nil, err
	}
	key, turn := swarm.KeyOf(want), make(chan struct{})
	var block *blocktree.Partial
	x.decide(func(time.Time) {
		if fl := x.flights[key]; fl != nil && !x.member.Mute {
			block = fl.parts
		}
		if x.lines[l.id] == l {
			x.giver.Add(&swarm.Gift[*line]{To: l, Begin: func() { close(turn) }})
		}
	})
	select {
	case <-turn:
	case <-l.life.Done():
		return nil, errNotHeld
	}
	defer func() {
		if err != nil {
			x.decide(func(now time.Time) { x.giver.End(now, l) })
		}
	}()
	given := cut(block, want)
	if given == nil {
		x.use(l, func() { given = cut(x.stock.Open(key), want) })
	}
	if given == nil {
		return nil, errNotHeld
	} else if err := x.meter(ctx, given); err != nil {
		return nil, err
	}
	return given, l.leases.hold(want.Folder)
}

func (x *Exchange) meter(ctx context.Context, given *wire.SitePieces) error {
	bytes := 0
	for _, part := range given.All {
		bytes += len(part.Data)
	}
	if x.device != nil && x.device.cfg.Giving != nil {
		x.device.cfg.Giving(given)
	}
	return x.stock.Pace(ctx, bytes)
}

// cut returns nil unless the block has all that is wanted.
func cut(block *blocktree.Partial, want *wire.SiteWant) *wire.SitePieces {
	given := &wire.SitePieces{}
	for run := range (swarm.Pieces(want.Pieces) & swarm.PiecesOf(int(want.Size))).Runs(swarm.BlockPieces) {
		part := block.Part(run.Span(int(want.Size)))
		if given.All = append(given.All, part); part == nil {
			return nil
		}
	}
	return given
}
