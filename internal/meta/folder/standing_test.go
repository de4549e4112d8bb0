package folder

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// harmedWorld is one in which dev2 has deleted f0 to f2, and been stopped.
type harmedWorld struct {
	*world
	harms  Harms
	before int64
}

func newHarmedWorld(t *testing.T) *harmedWorld {
	w := &harmedWorld{world: brakeWorld(t)}
	w.put("notes", "first")
	w.before = w.mark()
	for i := range 3 {
		w.delete(time.Second, i)
	}
	require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()[3:]...))
	require.EqualValues(t, 3, w.standing().Files)
	return w
}

func (w *harmedWorld) delete(after time.Duration, file int) {
	w.now = w.now.Add(after)
	require.Empty(w.t, w.looking("dev2", 0, w.deletions()[file]))
}

func (w *harmedWorld) say(verb wire.BrakeRequest_Verb) {
	w.now = w.now.Add(time.Minute)
	w.decide(&wire.BrakeRequest{Verb: verb})
}

// standing also requires that a server which has just started says the same.
func (w *harmedWorld) standing() *wire.Harmed {
	list, err := Stops(w.View(), nil)
	require.NoError(w.t, err)
	weighed, err := w.harms.Weigh(w.View(), list.Stops)
	require.NoError(w.t, err)
	afresh, err := new(Harms).Weigh(w.View(), list.Stops)
	require.NoError(w.t, err)
	require.True(w.t, slices.EqualFunc(weighed, afresh, (*wire.Brake).EqualVT), "%v is not %v", weighed, afresh)
	if len(weighed) == 0 {
		return &wire.Harmed{}
	}
	return weighed[0].Harmed
}

func TestDamageStandsUntilEachFileIsDealtWith(t *testing.T) {
	for name, c := range map[string]struct {
		then func(w *harmedWorld)
		want uint32
	}{
		"nothing":  {func(*harmedWorld) {}, 3},
		"a rewind": {func(w *harmedWorld) { w.undo("dev2", w.before) }, 0},
		"clearing": {func(w *harmedWorld) { w.say(wire.BrakeRequest_CLEAR) }, 0},
		"a rewind of an unrelated edit": {func(w *harmedWorld) {
			moment := w.mark()
			w.commit("dev2", w.write(w.at("notes"), "second"))
			require.Len(w.t, w.undo("dev2", moment), 1)
		}, 3},
		"a rewind of one file":      {func(w *harmedWorld) { w.rewind(&wire.RewindRequest{ToTimeNs: w.before, Path: []byte("f1")}) }, 2},
		"a file that is made again": {func(w *harmedWorld) { w.put("f1", "from a backup") }, 2},
		"a purge":                   {func(w *harmedWorld) { w.purge(w.log[1].File) }, 2},
		"a program that goes on": {func(w *harmedWorld) {
			w.delete(8*time.Second, 3)
			w.undo("dev2", w.before)
			require.Zero(w.t, w.standing().Files)
			w.delete(8*time.Second, 4)
		}, 1},
		"a deletion by hand, later": {func(w *harmedWorld) { w.delete(time.Minute, 3) }, 3},
		"a new device of that name": {func(w *harmedWorld) { w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_DISCARDED, Forget: true}) }, 3},
		"a later stop that is approved": {func(w *harmedWorld) {
			w.delete(time.Second, 3)
			require.EqualValues(w.t, 4, w.standing().Files)
			require.Equal(w.t, wire.Braked, w.looking("dev2", noiseLook, w.rewrites()[4:]...))
			w.say(wire.BrakeRequest_APPROVE)
			require.Empty(w.t, w.looking("dev2", noiseLook, w.rewrites()[4:]...))
		}, 3},
		"a later stop that is discarded": {func(w *harmedWorld) {
			w.delete(time.Hour, 3)
			w.delete(2*day, 4)
			require.Equal(w.t, wire.Braked, w.looking("dev2", noiseLook, w.rewrites()[5:]...))
			w.say(wire.BrakeRequest_DISCARDED)
		}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			w := newHarmedWorld(t)
			w.say(wire.BrakeRequest_DISCARDED)
			c.then(w)
			harmed := w.standing()
			if require.Equal(t, c.want, harmed.Files); c.want > 0 {
				w.undo("dev2", harmed.SinceNs-1)
				require.Zero(t, w.standing().Files)
			}
		})
	}
}

