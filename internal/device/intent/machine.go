package intent

import (
	"cmp"

	"vouch/internal/device/hosted/written"
	"vouch/internal/device/vfs"
)

// A hosted device's one program is its Mac or PC. Package written judges its saves.

// host keeps what the machine knows past this one's next start, since its programs run on.
func (cfg *Config) host() {
	if processes, isHosted := cfg.Processes.(vfs.HostedProcesses); isHosted {
		cfg.Homes.Boot = uint64(vfs.Machine)
		cfg.Rules.AlsoIgnore(processes.IsScratch)
	}
}

func (j *Judge) noteMachinesEdit(h *Handle, change Edit) {
	if h.Opener != vfs.Machine {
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

// judgeMachinesClose may unlock the core.
func (j *Judge) judgeMachinesClose(h *Handle, asking vfs.Asking) {
	n, w := h.Inode, h.Inode.Draft()
	if h.Opener != vfs.Machine || w == nil || !h.Wrote {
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

// holdForMachine keeps a draft from being torn. A client that reconnects writes the rest into whatever it finds.
func (j *Judge) holdForMachine(n Inode) {
	w := n.Draft()
	if _, isHosted := j.cfg.Processes.(vfs.HostedProcesses); !isHosted {
		return
	} else if w.Truncated {
		j.rewrites.Add(j.entryOf(n).Key, struct{}{})
	}
	if w.Failure != "" && w.sent == nil && w.LastUse == nil { // It is from the last run.
		w.Failure = cmp.Or(w.Held, written.Stopped.Reason)
	}
	w.Held = cmp.Or(w.Failure, w.Held)
}

func (j *Judge) noteMachinesSave(n Inode) {
	if j.rewrites.Len() > 0 {
		j.rewrites.Remove(j.entryOf(n).Key)
	}
}
