package control

import (
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func frozen(r kv.Reader, device string) bool { return kv.Get(r, named(frozenTag, device)) != nil }

func (e *edit) freeze(name string) (string, error) {
	return "freeze device " + name, e.setFrozen(name, true)
}

func (e *edit) thaw(name string) (string, error) {
	return "thaw device " + name, e.setFrozen(name, false)
}

func (e *edit) setFrozen(name string, is bool) error {
	if e.device(name) == nil {
		return rpc.Errorf(rpc.NotFound, "there is no device %q", name)
	}
	e.later(func() {
		if e.decide(&wire.Restriction{Device: name, Kind: wire.Restriction_FREEZE}, is); is {
			e.tx.Set(named(frozenTag, name), []byte{1})
		} else {
			e.tx.Delete(named(frozenTag, name))
		}
	})
	return nil
}

func listFrozen(r kv.Reader, alarms *wire.Alarms) {
	kv.Scan(r, kv.Table(frozenTag), kv.Table(frozenTag).End(), func(key, _ []byte) bool {
		if name := string(key[1:]); !loadDevice(r, name).GetRevoked() {
			alarms.FrozenCount, alarms.Frozen = alarms.FrozenCount+1, appendRanked(alarms.Frozen, name)
		}
		return true
	})
}

func (m *machine) note(note *wire.AuditNote) {
	if key := kv.Table(replyTag).Raw(note.Id); m.command.Format >= formats.Upkeep && len(note.Id) != 0 {
		if kv.Get(m.tx, key) != nil {
			return
		}
		m.tx.Set(key, []byte{byte(m.command.Format)})
	}
	var changed []string
	if m.command.Format >= formats.Alarms && note.Device != "" {
		changed = []string{note.Device}
	}
	if m.command.Format >= formats.Upkeep && note.GoingBack {
		m.goBack()
	}
	m.state.Closed = m.state.Closed && !note.Reopens
	m.state.Unrepeated = note.Reopens && m.command.Format >= formats.Closing || m.state.Unrepeated && !note.Repeated
	m.record(m.command.Actor, []string{note.Action}, changed)
}