func TestHarmThatWasUndoneBeforeTheStopIsNotDamage(t *testing.T) {
	w := &harmedWorld{world: brakeWorld(t)}
	before := w.mark()
	w.delete(time.Second, 0)
	w.delete(time.Second, 1)
	w.undo("dev2", before)
	w.delete(time.Minute, 2)
	since := w.now.UnixNano()
	require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()[3:]...))
	w.say(wire.BrakeRequest_DISCARDED)
	require.EqualValues(t, 1, w.standing().Files)
	require.Equal(t, since, w.standing().SinceNs)
}

func TestAScrambledFileIsDamageUntilItIsSavedAgain(t *testing.T) {
	w := &harmedWorld{world: brakeWorld(t)}
	w.mark()
	require.Empty(t, w.looking("dev2", noiseLook, w.rewrites()[0], w.copies(".locked")[1]))
	w.commit("dev2", w.create(w.place("its own temporary file"), "x"))
	w.commit("dev2", w.on(w.at("its own temporary file"), wire.Op_DELETE))
	require.Equal(t, wire.Braked, w.looking("dev2", noiseLook, w.rewrites()[2:]...))
	w.say(wire.BrakeRequest_DISCARDED)
	w.apply(w.move(w.at("f0"), w.place("moved")))
	require.EqualValues(t, 2, w.standing().Files)
	w.apply(w.write(w.at("moved"), "mended"))
	require.EqualValues(t, 1, w.standing().Files)
	w.remove("f1.locked")
	require.Zero(t, w.standing().Files)
}

func TestDamageThatTheLastFormatRecordedStandsByTheSameRule(t *testing.T) {
	for verb, want := range map[wire.BrakeRequest_Verb]uint32{wire.BrakeRequest_DISCARDED: 1, wire.BrakeRequest_APPROVE: 0} {
		for _, decidedIn := range []uint32{formats.Damage, formats.Episodes} {
			w := &harmedWorld{world: brakeWorld(t)}
			w.Format, w.before = formats.Damage, w.mark()
			w.delete(time.Second, 0)
			w.delete(time.Second, 1)
			require.Equal(t, wire.Braked, w.looking("dev2", 0, w.deletions()[2:]...))
			w.Format = decidedIn
			w.say(verb)
			w.Format = formats.Episodes
			w.rewind(&wire.RewindRequest{ToTimeNs: w.before, Path: []byte("f1")})
			require.Equal(t, want, w.standing().Files)
		}
	}
}

// tiring ends a context after some reads.
type tiring struct {
	kv.Reader
	reads *int
	end   func()
}

func (r tiring) Get(key []byte) ([]byte, error) {
	if *r.reads--; *r.reads < 0 {
		r.end()
	}
	return r.Reader.Get(key)
}

func TestACountOfDamageThatIsCutShortLosesNothing(t *testing.T) {
	w := newHarmedWorld(t)
	list, err := Stops(w.View(), nil)
	require.NoError(t, err)
	for reads, cut := 0, true; cut; reads++ {
		ctx, cancel := context.WithCancel(t.Context())
		w.harms.KeepOnly(nil)
		_, err := w.harms.Weigh(tiring{kv.Until(ctx, w.View()), new(reads), cancel}, list.Stops)
		cut = err != nil
		require.EqualValues(t, 3, w.standing().Files, fmt.Sprint("after ", reads))
	}
}
