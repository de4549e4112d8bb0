package agent

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

const (
	applications = 3 // on each device
	ownFiles     = 6 // for each device, which alone writes them
	racedFiles   = 4 // written by every device
	editedFiles  = 3 // likewise, but only by editors that stay open

	burst       = 100 // files that each device saves at once while the gateways are throttled
	burstPrefix = "burst"
)

// startUsers starts everything that happens on a device until load ends.
// Whatever has begun by then may finish. Commands may fail during faults:
// their answers are recorded, and judging them is the checker's job.
func (d *device) startUsers(ctx, load context.Context, users *sync.WaitGroup) {
	var streams uint64
	every := func(mean time.Duration, do func(*rand.Rand)) {
		streams++
		dice := rand.New(rand.NewPCG(d.Seed, uint64(d.number())<<8+streams))
		users.Go(func() {
			for sleep(load, upTo(dice, 2*mean)) {
				do(dice)
			}
		})
	}
	for range 2 {
		every(d.Pace/6, func(dice *rand.Rand) {
			name := d.anyName(dice)
			d.using(name, func() { _, _ = d.read(name, false, pick(dice, 0, 0, 0, 0, 0, 0, 0, d.Pace/4)) })
		})
	}
	every(d.Pace, func(dice *rand.Rand) {
		name := d.anyName(dice)
		d.using(name, func() { d.lookFor(name) })
	})
	if d.Long() {
		every(d.Pace/8, d.follow)
	}
	if d.number() == listener {
		return
	}
	if d.Long() {
		every(2*d.Pace, func(dice *rand.Rand) { d.render(ctx, load, dice) })
		every(2*d.Pace, func(dice *rand.Rand) { d.keepJournal(ctx, load, dice) })
	}
	for range applications {
		every(d.Pace, func(dice *rand.Rand) { d.save(ctx, dice) })
	}
	every(d.Pace, func(dice *rand.Rand) { d.rearrange(ctx, dice) })
	every(d.Pace, func(dice *rand.Rand) { d.editAtLeisure(ctx, load, dice) })
	users.Go(func() {
		_ = d.slots(load, d.layout.Servers, serverSlot, func(s slot) error {
			if s.number%cycle == overload {
				d.mounted.RLock()
				defer d.mounted.RUnlock()
				d.unpack(ctx, s.dice, d.folder(), burstPrefix, burst)
			}
			return nil
		})
	})
	every(3*d.Pace, func(dice *rand.Rand) {
		// A touch may fail as a save may, and must change nothing that is judged.
		name := pick(dice, editedName(dice.IntN(editedFiles)), largeName("raced"))
		d.using(name, func() { _ = os.Chtimes(filepath.Join(d.folder(), name), time.Time{}, time.Unix(dice.Int64N(2e9), 0)) })
	})
	every(700*time.Millisecond, func(*rand.Rand) { _ = d.do(ctx, "wait", "--timeout", "10s") })
	every(3*time.Second, func(*rand.Rand) { _, _ = d.status(ctx) })
	every(time.Second, func(dice *rand.Rand) {
		if log, err := d.log(ctx, d.anyName(dice)); err == nil && len(log) > 0 {
			if revision := pick(dice, log[len(log)-1], pick(dice, log...)); !revision.Deleted {
				_ = d.cat(ctx, record.Folder, revision.Revision)
			}
		}
	})
	if d.number() == administrator {
		every(2*time.Second, func(dice *rand.Rand) { _ = d.gc(ctx, pick(dice, "0", "0", "1h")) })
		every(10*time.Second, func(*rand.Rand) { _ = d.fsck(ctx) })
		return
	}
	if d.onDemand() {
		every(500*time.Millisecond, func(dice *rand.Rand) { _ = d.on(ctx, "evict", d.anyName(dice)) })
		every(10*time.Second, func(dice *rand.Rand) { _ = d.do(ctx, "limit", "--disk", pick(dice, "0", "8MiB", "32MiB")) })
	}
	decay := 1500 * time.Millisecond
	if slices.Contains(d.Often, record.Rot) {
		decay /= 5
	}
	every(decay, func(dice *rand.Rand) {
		d.mounted.RLock()
		defer d.mounted.RUnlock()
		d.damage(dice)
	})
	every(15*time.Second, func(*rand.Rand) { _ = d.do(ctx, "scrub") })
}

