package files

import (
	"bytes"
	"slices"

	"vouch/internal/device/report"
)

// The kernel splits a large write. If a later piece fails, the program gets a short count and no error,
// and writes the rest again. So a failed write spoils a save only until the very same bytes have been written.

// maxRefused failed writes of one draft are kept, each of a mebibyte at most. One more spoils it for good.
const maxRefused = 16

// refusedWrite is what a draft still lacks of one.
type refusedWrite struct {
	offset int64
	data   []byte
	reason string
}

// noteRefused reports whether the edit can yet be made good.
func (w *work) noteRefused(change edit, reason string) bool {
	if len(change.data) == 0 || len(w.refused) == maxRefused {
		return false
	}
	w.refused = append(w.refused, refusedWrite{change.offset, bytes.Clone(change.data), reason})
	return true
}

// noteRepeated runs before each edit.
func (w *work) noteRepeated(change edit) {
	for i := range w.refused {
		r := &w.refused[i]
		if skip := r.offset - change.offset; skip >= 0 && skip < int64(len(change.data)) {
			again := change.data[skip:min(int64(len(change.data)), skip+int64(len(r.data)))]
			if rest, same := bytes.CutPrefix(r.data, again); same {
				r.offset, r.data = r.offset+int64(len(again)), rest
			}
		}
	}
	w.refused = slices.DeleteFunc(w.refused, func(r refusedWrite) bool { return len(r.data) == 0 })
}

// endRefused runs once nobody is left to repeat them.
func (w *work) endRefused() {
	if w.failure == "" && len(w.refused) > 0 {
		w.failure = w.refused[0].reason
	}
	w.refused = nil
}

// noteLostStores runs when mapped pages could not even begin a draft. No call of their program fails, and there is nothing to set aside.
func (c *Core) noteLostStores(n *node, err error) {
	if e := c.entryOf(n); e != nil {
		lost := report.Problem{Path: c.path(e), Message: "what a program stored in it through a mapping is lost, because a write failed: " + err.Error() + ". Save it again"}
		if !slices.Contains(c.notices, lost) {
			c.notify(lost.Path, lost.Message)
		}
	}
}
