package wire

import "vouch/internal/rpc"

// NoSuchDirectory is the reason in an Outcome that names a directory which the servers
// never had, or no longer remember. Devices act on it, so its words are fixed.
const NoSuchDirectory = "the folder has no such directory"

// The reasons for a Deferral. Devices act on them, so their words are fixed.
const (
	Braked = "braked"
	Frozen = "frozen"
)

// Err is how a deferral reaches a device. It is nil for a nil deferral.
func (d *Deferral) Err() error {
	if d == nil {
		return nil
	}
	return &rpc.Error{Code: rpc.Deferred, Reason: d.Reason, Message: d.Message}
}

// DeferralIn returns the deferral that err carries, or nil.
func DeferralIn(err error) *Deferral {
	if rpc.CodeOf(err) != rpc.Deferred {
		return nil
	}
	return &Deferral{Reason: rpc.AsError(err).Reason, Message: err.Error()}
}

// WasDeleted is the reason in the Outcome of a change to a file that is gone. Devices act on it, so its words are fixed.
const WasDeleted = "the file was deleted"

// AlreadySo is the reason why a rewind's op is merged when someone else has made its change.
const AlreadySo = "it is already so"
