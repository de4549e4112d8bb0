package agent

import (
	"context"
	"math/rand/v2"
	"time"

	"vouch/test/independent/record"
)

// editAtLeisure is an editor that reads a file once and saves it now and then,
// while other devices change it and its own client crashes or loses its index or its disk.
func (d *device) editAtLeisure(ctx, load context.Context, dice *rand.Rand) {
	name := editedName(dice.IntN(editedFiles))
	step, quit := d.session(ctx, load, dice)
	defer quit()
	for going, saves := step(name, Job{}), 1+dice.IntN(4); going && saves > 0; saves-- {
		sleep(load, upTo(dice, pick(dice, time.Second, time.Second, 6*time.Second)))
		job := d.newJob(dice)
		job.Blind, job.Pattern = true, pick(dice, record.Overwrite, record.Replace, record.MoveAway, record.Swap)
		going = step(name, job)
	}
}

// session starts a program, and returns how to give it jobs. None may follow one that was not done.
func (d *device) session(ctx, load context.Context, dice *rand.Rand) (step func(name string, job Job) (done bool), quit func()) {
	boot, p := d.boots.Load(), d.launch()
	return func(name string, job Job) (done bool) {
		job.Dir, job.Path = d.folder(), name
		for ran := false; !ran && sleep(load, 10*time.Millisecond); {
			d.using(name, func() {
				if ran = true; d.boots.Load() != boot {
					return
				}
				save, err := p.do(job)
				if done = err == nil; !done {
					d.release(ctx, dice, save)
				}
			})
		}
		return done
	}, p.quit
}

// workOnRot is for a device that is offline and was in sync. A program reads
// one of the device's own files, which then rots. The program edits it in
// place, and goes on to edit, replace, rename or delete it.
func (d *device) workOnRot(ctx context.Context, dice *rand.Rand) {
	name := pick(dice, largeName(d.node.Name), ownName(d.node, dice.IntN(ownFiles)))
	d.using(name, func() {
		editor := d.launch()
		defer editor.quit()
		if _, err := editor.do(Job{Dir: d.folder(), Save: record.Save{Path: name}}); err != nil {
			return
		}
		d.rotFile(dice, name)
		patterns := []record.Pattern{pick(dice, record.InPlace, record.Append)}
		for range dice.IntN(3) {
			patterns = append(patterns, pick(dice, record.InPlace, record.Append, record.Shorten, record.Overwrite, record.Replace, record.MoveAway, record.Delete))
		}
		for _, pattern := range patterns {
			job := d.newJob(dice)
			job.Path, job.Blind, job.Pattern, job.Bytes = name, true, pattern, someSize(dice, 4<<10, 4<<10)
			if save, err := editor.do(job); err != nil {
				d.release(ctx, dice, save)
				return
			}
		}
	})
}
