package report

// StateAttribute gives a file's State. It is not listed, not synced, and cannot be set.
const StateAttribute = "user.vouch.state"

// State is how it stands with a file. Of those that fit, the least is told.
type State int

// The states.
const (
	StateIgnored State = iota
	StateHeld
	StateBraked
	StateOpen
	StatePending
	StateDoubted
	StateConflict
	StateOnDemand
	StateSynced
)

// String is part of the commands' output.
func (s State) String() string {
	return [...]string{"ignored", "held", "braked", "open", "pending", "doubted", "conflict", "on-demand", "synced"}[s]
}
