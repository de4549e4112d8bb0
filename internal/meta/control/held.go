package control

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A device's list of held files stays until it sends another, however long it is away.

func loadHeld(r kv.Reader, device string) *wire.HeldFiles {
	return cmp.Or(kv.Load[wire.HeldFiles](r, named(heldTag, device)), &wire.HeldFiles{Device: device})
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
	merged := told.CloneVT()
	if merged.Count > 0 {
		merged.SinceNs = cmp.Or(stored.SinceNs, nowNs)
	}
	for _, file := range merged.Files {
		if order := findHeld(stored, file).GetOrder(); order == 0 || order == file.Order {
			file.Order = 0
		} else {
			file.Order, file.Failure = order, ""
		}
	}
	return merged
}

// Ordered returns the files that a device has yet to accept.
func Ordered(list *wire.HeldFiles) *wire.AcceptOrder {
	return &wire.AcceptOrder{Files: slices.DeleteFunc(slices.Clone(list.Files), func(file *wire.HeldFile) bool { return file.Order == 0 })}
}

func (m *machine) recordHeld(told *wire.HeldFiles) {
	switch key := named(heldTag, told.Device); {
	case !enrolled(loadDevice(m.tx, told.Device)):
	case told.Count == 0:
		m.tx.Delete(key)
	default:
		kv.Save(m.tx, key, MergeHeld(loadHeld(m.tx, told.Device), told, m.command.TimeNs))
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
		file := findHeld(list, wanted)
		if file == nil {
			return rpc.Errorf(rpc.NotFound, "nothing was accepted: %s no longer holds %q as it was listed", order.Device, wanted.Path)
		} else if file.Order == 0 {
			file.Order, file.Failure = m.command.TimeNs, ""
			actions = append(actions, fmt.Sprintf("accept the held file %q on %s", file.Path, order.Device))
		}
	}
	if order.GiveUp && list.Count > 0 && !list.Cleared {
		list.Cleared, actions = true, append(actions, giveUp(list))
	}
	if len(actions) > 0 {
		kv.Save(m.tx, named(heldTag, order.Device), list)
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
	if list := loadHeld(e.tx, device); list.Count > 0 {
		e.tx.Delete(named(heldTag, device))
		e.actions = append(e.actions, giveUp(list))
	}
}

// heldSummary is nil if the device holds nothing.
func heldSummary(r kv.Reader, device string) *wire.HeldFiles {
	list := kv.Load[wire.HeldFiles](r, named(heldTag, device))
	if list != nil {
		list.Files = nil
	}
	return list
}

func listHolding(r kv.Reader, alarms *wire.Alarms) {
	kv.Scan(r, kv.Table(heldTag), kv.Table(heldTag).End(), func(key, value []byte) bool {
		if list := kv.Decode[wire.HeldFiles](key, value); !list.Cleared {
			list.Files, alarms.Held = slices.Clone(list.Files[:min(len(list.Files), 1)]), append(alarms.Held, list)
		}
		return true
	})
	slices.SortStableFunc(alarms.Held, func(a, b *wire.HeldFiles) int { return cmp.Compare(a.SinceNs, b.SinceNs) })
	alarms.Holding, alarms.Held = new(uint64(len(alarms.Held))), alarms.Held[:min(len(alarms.Held), rankedDevices)]
}
