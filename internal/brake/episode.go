package brake

import (
	"time"

	"vouch/internal/wire"
)

// keptEpisodes bounds a record of damage. Past it, the oldest two become one.
const keptEpisodes = 16

// Episodes returns those of a record of damage, or of a stop. A record from format 5 is its stop.
func Episodes(b *wire.Brake) []*wire.Episode {
	if b == nil || len(b.Episodes) > 0 {
		return b.CloneVT().GetEpisodes()
	}
	_, since := Damage(b)
	return []*wire.Episode{{SinceNs: since, LastNs: b.LastNs}}
}

// Before returns what a record of damage has from before a stop's harm. A decision on the stop is on all the rest.
func Before(damage, stop *wire.Brake) (earlier []*wire.Episode) {
	_, since := Damage(stop)
	for _, e := range Episodes(damage) {
		if e.LastNs = min(e.LastNs, since-1); e.SinceNs < since {
			earlier = append(earlier, e)
		}
	}
	return earlier
}

// Discarded returns a record's episodes once a stop has been discarded. Harm that was cleared is not among them.
func Discarded(damage, stop *wire.Brake, nowNs int64) []*wire.Episode {
	latest := Episodes(stop)[0]
	if latest.EndedNs = nowNs; stop.Cleared {
		damage, latest.SinceNs = nil, nowNs
	}
	all := append(Before(damage, stop), latest)
	if len(all) > keptEpisodes {
		all[1].SinceNs = all[0].SinceNs
		return all[1:]
	}
	return all
}

// Prolong adds to an episode the harm that follows straight on, from a program that its discard did not stop. It reports whether there was any.
func Prolong(e *wire.Episode, events []Event, nowNs int64) (did bool) {
	for _, event := range events {
		if event.Harm != None && time.Duration(event.SavedNs-e.EndedNs) <= sweepPause {
			e.EndedNs, e.LastNs, did = max(e.EndedNs, event.SavedNs), nowNs, true
		}
	}
	return did
}
