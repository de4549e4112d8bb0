package agent

import (
	"context"
	"fmt"
	"math/rand/v2"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

func markerName(node Node) string  { return fmt.Sprintf("marker-%s.bin", node.Name) }
func journalName(node Node) string { return fmt.Sprintf("journal-%s.bin", node.Name) }

func frameNames(node Node) []string {
	return []string{fmt.Sprintf("frame-%s-a.bin", node.Name), fmt.Sprintf("frame-%s-b.bin", node.Name)}
}

// render is a pipeline. It saves frames, some of which take far longer to send than the marker that it saves last.
func (d *device) render(ctx, load context.Context, dice *rand.Rand) {
	step, quit := d.session(ctx, load, dice)
	defer quit()
	for _, name := range append(frameNames(d.node), markerName(d.node)) {
		job := d.newJob(dice)
		job.Pattern, job.Dawdle = pick(dice, record.Overwrite, record.Replace), 0
		if name != markerName(d.node) && dice.IntN(4) == 0 {
			job.Bytes = someSize(dice, pick(dice, 1<<20, 1<<20, 6<<20), 256<<10)
		}
		if !step(name, job) {
			return
		}
	}
}

// follow reads some device's marker, and at once what that stands for.
func (d *device) follow(dice *rand.Rand) {
	node := pick(dice, d.layout.Devices[listener+1:]...)
	for _, name := range []string{markerName(node), pick(dice, append(frameNames(node), journalName(node))...)} {
		d.using(name, func() { _, _ = d.read(name, false, 0) })
	}
}

// keepJournal adds many lines to one file. Now and then it begins anew, small or just short of a block's end.
func (d *device) keepJournal(ctx, load context.Context, dice *rand.Rand) {
	step, quit := d.session(ctx, load, dice)
	defer quit()
	start := pick(dice, 28<<10, 40<<10, 100<<10, 300<<10, 300<<10, 4<<20-8<<10) + dice.IntN(4<<10)
	for line := range 1 + dice.IntN(60) {
		job := d.newJob(dice)
		job.Pattern, job.Dawdle, job.Bytes = record.Append, 0, content.CellSize+dice.IntN(pick(dice, 200, 200, 4<<10))
		if line == 0 && dice.IntN(4) > 0 {
			job.Pattern, job.Bytes = record.Overwrite, start
		}
		if !step(journalName(d.node), job) || !sleep(load, upTo(dice, d.Pace)) {
			return
		}
	}
}
