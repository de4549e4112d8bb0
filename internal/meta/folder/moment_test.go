package folder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestARewindFindsItsMomentAfterMostClocksHaveJumped(t *testing.T) {
	w := newWorld(t)
	w.put("doc", "first")
	w.put("other", "1") // The search by time then starts at the next entry.
	w.now = w.now.Add(day)
	w.put("during the jump", "1")
	w.now = w.now.Add(-day + time.Minute)
	w.apply(w.write(w.at("doc"), "good"))
	moment := w.now.Add(time.Minute)
	w.now = w.now.Add(time.Hour)
	w.apply(w.write(w.at("doc"), "bad"))
	left := reasons(w.rewind(&wire.RewindRequest{ToTimeNs: moment.UnixNano()}))
	require.Equal(t, map[string]string{"doc": "good", "other": "1", "during the jump": "1"}, w.tree())
	require.Len(t, left, 1)
	require.Contains(t, left["during the jump"], "clocks have gone back")
}

func TestARewindFindsItsMomentAfterMostClocksHaveBeenSlow(t *testing.T) {
	w := newWorld(t)
	w.put("doc", "good")
	moment := w.mark()
	w.apply(w.write(w.at("doc"), "bad"))
	w.now = w.now.Add(-day)
	w.put("meanwhile", "1")
	w.now = w.now.Add(day + time.Minute)
	w.put("afterwards", "1")
	left := reasons(w.rewind(&wire.RewindRequest{ToTimeNs: moment}))
	require.Equal(t, map[string]string{"doc": "good"}, w.tree())
	require.Contains(t, left["meanwhile"], "clocks have gone back")
}

func TestDamageIsFoundAfterMostClocksHaveJumped(t *testing.T) {
	w := &harmedWorld{world: brakeWorld(t)}
	w.now = w.now.Add(day)
	w.commit("dev1", w.copies(" during the jump")...)
	w.now = w.now.Add(-day)
	w.delete(time.Hour, 0)
	require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()[1:]...))
	require.EqualValues(t, 1, w.standing().Files)
}
