package control

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A device's list of held files stays until it sends another, however long it is away.

func loadHeld(r kv.Reader, device string) *wire.HeldFiles {
	return cmp.Or(kv.Load[wire.HeldFiles](r, named(heldTag, device)), &wire.HeldFiles{Device: device})
}

func saveHeld(tx kv.Tx, list *wire.HeldFiles) {
	if list.Count == 0 {
		tx.Delete(named(heldTag, list.Device))
		tx.Delete(named(heldSummaryTag, list.Device))
		return
	}
	kv.Save(tx, named(heldTag, list.Device), list)
	kv.Save(tx, named(heldSummaryTag, list.Device), &wire.HeldFiles{
		Device: list.Device, Count: list.Count, SinceNs: list.SinceNs, Cleared: list.Cleared, Files: list.Files[:min(len(list.Files), 1)],
	})
}

// Held returns what a device last said that it holds.
func Held(r kv.Reader, request *wire.AccessRequest) (_ *wire.HeldFiles, err error) {
	defer kv.Catch(&err)
	if loadDevice(r, request.Device) == nil {
		return nil, rpc.Errorf(rpc.NotFound, "there is no device %q", request.Device)
	}
	return loadHeld(r, request.Device), nil
}

func findHeld(list *wire.HeldFiles, like *wire.HeldFile) *wire.HeldFile {
	for _, file := range list.Files {
		if file.Version == like.Version && bytes.Equal(file.Path, like.Path) {
			return file
		}
	}
	return nil
}

// MergeHeld returns what is to be stored of a device's list. An order lasts until it has been tried, or its file changes.
func MergeHeld(stored, told *wire.HeldFiles, nowNs int64) *wire.HeldFiles {
	if told.Asking {
		return stored
	}
	merged := told.CloneVT()
	if merged.Count > 0 {
		merged.SinceNs = cmp.Or(stored.SinceNs, nowNs)
	}
	for _, file := range merged.Files {
		if ordered := findHeld(stored, file); ordered.GetOrder() == 0 || ordered.Order == file.Order {
			file.Order = 0
		} else {
			file.Order, file.Quarantine, file.Failure = ordered.Order, ordered.Quarantine, ""
		}
	}
	return merged
}

// Ordered returns the files that a device has yet to accept or quarantine.
func Ordered(list *wire.HeldFiles) *wire.AcceptOrder {
	return &wire.AcceptOrder{Files: slices.DeleteFunc(slices.Clone(list.Files), func(file *wire.HeldFile) bool { return file.Order == 0 })}
}

func (m *machine) recordHeld(told *wire.HeldFiles) {
	if enrolled(loadDevice(m.tx, told.Device)) {
		list := MergeHeld(loadHeld(m.tx, told.Device), told, m.command.TimeNs)
		if saveHeld(m.tx, list); list.Count == 0 && list.Unshared && m.command.Format >= formats.Web { // That is no alarm.
			kv.Save(m.tx, named(heldTag, list.Device), list)
		}
	}
}

// accept also has the device welcomed again, which is when it asks for its orders.
func (m *machine) accept(order *wire.AcceptOrder) error {
	list := loadHeld(m.tx, order.Device)
	if len(order.Files) > 0 && !enrolled(loadDevice(m.tx, order.Device)) {
		return rpc.Errorf(rpc.Invalid, "%s is not enrolled any more, so it can send nothing", order.Device)
	}
	var actions []string
	for _, wanted := range order.Files {
		switch file := findHeld(list, wanted); {
		case file == nil:
			return rpc.Errorf(rpc.NotFound, "nothing was done: %s no longer holds %q as it was listed", order.Device, wanted.Path)
		case file.Order == 0:
			file.Order, file.Quarantine, file.Failure = m.command.TimeNs, wanted.Quarantine, ""
			actions = append(actions, fmt.Sprintf("%s the held file %q on %s", file.Verb(), file.Path, order.Device))
		case file.Quarantine != wanted.Quarantine:
			return rpc.Errorf(rpc.Invalid, "nothing was done: %s has already been told to %s %q, and may have", order.Device, file.Verb(), file.Path)
		}
	}
	if order.GiveUp && list.Count > 0 && !list.Cleared {
		list.Cleared, actions = true, append(actions, giveUp(list))
	}
	if len(actions) > 0 {
		saveHeld(m.tx, list)
		m.record(m.command.Actor, actions, []string{order.Device})
	}
	return nil
}

func giveUp(list *wire.HeldFiles) string {
	var paths [][]byte
	for _, file := range list.Files[:min(len(list.Files), auditedItems)] {
		paths = append(paths, file.Path)
	}
	return fmt.Sprintf("give up the files that %s holds, %d in all: %q", list.Device, list.Count, paths)
}

// forgetHeld leaves the names in the audit log, since the next device of that name will not have the files.
func (e *edit) forgetHeld(device string) {
	list := loadHeld(e.tx, device)
	if list.Count > 0 || list.Unshared {
		saveHeld(e.tx, &wire.HeldFiles{Device: device})
	}
	if list.Count > 0 {
		e.actions = append(e.actions, giveUp(list))
	}
}

// heldSummary is nil if the device holds nothing.
func heldSummary(r kv.Reader, device string) *wire.HeldFiles {
	list := kv.Load[wire.HeldFiles](r, named(heldSummaryTag, device))
	if list != nil {
		list.Files = nil
	}
	return list
}

func listHolding(r kv.Reader, alarms *wire.Alarms) {
	kv.Scan(r, kv.Table(heldSummaryTag), kv.Table(heldSummaryTag).End(), func(key, value []byte) bool {
		if list := kv.Decode[wire.HeldFiles](key, value); !list.Cleared {
			alarms.Held = append(alarms.Held, list)
		}
		return true
	})
	slices.SortStableFunc(alarms.Held, func(a, b *wire.HeldFiles) int { return cmp.Compare(a.SinceNs, b.SinceNs) })
	alarms.Holding, alarms.Held = new(uint64(len(alarms.Held))), alarms.Held[:min(len(alarms.Held), rankedDevices)]
}
