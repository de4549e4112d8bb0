package control

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// regrants gathers an edit's wire.Regrants. Gateways go on serving those devices in their other folders.
type regrants struct {
	devices          map[string]bool
	folders, circles map[uint64]bool
	parts, wholes    map[string]bool // The grantees whose devices, and whose folders, are in.
}

func newRegrants() regrants {
	return regrants{map[string]bool{}, map[uint64]bool{}, map[uint64]bool{}, map[string]bool{}, map[string]bool{}}
}

// regrant has gateways read the access of a grantee's devices again.
func (e *edit) regrant(grantee string) {
	if !e.regrants.parts[grantee] {
		e.regrants.parts[grantee] = true
		for _, name := range devicesOf(e.tx, grantee) {
			e.regrants.devices[name] = true
		}
	}
}

// withhold keeps a folder from those devices until then, since some may have lost it.
func (e *edit) withhold(folder uint64) { e.regrants.folders[folder], e.narrowed[folder] = true, true }

// withholdAll is for all the folders that come through a user or a group.
func (e *edit) withholdAll(whole string) {
	if !e.regrants.wholes[whole] {
		e.regrants.wholes[whole] = true
		for _, grant := range grantsTo(e.tx, granteesOf(e.tx, whole)...) {
			e.withhold(grant.Folder.Id)
		}
	}
}

// finish records the edit as a new version.
func (e *edit) finish() { e.finishAs(e.command.Actor) }

func (e *edit) finishAs(actor string) {
	e.endOrphanedLinks()
	e.record(actor, e.actions, sortedKeys(e.devices))
	maps.DeleteFunc(e.regrants.devices, func(name string, _ bool) bool { return e.devices[name] != nil })
	if g := e.regrants; len(g.devices)+len(g.circles) > 0 {
		kv.Save(e.tx, regrantsKey(e.state.Version), &wire.Regrants{Devices: sortedKeys(g.devices), Folders: sortedKeys(g.folders), Circles: sortedKeys(g.circles)})
	}
}

func regrantsKey(version uint64) kv.Key { return kv.Table(regrantsTag).Number(version) }

func sortedKeys[K cmp.Ordered, V any](m map[K]V) []K { return slices.Sorted(maps.Keys(m)) }

func sortedSet[T cmp.Ordered](items []T) []T {
	slices.Sort(items)
	return slices.Compact(items)
}

// regrantsAfter joins those of the versions after one. It stops once they are too many to list.
func regrantsAfter(r kv.Reader, version uint64) *wire.Regrants {
	all := &wire.Regrants{}
	kv.Scan(r, regrantsKey(version+1), kv.Table(regrantsTag).End(), func(key, value []byte) bool {
		one := kv.Decode[wire.Regrants](key, value)
		all.Folders, all.Circles = append(all.Folders, one.Folders...), append(all.Circles, one.Circles...)
		if all.Devices = append(all.Devices, one.Devices...); len(all.Devices) > listedDevices {
			all.Devices = sortedSet(all.Devices) // A large group may have been changed several times.
		}
		return len(all.Devices) <= listedDevices
	})
	all.Folders, all.Circles = sortedSet(all.Folders), sortedSet(all.Circles)
	return all
}
