package folder

import (
	"cmp"
	"slices"

	"vouch/internal/brake"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// What got past the brake is still in the folder when the stop is discarded. So it has a record
// of its own, which stays an alarm until a rewind undoes some of it, or someone approves or clears it.

func (v view) damageKey(device string) kv.Key { return v.table(damageTag).Raw([]byte(device)) }

func (w *writer) noteDamage(stop *wire.Brake) {
	if _, grave := brake.Earlier(stop); w.format < 5 || brake.Through(stop) == 0 && !grave {
		return
	}
	damage := stop.CloneVT()
	damage.State, damage.Recent = wire.Brake_DISCARDED, nil
	if older := kv.Load[wire.Brake](w, w.damageKey(w.device)); older != nil {
		damage.FirstNs = min(damage.FirstNs, older.FirstNs)
	}
	kv.Save(w.tx, w.damageKey(w.device), damage)
}

// noteRewind ends the damage of each device whose work a commit rewinds.
func (w *writer) noteRewind(ops []*wire.Op) {
	if w.format < 5 || !slices.ContainsFunc(ops, w.rewinds) {
		return
	}
	var devices []string
	kv.Scan(w, w.table(damageTag), w.table(damageTag).End(), func(key, _ []byte) bool {
		devices = append(devices, string(key[len(w.table(damageTag)):]))
		return true
	})
	for _, device := range devices {
		if slices.ContainsFunc(ops, func(op *wire.Op) bool { return w.rewinds(op) && w.head(op.File).GetDevice() == device }) {
			w.tx.Delete(w.damageKey(device))
		}
	}
}

func (s shard) dismissDamage(v view, request *wire.BrakeRequest) {
	dismisses := request.Verb == wire.BrakeRequest_CLEAR || request.Forget || request.Verb == wire.BrakeRequest_APPROVE && s.Brake.Stop != nil
	if damage := kv.Load[wire.Brake](v, v.damageKey(request.Device)); dismisses && damage != nil && cmp.Or(request.StopNs, damage.LastNs) == damage.LastNs {
		s.tx.Delete(v.damageKey(request.Device))
	}
}

// unmended lists the damage of devices that are no longer stopped.
func unmended(r kv.Reader, most int) (found []*wire.Brake) {
	kv.Scan(r, kv.Table(damageTag), kv.Table(damageTag).End(), func(key, value []byte) bool {
		found = append(found, kv.Decode[wire.Brake](key, value))
		return len(found) < most
	})
	return slices.DeleteFunc(found, func(b *wire.Brake) bool { return kv.Get(r, view{r, b.Folder}.stopKey(b.Device)) != nil })
}
