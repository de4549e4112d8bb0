package full

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"syscall"

	"vouch/internal/sim/check"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
)

// suffer carries out an event, and reports whether it ends the process.
func (p *process) suffer(kind workload.EventKind) (over bool, _ error) {
	if switchesOff(kind) {
		p.send(note{Tally: p.tally(p.recorder.Now())})
	}
	switch kind {
	case workload.PowerCut:
		return true, errors.Join(p.tear(), p.disk.CutPower())
	case workload.StaleIndex:
		p.disk.Kill()
		return true, p.disk.Settle()
	case workload.Offline:
		p.client.Pause()
	case workload.BadSources:
		p.liar.Events.Add(1)
	case workload.RewindTime:
		p.skew.Add(-int64(rewindBy))
		return false, p.disk.ShiftTimes(".", -rewindBy)
	case workload.BitFlip:
		return false, p.flipBit()
	}
	return false, nil
}

func (p *process) anyFolder() (int, bool) {
	folders := slices.Sorted(maps.Values(p.Folders))
	if len(folders) == 0 {
		return 0, false
	}
	return folders[p.rand.IntN(len(folders))], true
}

// tear leaves some files truncated and half written, for the power cut to find.
func (p *process) tear() error {
	folder, ok := p.anyFolder()
	if !ok {
		return nil
	}
	a, err := p.launch(folder)
	if err != nil {
		return err
	}
	names, err := a.list()
	if errors.Is(err, syscall.EIO) {
		return nil // It is offline with an index that it cannot trust, so no application has a file open.
	}
	for i, pick := range p.rand.Perm(len(names))[:min(len(names), tornFiles)] {
		if attr, err := a.core.Lookup(a.folder, names[pick]); err != nil || attr.Size == 0 {
			continue // It has just been moved, or has nothing to tear.
		}
		f, openErr := a.open(names[pick], os.O_WRONLY|os.O_TRUNC)
		if openErr != nil {
			continue
		}
		half := workload.Content{Size: min(f.attr.Size/2+16, 1<<20), Seed: p.rand.Uint64()}
		if err = errors.Join(err, f.write(half.Block(0), 0)); i == 0 {
			err = errors.Join(err, a.core.Sync(f.handle))
		}
	}
	return err
}

// flipBit damages a stored file. Half the time an application then reads it;
// otherwise it waits for a later save, or for the last reading of the run.
func (p *process) flipBit() error {
	folder, ok := p.anyFolder()
	if !ok {
		return nil
	}
	names, err := p.disk.Files(path.Join("files", workload.FolderName(folder)))
	if len(names) == 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	name := names[p.rand.IntN(len(names))]
	p.keep(filepath.Join(stateDir(p.Dir), name), true)
	if err := p.flipBitIn(name); err != nil && !errors.Is(err, faultdisk.ErrNothingToDamage) && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("flip a bit: %w", err)
	}
	if p.rand.IntN(2) == 0 {
		p.spotCheck(arrival{place: place{folder, path.Base(name)}})
	}
	return nil
}

func (p *process) flipBitIn(name string) error {
	file, err := os.Open(filepath.Join(stateDir(p.Dir), name))
	if err != nil {
		return err
	}
	found := func(offset int64, bad byte) {
		p.repairs.found(p.ctx, &flip{file, offset, [1]byte{bad}}, p.recorder.Now)
	}
	if _, err := p.disk.Damage(faultdisk.Damage{Rot: faultdisk.FlipBit, Name: name, Offset: faultdisk.Anywhere, OnRead: found}); err != nil {
		return errors.Join(err, file.Close())
	}
	p.flips++
	return nil
}

// tally ends this life's count of faults. Repairs that are still under way end at the given time.
func (p *process) tally(end check.Time) *report.Tally {
	return &report.Tally{
		Flips: p.flips, Repairs: p.repairs.take(end), FromNeighbours: p.client.Status().ReceivedFrom.Site, WrongPieces: p.liar.Spoilt.Load(),
	}
}
