package device

import (
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	restrictionsFile = "restrictions"
	earlierLists     = 4
)

// restrictions is a syncer.Restrictions in the state directory. Its signature exposes rot, and colleagues keep the same.
type restrictions struct {
	path    string
	log     *slog.Logger
	kept    atomic.Pointer[wire.SignedRestrictions]
	unsaved bool
}

func loadRestrictions(state string, log *slog.Logger) *restrictions {
	r, kept := &restrictions{path: filepath.Join(state, restrictionsFile), log: log}, &wire.SignedRestrictions{}
	if data, err := os.ReadFile(r.path); err != nil || kept.UnmarshalVT(data) != nil {
		kept = &wire.SignedRestrictions{}
	}
	r.kept.Store(kept)
	return r
}

func (r *restrictions) Kept() *wire.SignedRestrictions { return r.kept.Load() }

func (r *restrictions) Keep(latest *wire.SignedRestrictions) {
	before := r.kept.Load().CloneVT()
	latest = latest.CloneVT()
	if latest.Earlier = before.Earlier; before.Restored != latest.Restored && len(before.Restrictions) > 0 {
		before.Earlier, latest.Earlier = nil, append(latest.Earlier, before)
		latest.Earlier = latest.Earlier[max(0, len(latest.Earlier)-earlierLists):]
	}
	if r.kept.Swap(latest).EqualVT(latest) && !r.unsaved {
		return
	}
	data, _ := latest.MarshalVT() // It cannot fail.
	err := disk.WritePrivateFile(r.path, data)
	if r.unsaved = err != nil; r.unsaved {
		r.log.Warn("cannot record the administrators' latest restrictions", "error", err)
	}
}
