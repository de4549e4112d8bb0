package status

import (
	"cmp"
	"fmt"
	"syscall"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// These settle a matter only as its person was shown it.

// Decider is what they ask of the device.
type Decider interface {
	// HeldVersion changes with each write to a held file.
	HeldVersion(tree.Key) uint64
	SettleDoubt(tree.Key)
	// DecideHeld needs the core unlocked, and lets no write come between its check of that version and its effect.
	DecideHeld(*wire.HeldFile) error
}

// TagHeld gives the held files among some problems their tags.
func (r *Reporter) TagHeld(problems []report.Problem) {
	for i, problem := range problems {
		if problem.Kind != report.Held {
			continue
		}
		if e, err := r.core.Lookup(problem.Path); err == nil {
			problems[i].Tag = report.TagOf(report.Held, r.core.HeldVersion(e.Key))
		}
	}
}

// AcceptIf settles a mark and leaves any draft alone, or else publishes a held file.
func (q Questions) AcceptIf(named report.Named) error { return q.decide(named, false) }

// DiscardIf quarantines a held file.
func (q Questions) DiscardIf(named report.Named) error { return q.decide(named, true) }

func (q Questions) decide(named report.Named, discards bool) error {
	listed := &wire.HeldFile{Path: []byte(named.Path), Quarantine: discards}
	var isMark, mayWrite bool
	err := q.at(named.Path, func(e tree.File) {
		listed.Version, mayWrite = q.r.core.HeldVersion(e.Key), e.Folder.Writer
		if isMark = !discards && named.Check(DoubtTag(e.ID, e.Saved.GetContent(), e.Doubt())) == nil; isMark && mayWrite {
			q.r.core.SettleDoubt(e.Key)
		}
	})
	switch {
	case err != nil:
		return fmt.Errorf("%s: %w", named.Path, err)
	case isMark && !mayWrite:
		return fmt.Errorf("%s: %w", named.Path, syscall.EROFS)
	case isMark:
		return nil
	}
	if err := named.Check(report.TagOf(report.Held, listed.Version)); err != nil {
		return err
	}
	if err := q.r.core.DecideHeld(listed); err != nil {
		return fmt.Errorf("%s: %w", named.Path, err)
	}
	return nil
}

// AcceptMarks settles the marks and notices at or beneath a path, and publishes nothing.
func (q Questions) AcceptMarks(path string) error {
	var top tree.Key
	var mayWrite bool
	if err := q.at(path, func(e tree.File) { top, mayWrite = e.Key, e.Folder.Writer }); !mayWrite {
		return fmt.Errorf("accept %s: %w", path, cmp.Or[error](err, syscall.EROFS))
	}
	q.r.core.EachBeneath(top, func(e tree.File) {
		if q.r.cfg.Rules.AcceptLate(e); e.Doubt() != nil && (e.Key == top || q.r.IsDoubted(e)) {
			q.r.core.SettleDoubt(e.Key)
		}
	})
	return nil
}
