package intent

import (
	"cmp"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/rules/written"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
)

// A hosted device's one program is many: all those of its Mac or PC. Package written judges its saves.

type hosting struct {
	// rewrites has the files that it has emptied and not finished, even if that draft has been discarded. It is nil on any other device.
	rewrites *simplelru.LRU[tree.Key, struct{}]
}

func newHosting(cfg Config) hosting {
	processes, isHosted := cfg.Processes.(vfs.HostedProcesses)
	if !isHosted {
		return hosting{}
	}
	cfg.Rules.AlsoIgnore(processes.IsScratch)
	return hosting{newLRU[tree.Key, struct{}](maxRecent)}
}

func (h hosting) isHosted() bool { return h.rewrites != nil }

func (j *Judge) isMany(p Process) bool { return j.isHosted() && j.Program(p).IsMany() }

func (j *Judge) noteEditOfMany(h *Handle, change Edit) {
	if !j.isMany(h.Opener) {
		return
	}
	w, edit := h.Inode.Draft(), h.Describe(change)
	if w.sent == nil {
		w.sent = written.Begin(edit.Size, w.Held != "")
		if w.Held == "" && j.rewrites.Remove(j.entryOf(h.Inode).Key) && edit.Start > 0 {
			w.Ended = w.Ended.Worse(written.Headless)
		}
	}
	w.sent.Edit(edit.Kind, edit.Span)
	for other := range h.Inode.Handles() {
		if change.Empties && other != h { // It may be that of a lost connection which Samba has yet to notice.
			other.Restart()
		}
	}
}

// judgeCloseOfMany may unlock the core.
func (j *Judge) judgeCloseOfMany(h *Handle, asking vfs.Asking) {
	n, w := h.Inode, h.Inode.Draft()
	if !j.isMany(h.Opener) || w == nil || !h.Wrote {
		return
	}
	if w.sent = cmp.Or(w.sent, written.Begin(0, false)); asking == vfs.Unasked {
		w.Ended = w.Ended.Worse(w.sent.Interrupt())
		return
	} else if anyOf(n.Handles(), func(other *Handle) bool { return other.Wrote && !other.Flushed }) {
		return
	}
	if parts, source := w.sent.Unsure(), j.core.BytesToCheck(n); len(parts) > 0 {
		var hasBlanks bool
		j.core.Unlocked(func() { hasBlanks = written.HasBlanks(source, parts) })
		if w.sent.Found(hasBlanks); n.Draft() != w {
			return
		}
	}
	save := j.describeSave(h)
	end := w.sent.End(written.Close{
		Held: w.Held, InPlace: w.InPlace && !w.Truncated, SizeBefore: save.SizeBefore, IsVouched: asking == vfs.AskedAfterSync || save.Journaled,
	})
	w.Ended = w.Ended.Worse(end.Verdict)
	if w.Resume(end.Resumes, end.WasCut); j.isShared(n) { // A temporary file is vouched for by its rename.
		w.Marks.Add(end.Misgiving)
	}
}

// keepHoldForMany keeps a draft from being torn. A client that reconnects writes the rest into whatever it finds.
func (j *Judge) keepHoldForMany(n Inode) {
	w := n.Draft()
	if !j.isHosted() {
		return
	} else if w.Truncated {
		j.rewrites.Add(j.entryOf(n).Key, struct{}{})
	}
	if w.Failure != "" && w.sent == nil && w.LastUse == nil { // It is from the last run.
		w.Failure = cmp.Or(w.Held, written.Stopped.Reason)
	}
	w.Held = cmp.Or(w.Failure, w.Held)
}

func (j *Judge) endRewrite(n Inode) {
	if j.isHosted() {
		j.rewrites.Remove(j.entryOf(n).Key)
	}
}