func (d *device) number() int {
	for i, node := range d.layout.Devices {
		if node.Name == d.node.Name {
			return i
		}
	}
	panic("not a device")
}

// onDemand reports whether this is the device that evicts files.
func (d *device) onDemand() bool { return d.number() == len(d.layout.Devices)-1 }

// using runs do unless the file is in use on this device.
func (d *device) using(name string, do func()) {
	d.mounted.RLock()
	defer d.mounted.RUnlock()
	if _, taken := d.busy.LoadOrStore(record.Family(name), true); !taken {
		defer d.busy.Delete(record.Family(name))
		do()
	}
}

func (d *device) read(name string, draft bool, rest time.Duration) (content.Shape, error) {
	e := record.Event{Start: time.Now()}
	file, data, err := readFile(filepath.Join(d.folder(), name), os.O_RDONLY, rest)
	file.Close()
	e.Read = &record.Read{Path: name, Shape: shapeOf(data), Draft: draft}
	d.rec.Finish(e, err)
	return e.Read.Shape, err
}

// lookFor lists the folder, and records name as absent if it is not there.
func (d *device) lookFor(name string) {
	e := record.Event{Start: time.Now(), Read: &record.Read{Path: name}}
	entries, err := os.ReadDir(d.folder())
	if err != nil || !slices.ContainsFunc(entries, func(entry os.DirEntry) bool { return entry.Name() == name }) {
		d.rec.Finish(e, err)
	}
}

func (d *device) save(ctx context.Context, dice *rand.Rand) {
	job := d.nextJob(dice)
	d.using(job.Path, func() {
		if save, err := d.once(job); err != nil {
			d.release(ctx, dice, save)
		}
	})
}

// release accepts or discards what a failed save has left, so that no later one builds on half of it.
func (d *device) release(ctx context.Context, dice *rand.Rand, failed record.Save) {
	if failed.Path == "" {
		return
	}
	// The draft stays for a while, in which it could leak.
	sleep(ctx, upTo(dice, time.Second))
	_ = d.do(ctx, "wait", "--timeout", "1s")
	if failed.Killed && dice.IntN(3) == 0 {
		d.accept(ctx, failed)
	}
	// The client learns of a mapped writer's death a little later. Other
	// failures mean a torn draft, which is in quarantine already, or a dead client.
	_ = eventually(ctx, "the draft's release", func() error {
		_, _ = d.read(failed.Path, true, 0)
		if err := d.on(ctx, "discard", failed.Path); err != nil && strings.Contains(err.Error(), "still writing") {
			return err
		}
		// It may be held under a temporary name, or a conflict copy's.
		// A client that takes no commands still shows its drafts, until it is stopped.
		if err := d.discardHeld(ctx, record.Family(failed.Path)); errors.Is(err, errHeld) || d.process.wanted() {
			return err
		}
		return nil
	})
}

// accept publishes a killed writer's draft as it reads now, if it is held under its own name.
func (d *device) accept(ctx context.Context, killed record.Save) {
	if held, _ := d.held(ctx); !slices.Contains(held, killed.Path) {
		return
	}
	shape, err := d.read(killed.Path, true, 0)
	if err != nil || !shape.Holds(killed.ID) {
		return
	}
	save := killed
	save.Pattern, save.Killed, save.Fsync, save.Result = record.Accept, false, false, shape
	e := record.Event{Start: time.Now(), Save: &save}
	d.rec.Add(e)
	d.rec.Finish(e, d.on(ctx, "accept", save.Path))
}

