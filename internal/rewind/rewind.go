// Package rewind carries out a planned rewind, for a device or an administrator.
// The plan is the shard's: see meta/folder/undo.
package rewind

import (
	"slices"

	"vouch/internal/wire"
)

// Plan is a rewind's steps, or a page of them, in the order of their ops.
type Plan []*wire.RewindStep

// Changes returns the steps that change something.
func (p Plan) Changes() Plan {
	return slices.DeleteFunc(slices.Clone(p), func(s *wire.RewindStep) bool { return len(s.Ops) == 0 })
}

// Left returns the steps whose files will not be wholly as they were.
func (p Plan) Left() Plan {
	return slices.DeleteFunc(slices.Clone(p), func(s *wire.RewindStep) bool { return s.Left == "" })
}

// Tainted returns the steps whose files may keep bytes that were to be undone.
func (p Plan) Tainted() Plan {
	return slices.DeleteFunc(slices.Clone(p), func(s *wire.RewindStep) bool { return !s.Tainted })
}

// Report says how far a rewind got.
type Report struct {
	Planned, Made int
	Already       int // Someone else had made these since the plan.
	Setbacks      []Setback
}

// Setback is a change that was not made as planned.
type Setback struct {
	Path []byte
	Why  string
}

var setbacks = map[wire.Outcome_Result]string{
	wire.Outcome_CONFLICT_COPY: "changed meanwhile, so the old version is beside it as a conflict copy. ",
	wire.Outcome_DROPPED:       "changed meanwhile, and was left alone. ",
	wire.Outcome_REFUSED:       "was refused: ",
}

// Apply commits the changes, as many at a time as fit.
func (p Plan) Apply(commit func([]*wire.Op) ([]*wire.Outcome, error)) (Report, error) {
	rest := p.Changes()
	report := Report{Planned: len(rest)}
	for len(rest) > 0 {
		ops, steps := rest.nextCommit()
		outcomes, err := commit(ops)
		if err != nil {
			return report, err
		}
		for _, step := range rest[:steps] {
			report.add(step, outcomes[:len(step.Ops)])
			outcomes = outcomes[len(step.Ops):]
		}
		rest = rest[steps:]
	}
	return report, nil
}

// commitBytes is no more than a device sends in one commit, so that it does not cut a step in two.
const commitBytes = 2 << 20

// nextCommit takes as many steps as fit one commit, and at least one.
func (p Plan) nextCommit() (ops []*wire.Op, steps int) {
	for size := 0; steps < len(p); steps++ {
		if steps > 0 && (len(ops)+len(p[steps].Ops) > wire.MaxCommitOps || size+p[steps].SizeVT() > commitBytes) {
			break
		}
		ops, size = append(ops, p[steps].Ops...), size+p[steps].SizeVT()
	}
	return ops, steps
}

func (r *Report) add(step *wire.RewindStep, outcomes []*wire.Outcome) {
	for _, outcome := range outcomes {
		if why := setbacks[outcome.Result]; why != "" {
			r.Setbacks = append(r.Setbacks, Setback{step.Path, why + outcome.Reason})
			return
		}
	}
	if slices.ContainsFunc(outcomes, func(o *wire.Outcome) bool { return o.Reason != wire.AlreadySo }) {
		r.Made++
	} else {
		r.Already++
	}
}
