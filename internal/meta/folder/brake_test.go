package folder

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/brake"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

var (
	textLook  = uint64(brake.LookAt([]byte(strings.Repeat("plain words ", 9))))
	gzipLook  = uint64(brake.LookAt([]byte("\x1f\x8b\x08")))
	noiseLook = uint64(brake.LookAt(derive(nil, 1)))
)

// looking commits ops whose content all has one look, and returns why that was deferred.
func (w *world) looking(device string, look uint64, ops ...*wire.Op) string {
	commit := &wire.ShardCommit{Folder: testFolder, Device: device, Ops: ops, Epoch: 1<<64 - 1}
	for _, op := range ops {
		if commit.Looks = append(commit.Looks, look); op.Content != nil {
			op.Content.Size = 100
		}
	}
	result := w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}})
	for _, part := range result.Commits {
		for _, r := range part.Revisions {
			w.log, w.heads[r.File] = append(w.log, r), r
		}
	}
	return result.Replies[0].Deferral.GetReason()
}

const brakeFiles = 11

func (w *world) each(op func(r *wire.Revision, i int) *wire.Op) (ops []*wire.Op) {
	for i := range brakeFiles {
		ops = append(ops, op(w.heads[w.log[i].File], i))
	}
	return ops
}

func (w *world) deletions() []*wire.Op {
	return w.each(func(r *wire.Revision, _ int) *wire.Op { return w.on(r, wire.Op_DELETE) })
}

func (w *world) copies(suffix string) []*wire.Op {
	return w.each(func(_ *wire.Revision, i int) *wire.Op { return w.create(w.place(fmt.Sprint("f", i, suffix)), "x") })
}

func (w *world) rewrites() []*wire.Op {
	return w.each(func(r *wire.Revision, _ int) *wire.Op { return w.write(r, fmt.Sprint("new", w.ids)) })
}

// brakeWorld has one file more, written by dev1, than a device may destroy.
func brakeWorld(t *testing.T) *world {
	w := newWorld(t)
	w.Apply(&wire.ShardCommand{Brake: &wire.BrakeRequest{Folder: testFolder, Verb: wire.BrakeRequest_SET_THRESHOLD, Threshold: brakeFiles - 1}})
	for i := range brakeFiles {
		w.looking("dev1", textLook, w.create(w.place(fmt.Sprint("f", i)), fmt.Sprint("old", i)))
	}
	return w
}

func marked(ops []*wire.Op, mark func(*wire.Op)) []*wire.Op {
	for _, op := range ops {
		mark(op)
	}
	return ops
}

func TestWhichCommitsAreBraked(t *testing.T) {
	for name, c := range map[string]struct {
		do   func(w *world) string
		want string
	}{
		"deleting theirs":      {func(w *world) string { return w.looking("dev2", 0, w.deletions()...) }, wire.Braked},
		"deleting one's own":   {func(w *world) string { return w.looking("dev1", 0, w.deletions()...) }, ""},
		"editing theirs":       {func(w *world) string { return w.looking("dev2", textLook, w.rewrites()...) }, ""},
		"scrambling one's own": {func(w *world) string { return w.looking("dev1", noiseLook, w.rewrites()...) }, wire.Braked},
		"encrypted copies": {func(w *world) string {
			return w.looking("dev2", noiseLook, w.copies(".locked")...)
		}, wire.Braked},
		"compressing theirs in one commit": {func(w *world) string {
			return w.looking("dev2", gzipLook, append(w.copies(".gz"), w.deletions()...)...)
		}, ""},
		"compressing theirs in two": {func(w *world) string {
			w.looking("dev2", gzipLook, w.copies(".gz")...)
			return w.looking("dev2", 0, w.deletions()...)
		}, ""},
		"deleting theirs beside their compressed copies": {func(w *world) string {
			w.looking("dev1", gzipLook, w.copies(".gz")...)
			return w.looking("dev2", 0, w.deletions()...)
		}, wire.Braked},
		"deleting theirs beside stale compressed copies": {func(w *world) string {
			w.looking("dev2", gzipLook, w.copies(".gz")...)
			w.looking("dev1", textLook, w.rewrites()...)
			return w.looking("dev2", 0, w.deletions()...)
		}, wire.Braked},
		"deleting theirs beside copies that are not compressed": {func(w *world) string {
			w.looking("dev2", textLook, w.copies(".gz")...)
			return w.looking("dev2", 0, w.deletions()...)
		}, wire.Braked},
		"a checkout": {func(w *world) string {
			return w.looking("dev2", 0, marked(w.deletions(), func(op *wire.Op) { op.VersionControl = true })...)
		}, ""},
		"new content that claims to be a rewind": {func(w *world) string {
			return w.looking("dev2", noiseLook, marked(w.rewrites(), func(op *wire.Op) { op.Origin = &wire.Origin{Content: 1} })...)
		}, wire.Braked},
		"deleting theirs after moving and touching them": {func(w *world) string {
			w.looking("dev2", 0, w.each(func(r *wire.Revision, i int) *wire.Op { return w.move(r, w.place(fmt.Sprint("g", i))) })...)
			w.looking("dev2", textLook, w.each(func(r *wire.Revision, i int) *wire.Op { return w.write(r, fmt.Sprint("old", i)) })...)
			return w.looking("dev2", 0, w.deletions()...)
		}, wire.Braked},
		"deleting theirs after a rewind brought them back": {func(w *world) string {
			w.now = w.now.Add(day)
			w.looking("dev1", 0, w.deletions()...)
			w.rewindOn("dev2", &wire.RewindRequest{ToTimeNs: w.now.UnixNano() - 1})
			return w.looking("dev2", 0, w.deletions()...)
		}, wire.Braked},
		"a replay of edits that others have since replaced": {func(w *world) string {
			ops := w.rewrites()
			w.looking("dev2", textLook, ops...)
			w.looking("dev1", textLook, w.rewrites()...)
			return w.looking("dev2", 0, ops...)
		}, ""},
		"deleting theirs in format 3": {func(w *world) string {
			w.Format = 3
			return w.looking("dev2", 0, w.deletions()...)
		}, ""},
	} {
		require.Equal(t, c.want, c.do(brakeWorld(t)), name)
	}
}

