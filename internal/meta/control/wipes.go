package control

import (
	"bytes"
	"cmp"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func wipesKey(device string) kv.Key { return named(wipeTag, device+"\x00") }

func wipeKey(w *wire.Wipe) kv.Key { return wipesKey(w.Device).Raw(w.Key) }

// Wipes returns the orders for all that have had a name.
func Wipes(r kv.Reader, request *wire.AccessRequest) (_ *wire.Wipes, err error) {
	defer kv.Catch(&err)
	list := &wire.Wipes{}
	kv.Scan(r, wipesKey(request.Device), wipesKey(request.Device).End(), func(key, value []byte) bool {
		order := kv.Decode[wire.Wipe](key, value)
		order.PredatesRestore, list.All = order.Restored == 0 && loadState(r).Restored != 0, append(list.All, order)
		return true
	})
	return list, nil
}

// WipeOf returns the order for a device's name and key, or an empty one.
func WipeOf(r kv.Reader, asker *wire.Wipe) (_ *wire.Wipe, err error) {
	defer kv.Catch(&err)
	order := cmp.Or(orderFor(r, asker), &wire.Wipe{})
	order.Key = asker.Key
	order.Restored = loadState(r).Restored
	return order, nil
}

// noKey stands for that of a name which has none listed.
var noKey = []byte{0}

// orderFor returns a device's order, or nil.
func orderFor(r kv.Reader, asker *wire.Wipe) *wire.Wipe {
	order := kv.Load[wire.Wipe](r, wipeKey(asker))
	if order != nil || bytes.Equal(asker.Key, lastKey(loadDevice(r, asker.Device))) {
		return order
	}
	kv.Scan(r, wipesKey(asker.Device), wipesKey(asker.Device).End(), func(key, value []byte) bool {
		if given := kv.Decode[wire.Wipe](key, value); reachesLostKey(r, given, asker) {
			order = given
		}
		return order == nil
	})
	return order
}

// reachesLostKey says whether an order holds for another key than its own. One that is given by name in a cluster that has gone back
// is for the name's latest device, which the cluster may have lost. That is neither one that ended earlier, nor one that came later.
func reachesLostKey(r kv.Reader, order, asker *wire.Wipe) bool {
	endOf := func(w *wire.Wipe) *wire.Restriction {
		return lastDecision(r, &wire.Restriction{Device: w.Device, Kind: wire.Restriction_REVOCATION, Key: w.Key})
	}
	ended := endOf(asker)
	if order.Restored == 0 || ended != nil && (compareDecisions(ended, endOf(order)) < 0 || ended.Restored >= order.Restored) {
		return false
	}
	// Until the cluster goes back again, it knows every later one.
	return order.Restored == loadState(r).Restored || asker.IssuedNs != 0 && asker.IssuedNs <= order.OrderedNs
}

func lastKey(device *wire.Device) []byte {
	if device != nil && len(device.LastKey()) != 0 {
		return device.LastKey()
	}
	return noKey
}

// orderWipes takes a name's present key, unless an order that is being repeated brings its own.
func (m *machine) orderWipes(all []*wire.Wipe) error {
	var orders []*wire.Wipe
	for _, given := range all {
		device, order := loadDevice(m.tx, given.Device), &wire.Wipe{Device: given.Device, Key: given.Key, OrderedNs: cmp.Or(given.OrderedNs, m.command.TimeNs)}
		if len(order.Key) == 0 {
			order.Key = device.GetPublicKey()
		}
		if m.command.Format >= formats.LostKeys {
			if order.Restored = given.Restored; len(given.Key) == 0 {
				order.Restored = m.state.Restored
			}
		}
		if last := lastKey(device); len(order.Key) == 0 && m.command.Format >= formats.LostKeys && device != nil && (m.state.Restored != 0 || !bytes.Equal(last, noKey)) {
			order.Key = last
		}
		if enrolled(device) && bytes.Equal(order.Key, device.PublicKey) {
			return rpc.Errorf(rpc.Invalid, "%s is not revoked, so it cannot be wiped", device.Name)
		} else if len(order.Key) != 0 { // One that never enrolled has no files.
			orders = append(orders, order)
		}
	}
	var actions []string
	for _, order := range orders {
		if old := kv.Load[wire.Wipe](m.tx, wipeKey(order)); old == nil || renews(order, old) {
			kv.Save(m.tx, wipeKey(order), order)
			m.log(&wire.Decision{Wipe: order})
			actions = append(actions, "order device "+order.Device+" wiped")
		}
	}
	if len(actions) > 0 {
		m.record(m.command.Actor, actions, nil)
	}
	return nil
}

// renews reports an order by name that is given again after another restore, while its device's key is still unknown.
func renews(order, old *wire.Wipe) bool {
	return order.Restored > old.Restored && AwaitsReport(old) && (old.Restored != 0 || bytes.Equal(old.Key, noKey))
}

// recordWipe audits only a device's first success, so that a thief's cannot fill the log.
func (m *machine) recordWipe(told *wire.Wipe) {
	order := kv.Load[wire.Wipe](m.tx, wipeKey(told))
	if m.command.Format >= formats.LostKeys {
		order = orderFor(m.tx, told)
	}
	if !AwaitsReport(order) {
		return
	}
	order.Report, order.ReportedNs = told.Report, m.command.TimeNs
	if kv.Save(m.tx, wipeKey(order), order); !AwaitsReport(order) {
		m.record(order.Device, []string{"wipe device " + order.Device + ": " + order.Report.Summary()}, nil)
	}
}

// AwaitsReport reports an order whose device has yet to say that it has finished.
func AwaitsReport(order *wire.Wipe) bool {
	return order.GetOrderedNs() != 0 && (order.Report == nil || order.Report.Failure != "")
}
