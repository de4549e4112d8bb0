package process

import (
	"fmt"
	"slices"
	"time"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// A feeder makes no call to the mount, and may be found before its shell has started its command. So it is looked at,
// ever less often, for as long as a file depends on it.

const (
	firstLook = 200 * time.Microsecond
	lastLook  = 200 * time.Millisecond
	// stepLook is the longest pause while a feeder could start a command. A shorter one may go unseen.
	stepLook = 10 * time.Millisecond
	// restLook is the longest while it cannot. Its command may still become another.
	restLook = 10 * time.Second
)

// followed is a feeder's watch, as a file holds it.
type followed struct{ *watch }

// follow returns a new reference.
func (w *watch) follow() followed {
	w.references++
	if w.followers++; !w.isFollowed && w.lookAtFeeder() {
		w.isFollowed = true
		go w.keepLooking()
	}
	return followed{w}
}

func (f followed) Close() {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.followers--
	f.release()
}

func (w *watch) keepLooking() {
	w.table.mu.Lock()
	defer w.table.mu.Unlock()
	for ; w.isFollowed; w.isFollowed = w.followers > 0 && w.lookAtFeeder() {
		var stepEnds bell
		if w.pause = min(max(2*w.pause, firstLook), restLook); w.pause > stepLook && w.command.RunsSteps() {
			if awaited := w.awaitedSteps(); awaited != nil {
				stepEnds = newBell(awaited...)
			}
			if stepEnds.File == nil {
				w.pause = stepLook
			}
		}
		pause := w.pause
		w.table.mu.Unlock()
		if stepEnds.File == nil {
			time.Sleep(pause)
		} else if stepEnds.await(time.Now().Add(pause)) {
			pause = 0
		}
		w.table.mu.Lock()
		w.pause = pause
	}
}

// lookAtFeeder reports whether another look is due.
func (w *watch) lookAtFeeder() bool {
	if w.pause > lastLook && !w.command.RunsSteps() || w.status().State != finished.Running {
		return false
	}
	if w.command.RunsSteps() {
		w.findStep(w.table.childrenOf(w.id))
	}
	return true
}

// awaitedSteps returns the pidfds of a feeder's commands, if it can start no other until one of those has ended.
func (w *watch) awaitedSteps() (pidfds []int) {
	if w.step == nil || string(w.table.read(fmt.Sprintf("/proc/%d/wchan", w.id))) != awaitsChild {
		return nil
	}
	steps := append(slices.Clip(w.stepFeeders), w.step)
	for _, child := range w.table.childrenOf(w.id) {
		i := slices.IndexFunc(steps, func(step *watch) bool { return step.id == child && step.pidfd >= 0 && !step.forked })
		if i < 0 {
			return nil
		}
		pidfds = append(pidfds, steps[i].pidfd)
	}
	return pidfds
}

// hasStumbled reports a feeder of which any step has failed.
func (w *watch) hasStumbled() bool {
	failed := func(step *watch) bool { return step != nil && step.status().Stumbled() }
	if w.feeds != "" && w.command.RunsSteps() {
		w.table.hearExits()
		w.stumbled = w.stumbled || w.table.hasFailedSince(w.feedsSince, w.id)
	}
	return w.stumbled || failed(w.step) || slices.ContainsFunc(w.stepFeeders, failed)
}

// findStep follows a feeder's newest child. xargs goes on after a failure, and reports it at its end.
func (w *watch) findStep(children []vfs.Process) {
	if len(children) == 0 || w.step != nil && !w.command.IsShell() && w.step.status().IsFailure() {
		return
	}
	step := w.table.watchListed(children[len(children)-1], append(slices.Clip(w.stepFeeders), w.step))
	if step.status(); step == w.step { // That learns its name.
		step.release()
	} else if slices.Contains(w.stepFeeders, step) { // It has outlived the step that it fed.
		step.release()
		return
	} else {
		w.dropStep()
		w.step, w.hasRunSteps = step, true
	}
	w.findStepFeeders(children[max(0, len(children)-1-nearSiblings) : len(children)-1])
}

// findStepFeeders adds to what earlier looks found, since the shell lays the pipes one by one.
func (w *watch) findStepFeeders(earlier []vfs.Process) {
	for _, near := range earlier {
		if w.feeds == hiddenPipe && !slices.ContainsFunc(w.stepFeeders, func(known *watch) bool { return known.id == near }) {
			w.stepFeeders = append(w.stepFeeders, w.table.watch(near))
		}
	}
	first := w.step
	if found := len(w.stepFeeders); found > 0 {
		first = w.stepFeeders[found-1]
	}
	input := pipeOf(first.id, 0)
	if input == "" || pipeOf(w.step.id, 1) != w.feeds {
		return
	}
	for _, near := range slices.Backward(earlier) {
		if input != "" && w.table.feeds(near, input) && near != first.id {
			first = w.table.watch(near)
			w.stepFeeders, input = append(w.stepFeeders, first), pipeOf(near, 0)
		}
	}
}

func (w *watch) dropStep() {
	if w.step != nil {
		w.stumbled = w.references > 0 && w.hasStumbled()
		for _, step := range append(w.stepFeeders, w.step) {
			step.release()
		}
	}
	w.step, w.stepFeeders = nil, nil
}
