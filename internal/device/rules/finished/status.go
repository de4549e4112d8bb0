package finished

import (
	"slices"
	"time"

	"vouch/internal/device/rules/habits"
)

// ID identifies a program for as long as it runs.
type ID uint32

// Presumed stands for the producers that could not be seen. Its status is that of the worst failure among the programs that may have been one.
const Presumed ID = 0

// State says whether a program has ended.
type State uint8

// A program that has begun to end has ended: none of its code will run again.
const (
	Running State = iota
	Exited
	Killed
	Unknown // It may be any of the others.
)

// Signal has the numbers that Unix systems share, and that shells add to 128.
type Signal int

// The signals that the rule tells apart.
const (
	Hangup     Signal = 1
	Interrupt  Signal = 2
	Quit       Signal = 3
	Kill       Signal = 9
	BrokenPipe Signal = 13
	Terminate  Signal = 15
	lastSignal Signal = 64
)

// Signals is a set, in which the lowest bit is signal 1.
type Signals uint64

// Requests are the signals that ask a program to stop, and let it close its files first.
const Requests Signals = 1<<(Hangup-1) | 1<<(Interrupt-1) | 1<<(Quit-1) | 1<<(Terminate-1)

// dismissals are the signals by which a job that is doing well gets rid of its helpers.
const dismissals Signals = 1<<(Kill-1) | 1<<(BrokenPipe-1) | 1<<(Terminate-1)

func (s Signals) has(signal Signal) bool { return signal > 0 && s>>(signal-1)&1 != 0 }

// Status is what the system says of a program at one moment.
type Status struct {
	State  State
	Code   int    // If it exited.
	Signal Signal // If it was killed.
	// Provisional says that it has ended, and that the system may yet say more of how.
	Provisional bool
	// Missed says that its exit code, or all of how it ended, has escaped the client so far.
	Missed bool
	// Unwatched says that no watch could be had of it. Presumed stands for such a producer, and for no other.
	Unwatched bool

	Parent  ID
	Starter ID   // The ancestor that writes its input, if one was found. A shell may lie between.
	Forked  bool // It runs its parent's code, as a worker does.
	Command Command

	// Known only of a feeder.
	MergesErrors bool // Its standard error goes to the same pipe.
	ClosedOutput bool
	FailedStep   bool // It runs commands, and the last that was seen of them IsFailure.
	BrokenStep   bool // The last that was seen of them was a pipeline that wrote its output, and an earlier step of that WasStruck.
	ExcusedStep  bool // Any of them Stumbled.
	MissedSteps  bool // It runs commands, and the system does not tell how each ends.
	Overlapped   bool // It is Presumed, and surely ran beside the writer.

	LostProducer bool // A shell gave it a pipe whose producer had gone before that could be seen.

	Catches  Signals       // The Requests that it has handlers for.
	AtPrompt bool          // It ignores Ctrl-Z, as a shell does that outlives Ctrl-C.
	Busy     bool          // It is not waiting for anything but a disk.
	CPU      time.Duration // What it has used so far.
}

// KilledBy is the status of a program that died by a signal.
func KilledBy(signal Signal) Status { return Status{State: Killed, Signal: signal} }

// ExitedWith is the status of a program that ended itself.
func ExitedWith(code int) Status { return Status{State: Exited, Code: code} }

func (s Status) succeeded() bool { return s.State == Exited && s.Code == 0 }

// failed leaves out the codes that report a signal.
func (s Status) failed() bool {
	return s.State == Exited && s.Code != 0 && s.Code != 128+int(BrokenPipe) && s.stoppedBy() == 0
}

// IsFailure reports a command that has ended with a code which it does not document as a result.
func (s Status) IsFailure() bool { return s.failed() && !s.Forked && !s.Command.answers(s.Code) }

// WasStruck reports a command that died by a signal which no script uses to end its own.
func (s Status) WasStruck() bool {
	return !slices.Contains([]Signal{0, BrokenPipe, Terminate}, s.stoppedBy())
}

// Stumbled reports a command whose output may be cut, though its job took no notice.
func (s Status) Stumbled() bool {
	return !s.MergesErrors && (s.IsFailure() && !s.Command.has(habits.OnlyAsks) || s.failed() && s.Command.relays() || s.WasStruck())
}

// WasCutShort reports a program that has ended before its work was done.
func (s Status) WasCutShort() bool {
	return s.stoppedBy() != 0 || s.failed() && !s.Command.answers(s.Code)
}

func (s Status) hasEnded() bool { return s.State == Exited || s.State == Killed }

func (s Status) isFinal() bool { return s.hasEnded() && !s.Provisional }

// stoppedBy returns the signal that ended a program, or that its exit code reports.
// A shell reports BrokenPipe for a pipeline that went well, such as one that ends in head.
func (s Status) stoppedBy() Signal {
	if reported := Signal(s.Code - 128); s.State == Exited && reported > 0 && reported <= lastSignal && reported != BrokenPipe {
		return reported
	}
	return s.Signal
}
