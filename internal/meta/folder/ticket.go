package folder

import (
	"vouch/internal/brake"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Work that was refused for now may be discarded offline, while a copy of its commit is still on its way. So a refusal
// voids the device's ticket, and the next is told only to a commit that nothing refuses. The copy's sender never hears it.

func (v view) ticketKey(device string) kv.Key { return v.table(ticketTag).Raw([]byte(device)) }

func (v view) ticket(device string) uint64 {
	return kv.Load[wire.Ticket](v, v.ticketKey(device)).GetNumber()
}

func (s shard) voidTicket(request *wire.BrakeRequest) {
	if s.format < formats.Tickets || !request.VoidTicket {
		return
	}
	v := view{s.tx, request.Folder}
	state := v.state()
	state.HasTickets = true
	kv.Save(s.tx, v.table(folderTag), state)
	kv.Save(s.tx, v.ticketKey(request.Device), &wire.Ticket{Number: v.ticket(request.Device) + 1})
}

// ticketFor returns the ticket that a commit must come back with, or zero if it needs none or the brake is about to refuse it.
func (w *writer) ticketFor(commit *wire.ShardCommit) uint64 {
	if w.format < formats.Tickets || commit.Ticket == nil || !w.folder.HasTickets {
		return 0
	}
	if valid := w.ticket(w.device); valid != *commit.Ticket && !brake.Stopped(w.brake(w.device)) {
		return valid
	}
	return 0
}