// newJob is a save of any content pattern, to a file that the caller names.
func (d *device) newJob(dice *rand.Rand) Job {
	job := Job{Dir: d.folder()}
	// Ids do not come from the seed, which would repeat them after a power cut.
	job.ID = rand.Uint64()
	job.Pattern = pick(dice, record.Overwrite, record.Replace, record.MoveAway, record.Swap, record.InPlace, record.Punch, record.Append, record.Mapped, record.Shorten)
	job.Fsync = dice.IntN(2) == 0
	if dice.IntN(10) == 0 {
		job.Dawdle = upTo(dice, 600*time.Millisecond)
	}
	job.Bytes = someSize(dice, pick(dice, 4<<10, 16<<10, 16<<10, 200<<10), 4<<10)
	return job
}

// someSize is at least a cell, and often at or beside a multiple of edge.
func someSize(dice *rand.Rand, most, edge int) int {
	if dice.IntN(4) == 0 {
		return (1+dice.IntN(most/edge))*edge + dice.IntN(3) - 1
	}
	return content.CellSize + dice.IntN(most)
}

func (d *device) nextJob(dice *rand.Rand) Job {
	job := d.newJob(dice)
	job.Think, job.Killed = pick(dice, 0, upTo(dice, 200*time.Millisecond)), dice.IntN(16) == 0
	switch roll := dice.IntN(100); {
	case roll < 30:
		job.Path = racedName(dice.IntN(racedFiles))
		if roll < 2 {
			job.Pattern, job.Killed = record.Delete, false
		}
	case roll < 70:
		job.Path = ownName(d.node, dice.IntN(ownFiles))
	case roll < 76:
		job.Path = pick(dice, largeName(d.node.Name), largeName(d.node.Name), largeName("raced"))
		if !job.Pattern.InPlace() {
			job.Bytes = someSize(dice, pick(dice, 10<<20, 10<<20, 10<<20, 10<<20, 5<<20, 5<<20, 36<<20), 4<<20)
		}
	default:
		job.Path = passingName(d.node, d.passing(dice))
		if pattern := pick(dice, job.Pattern, record.Rename, record.Delete); pattern != job.Pattern && exists(job.name()) {
			job.Pattern, job.Killed = pattern, false
		}
	}
	return job
}

// anyName is a file that some device may be writing about now.
func (d *device) anyName(dice *rand.Rand) string {
	node := pick(dice, d.layout.Devices[listener+1:]...)
	switch roll := dice.IntN(100); {
	case roll < 25:
		return racedName(dice.IntN(racedFiles))
	case roll < 30:
		return editedName(dice.IntN(editedFiles))
	case roll < 75:
		return ownName(node, dice.IntN(ownFiles))
	case roll < 80:
		return largeName(pick(dice, node.Name, node.Name, "raced"))
	}
	name := passingName(node, d.passing(dice)-dice.IntN(12))
	return pick(dice, name, name, sibling(name, record.RenamedMark))
}

// passing numbers the files that are created, renamed and deleted. Each is in
// use for a few seconds.
func (d *device) passing(dice *rand.Rand) int {
	return int(time.Since(d.Start)/time.Second) + dice.IntN(4)
}

func racedName(n int) string              { return fmt.Sprintf("raced-%d.bin", n) }
func editedName(n int) string             { return fmt.Sprintf("edited-%d.bin", n) }
func ownName(node Node, n int) string     { return fmt.Sprintf("own-%s-%d.bin", node.Name, n) }
func largeName(owner string) string       { return fmt.Sprintf("large-%s.bin", owner) }
func passingName(node Node, n int) string { return fmt.Sprintf("passing-%s-%d.bin", node.Name, n) }

func (d *device) newName(kind string) string {
	return fmt.Sprintf("%s-%s-%x.bin", kind, d.node.Name, rand.Uint64())
}
