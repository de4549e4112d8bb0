package brake

import (
	"fmt"

	"vouch/internal/wire"
)

// Deed says what a stopped device was doing.
func Deed(b *wire.Brake) string {
	if b.ForScrambling {
		return "replacing many files with what looks like scrambled content"
	}
	return "deleting or replacing many files that others wrote"
}

// Through returns how many of the run's changes reached the others.
func Through(b *wire.Brake) uint32 { return b.GetDestroyed() + b.GetScrambled() }

// Earlier returns how many changes reached the others in earlier runs, and whether that is more than a person's tidying.
func Earlier(b *wire.Brake) (through uint32, grave bool) {
	return b.GetEarlierDestroyed() + b.GetEarlierScrambled(), b.GetEarlierScrambled() > 0 || b.GetEarlierDestroyed() >= DefaultThreshold/10
}

// Damage returns how many changes a record of damage covers, and when the first that is to be undone was saved.
func Damage(b *wire.Brake) (through uint32, sinceNs int64) {
	if b.Harmed != nil {
		return b.Harmed.Files, b.Harmed.SinceNs
	} else if earlier, grave := Earlier(b); grave {
		return Through(b) + earlier, b.FirstNs
	}
	return Through(b), b.BeganNs
}

// Deferral answers a stopped device's commit. A released client shows nothing but its message.
func Deferral(b *wire.Brake) *wire.Deferral {
	if b.State == wire.Brake_DISCARDING {
		return &wire.Deferral{Reason: wire.Discard, Message: "an administrator has said to discard the changes that the brake stopped. A client that cannot must be upgraded"}
	}
	return &wire.Deferral{Reason: wire.Braked, Message: fmt.Sprintf(
		"the brake stopped this device for %s, after %d got through. If that was meant, run `vouch approve` on the folder. "+
			"If not, stop the program and run `vouch discard` on it. An administrator can do either", Deed(b), Through(b))}
}
