package intent

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/sync/moving"
	"vouch/internal/device/tree"
)

// Deleter describes a program that removes a name to package moving.
func (j *Judge) Deleter(p Process, e tree.File) moving.Deleter {
	program, t := j.Program(p), j.TargetOf(e)
	return moving.Deleter{
		Run: program.Run(), Refills: habits.ClearsItsWay.Of(j.statusOf(p).Command.Name) || program.IsVersionControl(),
		WasGiven: program.WasGiven, GivenIn: program.GivenIn, Mirrors: program.Mirrors,
		Knows: program.KnowsFirstHand(t), Holds: program.KnowsFirstHand(t) && program.Holds(t),
	}
}

// Inherit is as in moving.Core.
func (j *Judge) Inherit(copied, original tree.File, theirs seen.Sum) {
	if j.TargetOf(copied).Theirs == theirs {
		return
	}
	arrivedNs := j.tick()
	if entry.VersionOf(original.Saved).Theirs == theirs { // It is no newer here than it was.
		arrivedNs = original.Saved.ArrivedNs
	}
	j.core.SetOrigin(copied.Key, theirs, arrivedNs)
	if mover := j.birthOf(copied).author; mover != nil && original.Saved != nil {
		mover.MoveByCopy(j.TargetOf(original), j.TargetOf(copied))
	}
}
