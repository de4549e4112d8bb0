package folder

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// held is a file as dev2 believes it to be. Its text is empty once it is deleted.
type held struct {
	*wire.Revision
	text string
}

func (w *world) queue(op *wire.Op, text string) held {
	w.commit("dev2", op)
	return held{queued(op), text}
}

func (w *world) copyTo(place *wire.Place) held { return w.queue(w.create(place, "work"), "work") }

// twoNames are the ways in which dev2 comes to have two files that the shard has as one.
var twoNames = map[string]func(w *world) [2]held{
	"a copy meets a move": func(w *world) [2]held {
		x := w.put("x", "work")
		w.apply(w.move(x, w.place("y")))
		return [2]held{{x, "work"}, w.copyTo(w.place("y"))}
	},
	"another device merges later": func(w *world) [2]held {
		x := w.put("x", "work")
		w.apply(w.move(x, w.place("y")))
		y := w.copyTo(w.place("y"))
		w.do("dev3", w.create(w.place("y"), "work"), wire.Outcome_MERGED)
		return [2]held{{x, "work"}, y}
	},
	"edited before the copy": func(w *world) [2]held {
		x := w.put("x", "old")
		w.apply(w.move(x, w.place("y")))
		return [2]held{w.queue(w.write(x, "work"), "work"), w.copyTo(w.place("y"))}
	},
	"both names merged": func(w *world) [2]held {
		theirs := w.put("x", "work")
		x := w.copyTo(w.place("x"))
		w.apply(w.move(theirs, w.place("y")))
		return [2]held{x, w.copyTo(w.place("y"))}
	},
	"the move has expired": func(w *world) [2]held {
		x := w.put("x", "work")
		w.apply(w.on(w.apply(w.move(x, w.place("y"))), wire.Op_SET_ATTRIBUTES))
		w.wait(100 * day)
		return [2]held{{x, "work"}, w.copyTo(w.place("y"))}
	},
	"a copied directory meets a move": func(w *world) [2]held {
		a := w.put("a")
		w.put("a/sub")
		x := w.put("a/sub/x", "work")
		w.apply(w.move(a, w.place("b")))
		b := w.queue(w.create(w.place("b")), "")
		sub := w.queue(w.create(in(b.File, "sub")), "")
		return [2]held{{x, "work"}, w.copyTo(in(sub.File, "x"))}
	},
}

var changes = []func(w *world, h held) held{
	func(w *world, h held) held { return w.queue(w.write(h.Revision, "work"), "work") },
	func(w *world, h held) held { return w.queue(w.write(h.Revision, "edit"), "edit") },
	func(w *world, h held) held { return w.queue(w.on(h.Revision, wire.Op_SET_ATTRIBUTES), h.text) },
	func(w *world, h held) held {
		return w.queue(w.move(h.Revision, w.place(fmt.Sprint("moved", w.ids))), h.text)
	},
	func(w *world, h held) held { return w.queue(w.on(h.Revision, wire.Op_DELETE), "") },
}

func TestNoChangeUnderOneNameErasesTheOther(t *testing.T) {
	choices := 2 * len(changes)
	for name, start := range twoNames {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for sequence := range choices * choices * choices {
				w := newWorld(t)
				files := start(w)
				for _, choice := range []int{sequence % choices, sequence / choices % choices, sequence / choices / choices} {
					if h := &files[choice%2]; h.text != "" {
						*h = changes[choice/2](w, *h)
					}
					for _, h := range files {
						if h.text != "" {
							require.Contains(t, slices.Collect(maps.Values(w.tree())), h.text, "sequence %d", sequence)
						}
					}
				}
			}
		})
	}
}

func TestAMergedCopyIsAnOrdinaryFileOnceSeen(t *testing.T) {
	for name, start := range twoNames {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			start(w)
			edited := w.do("dev2", w.write(w.log[len(w.log)-1], "edit"), wire.Outcome_APPLIED)
			w.do("dev2", w.on(w.heads[edited.File], wire.Op_DELETE), wire.Outcome_APPLIED)
			require.Subset(t, []string{"/"}, slices.Collect(maps.Values(w.tree())))
		})
	}
}

func TestAFileThatNeverMovedMergesWithoutAConflict(t *testing.T) {
	w := newWorld(t)
	w.apply(w.on(w.put("d"), wire.Op_SET_ATTRIBUTES))
	theirs := w.apply(w.write(w.put("d/x", "old"), "work"))
	w.copyTo(w.place("d/x"))
	w.do("dev1", w.write(theirs, "edit"), wire.Outcome_APPLIED)
}

