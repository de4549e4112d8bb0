package status

import (
	"fmt"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// StateOf says how it stands with the file or the directory at a path.
func (q Questions) StateOf(path string) (state report.State, _ error) {
	if err := q.at(path, func(e tree.File) { state = q.r.State(e) }); err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	return state, nil
}

// State has a directory answer for all in it that is unsent or needs a person. That costs what those number, and not what it holds.
func (r *Reporter) State(top tree.File) report.State {
	state, f := r.ownState(top), top.Folder
	if !top.IsDir() {
		return state
	}
	add := func(k tree.Key, atBest report.State) {
		if k.Folder != f || state <= atBest {
			return
		}
		if e := r.core.Get(k); r.wasWithin(e, top.Key) && r.ownState(e) != report.StateIgnored {
			state = min(state, r.ownState(e))
		}
	}
	addAll := func(t tree.Table, atBest report.State) {
		for _, id := range tree.LastParts(r.cfg.Index, t.In(f)) {
			add(f.Key(id), atBest)
		}
	}
	addAll(r.cfg.Tables.Unsettled, report.StateHeld)
	for _, e := range append(r.cfg.Journals.Held(), r.cfg.Journals.Open()...) {
		add(e.Key, report.StateHeld)
	}
	addAll(r.cfg.Tables.Marked, report.StateDoubted)
	addAll(r.cfg.Tables.Conflict, report.StateDoubted)
	return state
}

func (r *Reporter) ownState(e tree.File) report.State {
	isUnsent := r.core.IsQueued(e.Key) && r.core.LastOp(e.Key).State != outbox.Answered
	switch {
	case e.Exists() && r.cfg.Rules.StaysHere(e):
		return report.StateIgnored
	case e.Draft.GetHeld() != "" && !r.core.IsBeingWritten(e.Key), e.Refused != "", e.Exists() && r.cfg.Journals.IsHeld(e):
		return report.StateHeld
	case isUnsent && r.core.Deferral(e.Folder).Braked():
		return report.StateBraked
	case e.Draft != nil, r.cfg.Journals.IsOpen(e):
		return report.StateOpen
	case isUnsent || e.Unsent != nil || e.AttributesUnsent || e.Vacated():
		return report.StatePending
	case doubt.Words(e.Doubt()) != "":
		return report.StateDoubted
	case entry.IsConflict(e.Entry):
		return report.StateConflict
	case e.Saved.GetPartial() && !e.Saved.Coming:
		return report.StateOnDemand
	}
	return report.StateSynced
}

// wasWithin reports whether an entry is in a directory, or was deleted there. Such places may form a ring.
func (r *Reporter) wasWithin(e tree.File, directory tree.Key) bool {
	for left := 2 * wire.MaxDepth; left > 0 && e.Entry != nil && e.Key != directory && e.Whereabouts() != nil; left-- {
		e = r.core.Get(e.Folder.Key(e.Whereabouts().Directory))
	}
	return e.Key == directory
}
