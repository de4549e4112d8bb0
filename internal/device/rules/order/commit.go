package order

import (
	"fmt"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

// Candidate is a queued op, and how far it has got.
type Candidate struct {
	*entry.Queued
	Answered, Ready bool
	InlineBytes     int // The most content that it adds to a commit.
}

// Commit picks the ops of a folder's next commit: the oldest, up to the first that is not ready.
func Commit[Op any](queue []Op, maxBytes int, describe func(Op) Candidate) (ready []Op) {
	size := 0
	for _, op := range queue {
		o := describe(op)
		if o.Answered {
			continue
		}
		if !o.Ready {
			break
		}
		if size += o.Op.SizeVT() + o.InlineBytes; len(ready) > 0 && size > maxBytes || len(ready) == wire.MaxCommitOps {
			if whole := withoutHalfExchange(ready, describe); len(whole) > 0 {
				return whole
			}
			return ready // It is too large for one commit.
		}
		ready = append(ready, op)
	}
	return withoutHalfExchange(ready, describe)
}

// Shorten cuts a commit to about so many bytes, but only between two saves of content, so that it parts no steps of one change.
func Shorten[Op any](ops []Op, bytes int, describe func(Op) Candidate) []Op {
	afterContent := false
	for i, op := range ops {
		o := describe(op)
		if bytes -= o.InlineBytes; bytes < 0 && afterContent && o.InlineBytes > 0 && len(withoutHalfExchange(ops[:i], describe)) == i {
			return ops[:i]
		}
		afterContent = o.InlineBytes > 0
	}
	return ops
}

// AsideName is where an entry waits in the midst of an exchange.
func AsideName(id uint64) string { return fmt.Sprintf("exchange-%x", id) }

// withoutHalfExchange ends a commit before a move aside whose sequel is not in it.
func withoutHalfExchange[Op any](ops []Op, describe func(Op) Candidate) []Op {
	for i, op := range ops {
		if o := describe(op); o.Op.Verb == wire.Op_MOVE && string(o.Op.Place.Name) == AsideName(o.Entry) &&
			!slices.ContainsFunc(ops[i+1:], func(later Op) bool { return describe(later).Entry == o.Entry }) {
			return ops[:i]
		}
	}
	return ops
}