func TestAStopLeavesNoTraceAndHoldsAllButARewind(t *testing.T) {
	w := brakeWorld(t)
	w.now = w.now.Add(day)
	began, ops := w.now, w.deletions()
	require.Empty(t, w.looking("dev2", 0, ops[0]))
	require.Equal(t, wire.Braked, w.looking("dev2", 0, ops[1:]...))
	require.Len(t, w.tree(), brakeFiles-1)

	w.now = w.now.Add(7 * day)
	require.Equal(t, wire.Braked, w.looking("dev2", textLook, w.create(w.place("later"), "harmless")))
	require.Empty(t, w.looking("dev3", textLook, w.create(w.place("later"), "harmless")))
	stops, err := Stops(w.View(), nil)
	require.NoError(t, err)
	require.Equal(t, []any{"dev2", began.UnixNano()}, []any{stops.Stops[0].Device, stops.Stops[0].BeganNs})
	w.rewindOn("dev2", &wire.RewindRequest{ToTimeNs: began.UnixNano() - 1, Device: "dev2"})
	require.Len(t, w.tree(), brakeFiles+1)

	w.Apply(&wire.ShardCommand{Brake: &wire.BrakeRequest{Folder: testFolder, Device: "dev2", Verb: wire.BrakeRequest_APPROVE}})
	require.Empty(t, w.looking("dev2", 0, ops[1:]...))
	require.Len(t, w.tree(), 2)
	stops, _ = Stops(w.View(), nil)
	require.Empty(t, stops.Stops)
}

type countingTx struct {
	kv.Tx
	reads int
}

func (c *countingTx) Get(key []byte) ([]byte, error) {
	c.reads++
	return c.Tx.Get(key)
}

// editor has devices take turns to rewrite files, one in each commit, as a replica would apply them.
func editor(t testing.TB, look uint64, uncounted bool) (edit func(i int), tx *countingTx) {
	const files = 50_000 // More than the cache holds.
	w, runner, tx := newWorld(t), NewRunner(), &countingTx{Tx: kv.NewMemory()}
	heads, index := make([]*wire.Revision, files), uint64(0)
	apply := func(command *wire.ShardCommand) *Result {
		index++
		command.Format, command.TimeNs = formats.Shard, w.now.UnixNano()
		command.Scouting, _ = NewRunner().Scout(tx.Tx, index-1, command.Commits)
		result, _ := runner.Apply(tx, index, command)
		return result
	}
	apply(&wire.ShardCommand{Brake: &wire.BrakeRequest{Folder: testFolder, Verb: wire.BrakeRequest_SET_THRESHOLD, Threshold: brake.MaxThreshold}})
	return func(i int) {
		op := w.create(in(wire.RootDirectory, fmt.Sprint("file", i)), fmt.Sprint(i))
		if heads[i%files] != nil {
			op = w.write(heads[i%files], fmt.Sprint(i))
		}
		op.VersionControl = uncounted
		commit := &wire.ShardCommit{Folder: testFolder, Device: fmt.Sprint("dev", i%7), Ops: []*wire.Op{op}, Epoch: 1, Looks: []uint64{look + uint64(i%3)}}
		heads[i%files] = apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Commits[0].Revisions[0]
	}, tx
}

func BenchmarkTheBrakesShareOfACommit(b *testing.B) {
	for _, c := range []struct {
		name      string
		look      uint64
		uncounted bool
	}{{"uncounted", textLook, true}, {"harmless", textLook, false}, {"scrambling", noiseLook, false}} {
		b.Run(c.name, func(b *testing.B) {
			edit, tx := editor(b, c.look, c.uncounted)
			i := 0
			for ; i < 50_000; i++ {
				edit(i)
			}
			for tx.reads = 0; b.Loop(); i++ {
				edit(i)
			}
			b.ReportMetric(float64(tx.reads)/float64(b.N), "reads/op")
		})
	}
}
