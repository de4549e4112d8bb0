package folder

import (
	"cmp"
	"slices"

	"vouch/internal/brake"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// What got past the brake is still in the folder when the stop is discarded. So it has a record
// of its own, which stays an alarm until a rewind undoes some of it, or someone approves or clears it.

func (v view) damageKey(device string) kv.Key { return v.table(damageTag).Raw([]byte(device)) }

func (w *writer) noteDamage(stop *wire.Brake) {
	if _, grave := brake.Earlier(stop); w.format < formats.Damage || brake.Through(stop) == 0 && !grave {
		return
	}
	kv.Save(w.tx, w.damageKey(w.device), w.damageOf(stop))
}

func (v view) damageOf(b *wire.Brake) *wire.Brake {
	damage := b.CloneVT()
	damage.State, damage.Recent = wire.Brake_DISCARDED, nil
	if older := kv.Load[wire.Brake](v, v.damageKey(b.Device)); older != nil {
		damage.FirstNs = min(damage.FirstNs, older.FirstNs)
	}
	return damage
}

// implicated returns a device's damage, if any, once a stop in another folder that began at a time is discarded.
func (v view) implicated(b *wire.Brake, beganNs int64) []*wire.Brake {
	if brake.LedUpTo(b, beganNs) {
		return []*wire.Brake{v.damageOf(b)}
	} else if damage := kv.Load[wire.Brake](v, v.damageKey(b.Device)); damage != nil && !brake.Stopped(b) {
		return []*wire.Brake{damage}
	}
	return nil
}

func (s shard) implicate(v view, b *wire.Brake, beganNs int64) {
	if s.Brake.Damage = v.implicated(b, beganNs); brake.LedUpTo(b, beganNs) {
		kv.Save(s.tx, v.damageKey(b.Device), s.Brake.Damage[0])
		kv.Save(s.tx, v.brakeKey(b.Device), brake.Reported(b))
	}
}

// noteRewind ends the damage of each device whose work a commit rewinds.
func (w *writer) noteRewind(ops []*wire.Op) {
	if w.format < formats.Damage || !slices.ContainsFunc(ops, w.rewinds) {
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
