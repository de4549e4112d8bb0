package agent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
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
	for range applications {
		every(d.Pace, func(dice *rand.Rand) { d.save(ctx, dice) })
	}
	every(d.Pace, func(dice *rand.Rand) { d.rearrange(ctx, dice) })
	for range 2 {
		every(d.Pace/6, func(dice *rand.Rand) {
			name := d.anyName(dice)
			d.using(name, func() { d.read(name, false, pick(dice, 0, 0, 0, 0, 0, 0, 0, d.Pace/4)) })
		})
	}
	every(700*time.Millisecond, func(*rand.Rand) { _ = d.do(ctx, "wait", "--timeout", "10s") })
	every(3*time.Second, func(*rand.Rand) { _, _ = d.status(ctx) })
	every(time.Second, func(dice *rand.Rand) {
		if log, err := d.log(ctx, d.anyName(dice)); err == nil && len(log) > 0 {
			_ = d.cat(ctx, record.Folder, pick(dice, log[len(log)-1], pick(dice, log...)).Revision)
		}
	})
	if d.number() == 0 {
		every(2*time.Second, func(dice *rand.Rand) { _ = d.gc(ctx, pick(dice, "0", "0", "1h")) })
		every(10*time.Second, func(*rand.Rand) { _ = d.fsck(ctx) })
		return
	}
	every(1500*time.Millisecond, d.damage)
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

// using runs do unless the file is in use on this device.
func (d *device) using(name string, do func()) {
	d.mounted.RLock()
	defer d.mounted.RUnlock()
	if _, taken := d.busy.LoadOrStore(record.Family(name), true); !taken {
		defer d.busy.Delete(record.Family(name))
		do()
	}
}

func (d *device) read(name string, draft bool, rest time.Duration) {
	e := record.Event{Start: time.Now()}
	file, data, err := readFile(filepath.Join(d.folder(), name), os.O_RDONLY, rest)
	file.Close()
	e.Read = &record.Read{Path: name, Shape: shapeOf(file, data), Draft: draft}
	d.rec.Finish(e, err)
}

func (d *device) save(ctx context.Context, dice *rand.Rand) {
	job := d.nextJob(dice)
	d.using(job.Path, func() {
		if job.spawn() == nil {
			return
		}
		// The draft stays for a while, in which it could leak.
		sleep(ctx, upTo(dice, time.Second))
		_ = d.do(ctx, "wait", "--timeout", "1s")
		// The client learns of a mapped writer's death a little later. Other
		// failures mean a torn draft, which is in quarantine already, or a dead client.
		_ = eventually(ctx, "the draft's release", func() error {
			d.read(job.Path, true, 0)
			if err := d.discard(ctx, job.Path); err != nil && strings.Contains(err.Error(), "still writing") {
				return err
			}
			return nil
		})
		// It may be held under a temporary name, or a conflict copy's.
		_ = d.discardHeld(ctx, record.Family(job.Path))
	})
}

func (d *device) nextJob(dice *rand.Rand) Job {
	job := Job{Node: d.node.Name, Record: d.recordFile(), Dir: d.folder(), Think: pick(dice, 0, upTo(dice, 200*time.Millisecond))}
	// Ids do not come from the seed, which would repeat them after a power cut.
	job.ID = rand.Uint64()
	job.Pattern = pick(dice, record.Overwrite, record.Replace, record.MoveAway, record.InPlace, record.Append, record.Mapped)
	job.Fsync, job.Killed = dice.IntN(2) == 0, dice.IntN(16) == 0
	job.Cells = 1 + dice.IntN(pick(dice, 4<<10, 16<<10, 16<<10, 200<<10)/content.CellSize)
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
		if job.flags() == os.O_RDONLY {
			job.Cells = 1 + dice.IntN(10<<20/content.CellSize)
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
	node := pick(dice, d.layout.Devices...)
	switch roll := dice.IntN(100); {
	case roll < 25:
		return racedName(dice.IntN(racedFiles))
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
func ownName(node Node, n int) string     { return fmt.Sprintf("own-%s-%d.bin", node.Name, n) }
func largeName(owner string) string       { return fmt.Sprintf("large-%s.bin", owner) }
func passingName(node Node, n int) string { return fmt.Sprintf("passing-%s-%d.bin", node.Name, n) }

func (d *device) newName(kind string) string {
	return fmt.Sprintf("%s-%s-%x.bin", kind, d.node.Name, rand.Uint64())
}
