package syncer

import (
	"context"
	"errors"
	"time"

	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

var errNotHeld = errors.New("this device does not hold the block")

func (s *Syncer) supply(folder uint64, hash wire.Hash) ([]byte, error) {
	if s.reporter != nil {
		if data, held := s.reporter.LocalBlock(folder, hash); held {
			return data, nil
		}
	}
	return nil, errNotHeld
}

func (s *Syncer) lag() *wire.Lag {
	if s.cfg.Lag != nil {
		return s.cfg.Lag()
	} else if s.reporter == nil {
		return &wire.Lag{}
	}
	return s.reporter.Lag()
}

func (s *Syncer) awaitShown(ctx context.Context, request *wire.AwaitRequest) (*wire.AwaitReply, error) {
	if s.reporter == nil {
		return nil, rpc.Errorf(rpc.NotFound, "this device shows no files")
	}
	return s.reporter.AwaitShown(ctx, request)
}

// reportDamage tells the administrators what the device found on itself.
func (s *Syncer) reportDamage(ctx context.Context) {
	for clock.Sleep(ctx, time.Second) {
		changed, incidents := s.reporter.NextChange(), s.reporter.Incidents()
		if len(incidents) == 0 {
			clock.Doze(ctx, changed)
		} else if !s.link.Status().Connected {
			continue
		} else if err := s.link.Report(ctx, incidents); err == nil {
			s.reporter.ForgetIncidents(incidents)
		} else if ctx.Err() == nil {
			s.cfg.Logger.Warn("cannot report damage", "incidents", len(incidents), "error", err)
		}
	}
}
