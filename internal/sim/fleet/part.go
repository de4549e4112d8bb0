package fleet

import (
	"context"
	"encoding/gob"
	"io"
	"strings"
	"sync"
	"time"

	"vouch/internal/identity"
	"vouch/internal/sim/check"
	"vouch/internal/sim/fleet/rendezvous"
	"vouch/internal/sim/report"
)

// The phases that every part reaches before any goes on, in order. Those without servers leave after the audit.
const (
	phaseServing   = "servers-ready"
	phaseFounded   = "folders-created"
	phaseFilled    = "folders-filled"
	phaseConnected = "devices-connected"
	phaseSaved     = "saves-acknowledged"
	phaseDrained   = "saves-delivered"
	phaseAudited   = "logs-read-back"
	phaseDismissed = "devices-machines-done"
	phaseRecovered = "servers-ready-again"
	phaseChecked   = "blocks-checked"
	phaseHandedIn  = "records-handed-in"
)

func inWords(phase string) string { return strings.ReplaceAll(phase, "-", " ") }

const (
	joinPatience = 5 * time.Minute
	// headStart is how long after the last part is ready the first save may be due.
	headStart = 2 * time.Second
)

// part is what a machine and a load process have in common.
type part struct {
	*Kit
	party    *rendezvous.Party
	recorder check.Recorder
	meter    *meter
	start    check.Time
	// onPhase, if set, hears of each phase that all have reached.
	onPhase func(string)

	mu     sync.Mutex
	record report.Record
}

// takePart joins the run, plays a role in it, and hands in the records.
func (p *part) takePart(ctx context.Context, name string, role func(context.Context) error) (err error) {
	credentials, err := identity.LoadCredentials(p.adminDir())
	if err != nil {
		return err
	}
	if p.party, ctx, err = rendezvous.Join(ctx, p.Rendezvous, name, credentials, joinPatience); err != nil {
		return err
	}
	defer func() { p.party.Leave(err) }()
	var bound time.Duration
	if p.recorder.Offset, bound, err = p.compareClocks(ctx); err != nil {
		return err
	}
	if err := role(ctx); err != nil {
		return err
	}
	offset, laterBound, err := p.compareClocks(ctx)
	if err != nil {
		return err
	}
	p.note(func(r *report.Record) {
		r.History = p.recorder.Take()
		r.History.ClockError = max(bound, laterBound) + (offset - p.recorder.Offset).Abs()
	})
	reader, writer := io.Pipe()
	go p.note(func(r *report.Record) { writer.CloseWithError(gob.NewEncoder(writer).Encode(r)) })
	if err := p.party.HandIn(ctx, reader); err != nil || name != machineParty(hostOf(p.Rendezvous)) {
		return err
	}
	return p.reach(ctx, phaseHandedIn)
}

// compareClocks knows that the hosts of a bed share one clock. Comparing across its delay would only add error.
func (p *part) compareClocks(ctx context.Context) (offset, bound time.Duration, _ error) {
	if p.OnBed {
		return 0, 0, nil
	}
	return p.party.CompareClocks(ctx)
}

func (p *part) note(change func(*report.Record)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	change(&p.record)
}

func (p *part) injected() { p.note(func(r *report.Record) { r.Faults++ }) }

func (p *part) crashed(err error) {
	p.note(func(r *report.Record) { r.Crashes = append(r.Crashes, err.Error()) })
	p.tell(news{Warning: err.Error()})
}

func (p *part) meet(ctx context.Context, phase string, message []byte) (rendezvous.Release, error) {
	release, err := p.party.Arrive(ctx, phase, message)
	if err == nil && p.onPhase != nil {
		p.onPhase(phase)
	}
	return release, err
}

// reach passes phases in which this part has nothing to do.
func (p *part) reach(ctx context.Context, phases ...string) error {
	for _, phase := range phases {
		if _, err := p.meet(ctx, phase, nil); err != nil {
			return err
		}
	}
	return nil
}

// awaitStart agrees on when the run starts.
func (p *part) awaitStart(ctx context.Context) error {
	release, err := p.meet(ctx, phaseConnected, nil)
	p.start = check.Time(release.At.UnixNano()).Add(headStart)
	p.note(func(r *report.Record) { r.Start = p.start })
	return err
}

// sleepUntil waits for a moment of the run, and reports whether the run is still on.
func (p *part) sleepUntil(ctx context.Context, at time.Duration) bool {
	if wait := p.start.Add(at).Sub(p.recorder.Now()); wait > 0 {
		select {
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// meanwhile runs jobs until stop, which waits for them and may be called again.
func meanwhile(ctx context.Context, jobs ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(func() { job(ctx) })
	}
	return func() { cancel(); running.Wait() }
}

// measure meters this part's processes for the length of the run.
func (p *part) measure(ctx context.Context) {
	p.sleepUntil(ctx, 0)
	p.meter.begin()
	for at := time.Duration(0); at < p.Plan.Duration.Duration; {
		if at = min(at+time.Second, p.Plan.Duration.Duration); !p.sleepUntil(ctx, at) {
			return
		}
		p.meter.sample()
	}
	p.note(func(r *report.Record) { r.Usage = p.meter.usage() })
}
