package full

import (
	"errors"
	"syscall"

	"vouch/internal/sim/check"
	"vouch/internal/wire"
)

// unshown is, by folder and file, the newest revision that a device has learned and does not have whole. The core's lock guards it.
type unshown map[uint64]map[uint64]*wire.Revision

func (u unshown) learned(folder uint64, r *wire.Revision) {
	if u[folder] == nil {
		u[folder] = map[uint64]*wire.Revision{}
	}
	u[folder][r.File] = r.CloneVT()
}

// shown returns an earlier revision by the same author that is still on its way, or nil.
func (u unshown) shown(folder uint64, r *wire.Revision) *wire.Revision {
	if u[folder][r.File].GetSeq() <= r.Seq {
		delete(u[folder], r.File)
	}
	const mostLooks = 16
	looks := 0
	for _, cause := range u[folder] {
		if cause.Device == r.Device && cause.Seq < r.Seq && cause.File != r.File {
			return cause
		}
		if looks++; looks == mostLooks {
			break
		}
	}
	return nil
}

type probe struct {
	folder          int
	cause           *wire.Revision
	effect, learned uint64
}

// probe looks a cause up as an application would, for the checker to judge.
func (p *process) probe(next probe) {
	folder, cause := next.folder, next.cause
	a, err := p.launch(folder)
	if err != nil {
		return
	}
	defer p.quit(a)
	connected := a.core.Connected()
	attr, err := a.core.Lookup(a.folder, string(cause.Place.Name))
	if err == nil {
		a.core.Forget(attr.Node, 1)
	}
	if absent := errors.Is(err, syscall.ENOENT); connected && a.core.Connected() && (err == nil || absent) {
		found := check.Probe{
			At: p.recorder.Now(), Device: int32(p.Number), Cause: uint32(cause.Seq), Effect: uint32(next.effect), Learned: uint32(next.learned),
			Absent: absent, Size: attr.Size, Mtime: attr.Mtime.UnixNano(),
		}
		p.recorder.Record(func(h *check.History) { h.Folder(folder).Probes = append(h.Folder(folder).Probes, found) })
	}
}
