// Package deferral decides when a folder whose work the servers refuse for now may ask
// again. After a restart it asks at once, but the last refusal holds until it is answered.
package deferral

import "vouch/internal/wire"

// State is one folder's. The zero value may send.
type State struct {
	last    *wire.Deferral
	resting bool
	inTurn  bool // Room has been short, and uploads are still waiting.
	told    bool // To retry, since it last asked. An answer that was on its way by then is out of date.
	ticket  uint64
}

// Restarted returns the state of a folder that had been refused so.
func Restarted(last *wire.Deferral) State { return State{last: last} }

// Lasting returns the refusal that a restart must not forget, since a person may answer it with a discard, or nil.
func (s *State) Lasting() *wire.Deferral {
	if s.Braked() || s.ShortOfRoom() {
		return s.last
	}
	return nil
}

// Last returns the servers' latest word, or nil if they have since accepted a commit.
func (s *State) Last() *wire.Deferral { return s.last }

// Resting reports whether the folder sends nothing until Retry.
func (s *State) Resting() bool { return s.resting }

// Braked reports whether the folder's work is stopped by the brake.
func (s *State) Braked() bool {
	return s.last.GetReason() == wire.Braked || s.last.GetReason() == wire.Discard
}

// AwaitsApproval reports whether the servers have just said that only a person can get the work moving.
func (s *State) AwaitsApproval() bool { return s.resting && s.last.GetReason() == wire.Braked }

// Released takes the servers' word that the brake is off.
func (s *State) Released() {
	if s.Braked() {
		*s = State{ticket: s.ticket}
	}
}

// Asking notes that a commit is leaving.
func (s *State) Asking() { s.told = false }

// Deferred takes a refusal.
func (s *State) Deferred(d *wire.Deferral) {
	*s = State{last: d, resting: !s.told, inTurn: s.inTurn || d.LacksRoom(), ticket: s.ticket}
}

// Accepted notes that a commit was answered. An upload that has been refused meanwhile keeps its rest.
func (s *State) Accepted() {
	if !s.resting {
		s.last = nil
	}
}

// Ticket returns what a commit must carry. The servers void it when they refuse one.
func (s *State) Ticket() uint64 { return s.ticket }

// Invited takes a new ticket. A commit may be taken with it, so the work can no longer be discarded.
func (s *State) Invited(ticket uint64) { *s = State{inTurn: s.inTurn, ticket: ticket} }

// Retry says that the answer may have changed.
func (s *State) Retry() { s.resting, s.told = false, true }
