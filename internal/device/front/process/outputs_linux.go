package process

import (
	"time"

	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
)

// A pipeline's last program may open its file when its producer has gone, and nothing then says who wrote the pipe.
// But a producer that has called the mount still has a watch. Closing a file that it inherited is such a call.

// output is where a process's standard output went when it last called.
type output struct {
	pipe        string
	parent      vfs.Process
	takesErrors bool
	isFed       bool // It read a pipe itself.
}

func (w *watch) noteOutput(stat threadStat) {
	if pipe := pipeOf(w.id, 1); pipe != "" && !stat.exiting {
		w.identify(stat)
		w.output = output{pipe, stat.parent, targetOf(w.id, 2) == pipe, pipeOf(w.id, 0) != "" && pipeOf(w.id, 0) != pipeOf(stat.parent, 0)}
	}
}

// noteRedirection runs as a program closes a file. A shell's fork does so as it takes a pipe for its output, before it starts its command.
func (w *watch) noteRedirection(stat threadStat) {
	if stat.forked && w.command.IsShell() && w.output.pipe == "" {
		if w.noteOutput(stat); w.output.pipe != "" {
			w.awaitCommand(stepLook)
		}
	}
}

// awaitCommand learns a fork's name, which tells its failure from an answer. It may make no other call.
func (w *watch) awaitCommand(pause time.Duration) {
	w.references++
	time.AfterFunc(pause, func() {
		w.table.mu.Lock()
		defer w.table.mu.Unlock()
		if status := w.status(); status.Forked && status.State == finished.Running && pause < lastLook {
			w.awaitCommand(2 * pause)
		}
		w.release()
	})
}

// recallProducer runs if no child of a shell writes a pipe any longer. What is recalled may have had a producer too, so one is lost either way.
func (w *watch) recallProducer(shell vfs.Process, pipe string) {
	w.lacksProducer = pipe != ""
	for _, producer := range w.table.known {
		if pipe != "" && producer.output.pipe == pipe && producer.output.parent == shell {
			producer.references++
			w.lacksProducer = producer.output.isFed
			w.addFeeder(producer, pipe).mergesErrors = producer.output.takesErrors
		}
	}
	w.lostProducer = true
}
