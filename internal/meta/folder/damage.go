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
// of its own, which says when it was done. It is an alarm while Harms finds any of it standing, unless someone clears it.

func (v view) damageKey(device string) kv.Key { return v.table(damageTag).Raw([]byte(device)) }

func (v view) damage(device string) *wire.Brake { return kv.Load[wire.Brake](v, v.damageKey(device)) }

// recordDamage adds to a device's record the harm that a brake has counted.
func recordDamage(tx kv.Tx, b *wire.Brake, nowNs int64) {
	v := view{tx, b.Folder}
	damage := v.damageOf(b)
	damage.Cleared, damage.FirstNs, damage.Episodes = false, b.FirstNs, brake.Discarded(v.damage(b.Device), b, nowNs)
	kv.Save(tx, v.damageKey(b.Device), damage)
}

// prolongDamage runs for a commit that the brake lets through. LastNs moves on, so that nobody clears what they have not seen.
func (w *writer) prolongDamage(b *wire.Brake, events []brake.Event) {
	if w.format < formats.Episodes || brake.Stopped(b) || b.ApprovedNs != nil {
		return
	}
	damage := w.damage(w.device)
	if n := len(damage.GetEpisodes()); n > 0 && brake.Prolong(damage.Episodes[n-1], events, w.timeNs) {
		damage.LastNs = w.timeNs
		kv.Save(w.tx, w.damageKey(w.device), damage)
	}
}

// noteDamage is format 5's record, which is made at the stop.
func (w *writer) noteDamage(stop *wire.Brake) {
	if _, grave := brake.Earlier(stop); w.format != formats.Damage || brake.Through(stop) == 0 && !grave {
		return
	}
	kv.Save(w.tx, w.damageKey(w.device), w.damageOf(stop))
}

func (v view) damageOf(b *wire.Brake) *wire.Brake {
	damage := b.CloneVT()
	damage.State, damage.Recent = wire.Brake_DISCARDED, nil
	if older := v.damage(b.Device); older != nil {
		damage.FirstNs = min(damage.FirstNs, older.FirstNs)
	}
	return damage
}

// implicated returns a device's damage, if any, once a stop in another folder that began at a time is discarded.
func (v view) implicated(b *wire.Brake, beganNs int64) []*wire.Brake {
	if brake.LedUpTo(b, beganNs) {
		return []*wire.Brake{v.damageOf(b)}
	} else if damage := v.damage(b.Device); damage != nil && !brake.Stopped(b) {
		return []*wire.Brake{damage}
	}
	return nil
}

func (s shard) implicate(v view, b *wire.Brake, beganNs, nowNs int64) {
	if s.Brake.Damage = v.implicated(b, beganNs); !brake.LedUpTo(b, beganNs) {
		return
	}
	if s.format < formats.Episodes {
		kv.Save(s.tx, v.damageKey(b.Device), s.Brake.Damage[0])
	} else {
		harm := b.CloneVT()
		harm.Implicated = s.format >= formats.Implicated
		recordDamage(s.tx, harm, nowNs)
		s.Brake.Damage[0] = v.damage(b.Device)
	}
	kv.Save(s.tx, v.brakeKey(b.Device), brake.Reported(b))
}

// noteRewind is how format 5 ends the damage of each device whose work a commit rewinds.
func (w *writer) noteRewind(ops []*wire.Op) {
	if w.format != formats.Damage || !slices.ContainsFunc(ops, w.rewinds) {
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

// decideDamage brings a device's record into step with a request. A name that goes to another device leaves the folder as harmed as it was.
func (s shard) decideDamage(v view, request *wire.BrakeRequest, nowNs int64) {
	damage, stop := v.damage(request.Device), s.Brake.Stop
	approves := request.Verb == wire.BrakeRequest_APPROVE && stop != nil
	switch {
	case request.Verb == wire.BrakeRequest_CLEAR, s.format < formats.Episodes && (request.Forget || approves):
		if damage != nil && cmp.Or(request.StopNs, damage.LastNs) == damage.LastNs {
			s.tx.Delete(v.damageKey(request.Device))
		}
	case s.format < formats.Episodes:
	case request.Verb == wire.BrakeRequest_DISCARDED && stop != nil:
		recordDamage(s.tx, stop, nowNs)
	case approves && damage != nil:
		if damage.Episodes = brake.Before(damage, stop); len(damage.Episodes) > 0 {
			kv.Save(s.tx, v.damageKey(request.Device), damage)
		} else {
			s.tx.Delete(v.damageKey(request.Device))
		}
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