// The digest was taken with the release that wrote format 1.
func TestFormatOneReplaysToTheSameState(t *testing.T) {
	var state []byte
	for _, name := range slices.Sorted(maps.Keys(twoNames)) {
		for _, change := range changes {
			w := newWorld(t)
			w.Format = 1
			files := twoNames[name](w)
			changes[1](w, change(w, files[0]))
			changes[1](w, change(w, files[1]))
			state = w.appendState(state)
		}
	}
	require.Equal(t, "9a84c76e6bd101e479b3034efaee4cdf4d82a5cb4c521bd49eb5250d9dd0cda5", wire.Sum(state).String())
}

func TestCopiesMergedInFormatOneAreGuarded(t *testing.T) {
	w := newWorld(t)
	w.Format = 1
	files := twoNames["another device merges later"](w)
	w.Format = formats.Shard
	w.do("dev2", w.write(files[0].Revision, "edit"), wire.Outcome_CONFLICT_COPY)
}

// equalSaves are the ways in which dev3 saves the bytes that dev2 has just saved. Each returns both saves.
var equalSaves = map[string]func(w *world) (first held, second *wire.Op){
	"two edits": func(w *world) (held, *wire.Op) {
		old := w.put("x", "old")
		return w.queue(w.write(old, "work"), "work"), w.write(old, "work")
	},
	"two new files": func(w *world) (held, *wire.Op) { return w.copyTo(w.place("x")), w.create(w.place("x"), "work") },
}

func TestAMergedSaveBeatsADeleteAndMakesNoConflict(t *testing.T) {
	for name, start := range equalSaves {
		t.Run(name, func(t *testing.T) {
			for _, before := range []func(*world, held) held{func(_ *world, h held) held { return h }, changes[0], changes[2], changes[3]} {
				begin := func() (*world, held, *wire.Revision) {
					w := newWorld(t)
					first, second := start(w)
					w.do("dev3", second, wire.Outcome_MERGED)
					return w, first, queued(second)
				}
				w, first, _ := begin()
				w.do("dev2", w.on(before(w, first).Revision, wire.Op_DELETE), wire.Outcome_DROPPED)
				w, first, _ = begin()
				w.do("dev2", w.write(before(w, first).Revision, "edit"), wire.Outcome_APPLIED)
				w, first, second := begin()
				before(w, first)
				w.do("dev3", w.write(second, "edit"), wire.Outcome_APPLIED)
				w.do("dev2", w.write(first.Revision, "late"), wire.Outcome_CONFLICT_COPY)
				w, _, second = begin()
				w.do("dev3", w.on(before(w, held{second, "work"}).Revision, wire.Op_DELETE), wire.Outcome_DROPPED)
				w.do("dev3", w.on(w.log[len(w.log)-1], wire.Op_DELETE), wire.Outcome_APPLIED)
			}
		})
	}
}

// twoDirectories gives dev2 an empty directory under two names that the shard has as one.
func twoDirectories(w *world) [2]held {
	a := w.put("a")
	sub := w.put("a/sub")
	w.apply(w.move(a, w.place("b")))
	b := w.queue(w.create(w.place("b")), "")
	return [2]held{{sub, "/"}, w.queue(w.create(in(b.File, "sub")), "/")}
}

func TestRemovingOneNameOfAMergedDirectoryLeavesTheOther(t *testing.T) {
	for name := range 2 {
		for _, before := range []func(*world, held) held{func(_ *world, h held) held { return h }, changes[2], changes[3]} {
			w := newWorld(t)
			w.do("dev2", w.on(before(w, twoDirectories(w)[name]).Revision, wire.Op_DELETE), wire.Outcome_DROPPED)
			w.do("dev2", w.on(w.log[len(w.log)-1], wire.Op_DELETE), wire.Outcome_APPLIED)
		}
	}
}

// The digest was taken with the release that wrote format 2.
func TestFormatTwoReplaysToTheSameState(t *testing.T) {
	var state []byte
	for _, start := range []func(*world) [2]held{twoDirectories, twoNames["a copied directory meets a move"]} {
		for _, change := range changes[2:] {
			w := newWorld(t)
			w.Format = 2
			files := start(w)
			changes[4](w, change(w, files[0]))
			changes[4](w, change(w, files[1]))
			state = w.appendState(state)
		}
	}
	require.Equal(t, "c5968b231f27766f4b7182376366cd3a7274e1b520eaf11a4ba384290a378057", wire.Sum(state).String())
}

func (w *world) appendState(state []byte) []byte {
	kv.Scan(w.View(), kv.Table(0), kv.Table(0xff), func(key, value []byte) bool {
		state = append(append(state, key...), value...)
		return true
	})
	return state
}

func TestAnEditThatRacesAMergeOfEqualFilesIsNoConflict(t *testing.T) {
	for format, names := range map[uint32]int{4: 2, 5: 1} {
		w := newWorld(t)
		w.Format = format
		moved := w.apply(w.move(w.put("x", "work"), w.place("y")))
		w.copyTo(w.place("y"))
		w.commit("dev1", w.write(moved, "edit"))
		require.Len(t, w.tree(), names)
	}
}
