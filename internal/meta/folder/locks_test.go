package folder

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/pages"
	"vouch/internal/wire"
)

func (w *world) askLock(request *wire.LockRequest) *Result {
	request.Folder = testFolder
	return w.Apply(&wire.ShardCommand{Lock: request})
}

func (w *world) lock(device, name string) *wire.Lock {
	w.t.Helper()
	result := w.askLock(&wire.LockRequest{Device: device, File: w.at(name).File})
	require.NoError(w.t, result.Refusal)
	require.Equal(w.t, w.at(name).Seq, result.Lock.Seq)
	return result.Lock.Lock
}

func (w *world) unlock(device string, lock *wire.Lock) {
	w.askLock(&wire.LockRequest{Verb: wire.LockRequest_RELEASE, Device: device, Place: lock.Place, Id: lock.Id})
}

// locks maps each locked path to its holder, and checks the counts that follow from them.
func (w *world) locks() map[string]string {
	w.t.Helper()
	reply, err := Locks(w.View(), &wire.LocksRequest{Folder: testFolder, WithPaths: true})
	require.NoError(w.t, err)
	locks, want, counted := map[string]string{}, map[string]uint32{}, map[string]uint32{}
	for i, lock := range reply.Locks {
		locks[string(reply.Paths[i])] = lock.Device
		want[lock.Device]++
	}
	holders, err := LockHolders(w.View())
	require.NoError(w.t, err)
	for _, h := range holders.Holders {
		counted[h.Device] = h.Locks
	}
	require.Equal(w.t, want, counted)
	require.Len(w.t, locks, int(reply.Summary.GetCount()))
	return locks
}

// lockedWorld has d/e/a locked by dev1, and a file b.
func lockedWorld(t *testing.T) *world {
	w := newWorld(t)
	w.put("d")
	w.put("d/e")
	w.put("d/e/a", "held")
	w.put("b", "other")
	w.lock("dev1", "d/e/a")
	return w
}

func TestOthersCannotChangeALockedFile(t *testing.T) {
	const copied = "d/e/a (conflict from dev2 2027-01-05 1412)"
	for name, c := range map[string]struct {
		op     func(w *world) *wire.Op
		want   wire.Outcome_Result
		copied string
	}{
		"write":            {func(w *world) *wire.Op { return w.write(w.at("d/e/a"), "new") }, wire.Outcome_CONFLICT_COPY, "new"},
		"equal write":      {func(w *world) *wire.Op { return w.write(w.at("d/e/a"), "held") }, wire.Outcome_MERGED, ""},
		"create":           {func(w *world) *wire.Op { return w.create(w.place("d/e/a"), "new") }, wire.Outcome_CONFLICT_COPY, "new"},
		"equal create":     {func(w *world) *wire.Op { return w.create(w.place("d/e/a"), "held") }, wire.Outcome_MERGED, ""},
		"move onto it":     {func(w *world) *wire.Op { return w.move(w.at("b"), w.place("d/e/a")) }, wire.Outcome_CONFLICT_COPY, "other"},
		"move":             {func(w *world) *wire.Op { return w.move(w.at("d/e/a"), w.place("c")) }, wire.Outcome_DROPPED, ""},
		"delete":           {func(w *world) *wire.Op { return w.on(w.at("d/e/a"), wire.Op_DELETE) }, wire.Outcome_DROPPED, ""},
		"attributes":       {func(w *world) *wire.Op { return w.on(w.at("d/e/a"), wire.Op_SET_ATTRIBUTES) }, wire.Outcome_DROPPED, ""},
		"move its parent":  {func(w *world) *wire.Op { return w.move(w.at("d/e"), w.place("c")) }, wire.Outcome_DROPPED, ""},
		"move an ancestor": {func(w *world) *wire.Op { return w.move(w.at("d"), w.place("c")) }, wire.Outcome_DROPPED, ""},
		"a neighbour":      {func(w *world) *wire.Op { return w.move(w.at("b"), w.place("d/e/b")) }, wire.Outcome_APPLIED, ""},
		"touch its parent": {func(w *world) *wire.Op { return w.on(w.at("d/e"), wire.Op_SET_ATTRIBUTES) }, wire.Outcome_APPLIED, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w := lockedWorld(t)
			before := w.at("d/e/a")
			w.do("dev2", c.op(w), c.want)
			require.Same(t, before, w.at("d/e/a"))
			require.Equal(t, c.copied, w.tree()[copied])
			w.apply(w.write(before, "next"))
			require.Equal(t, map[string]string{"d/e/a": "dev1"}, w.locks())
		})
	}
}

func TestSavesQueuedBehindALockedOutOneFollowIt(t *testing.T) {
	w := lockedWorld(t)
	first := w.write(w.at("d/e/a"), "one")
	outcomes := w.commit("dev2", first, w.write(queued(first), "two"))
	require.Equal(t, wire.Outcome_APPLIED, outcomes[1].Result)
	require.Equal(t, "two", w.tree()["d/e/a (conflict from dev2 2027-01-05 1412)"])
	require.Equal(t, "held", w.tree()["d/e/a"])
}

func TestALockKeepsTheNameOfADeletedFile(t *testing.T) {
	w := lockedWorld(t)
	old, place := w.at("d/e/a"), w.place("d/e/a")
	w.remove("d/e/a")
	w.do("dev2", w.on(w.at("d/e"), wire.Op_DELETE), wire.Outcome_DROPPED)
	for _, op := range []*wire.Op{w.create(place, "new"), w.create(place), w.write(old, "edit"), w.move(w.at("b"), place)} {
		w.do("dev2", op, wire.Outcome_CONFLICT_COPY)
	}
	w.do("dev2", w.write(w.put("d/e/a", "saved"), "edit"), wire.Outcome_CONFLICT_COPY)
	require.Equal(t, w.at("d/e/a").File, w.lock("dev2", "d/e/a").File)
}

func TestALockFollowsItsHoldersChanges(t *testing.T) {
	rename := func(w *world, from, to string) { w.apply(w.move(w.at(from), w.place(to))) }
	for name, c := range map[string]struct {
		do   func(w *world)
		want string
	}{
		"a move":              {func(w *world) { rename(w, "d/e/a", "c") }, "c"},
		"its directory's":     {func(w *world) { rename(w, "d", "x") }, "x/e/a"},
		"there and back":      {func(w *world) { rename(w, "d/e/a", "c"); rename(w, "c", "d/e/a") }, "d/e/a"},
		"backup, then create": {func(w *world) { rename(w, "d/e/a", "d/e/a~"); w.put("d/e/a", "new") }, "d/e/a"},
		"backup, then rename": {func(w *world) { rename(w, "d/e/a", "d/e/a1"); rename(w, "b", "d/e/a") }, "d/e/a"},
		"delete, then rename": {func(w *world) { w.remove("d/e/a"); rename(w, "b", "d/e/a") }, "d/e/a"},
		"the old name is used much later": {func(w *world) {
			rename(w, "d/e/a", "c")
			w.now = w.now.Add(time.Hour)
			w.put("d/e/a", "new")
		}, "c"},
		"the old name is used much later, offline": {func(w *world) {
			w.now = w.now.Add(3 * time.Hour)
			w.apply(savedEarlier(w.move(w.at("d/e/a"), w.place("c")), 2*time.Hour, 1))
			w.apply(savedEarlier(w.create(w.place("d/e/a"), "new"), time.Hour, 1))
		}, "c"},
		"another device uses the old name": {func(w *world) {
			rename(w, "d/e/a", "c")
			w.do("dev2", w.create(w.place("d/e/a"), "new"), wire.Outcome_APPLIED)
		}, "c"},
	} {
		t.Run(name, func(t *testing.T) {
			w := lockedWorld(t)
			c.do(w)
			require.Equal(t, map[string]string{c.want: "dev1"}, w.locks())
			require.Equal(t, w.at(c.want).File, w.lock("dev2", c.want).File)
		})
	}
	w := lockedWorld(t)
	w.remove("d/e/a", "d/e")
	require.Empty(t, w.locks())
}

func TestTakingAndReleasingLocks(t *testing.T) {
	w := lockedWorld(t)
	first := w.lock("dev2", "d/e/a")
	require.Equal(t, "dev1", first.Device)
	w.unlock("dev2", first)
	second := w.lock("dev1", "d/e/a")
	w.unlock("dev1", first) // It was delayed.
	require.Len(t, w.locks(), 1)
	require.False(t, w.askLock(&wire.LockRequest{Device: "dev1", File: first.File, Automatic: true}).Lock.Lock.Automatic)
	last := w.askLock(&wire.LockRequest{Device: "dev1", File: w.at("b").File, Automatic: true}).Lock.Lock

	for _, step := range []struct {
		id        uint64
		automatic bool
		left      int
	}{{second.Id, false, 2}, {last.Id, true, 1}, {last.Id, false, 0}} {
		w.askLock(&wire.LockRequest{Verb: wire.LockRequest_RELEASE_ALL, Device: "dev1", Id: step.id, Automatic: step.automatic})
		require.Len(t, w.locks(), step.left)
	}
	w.unlock("dev2", w.lock("dev2", "d/e/a"))
	w.do("dev3", w.write(w.at("d/e/a"), "free"), wire.Outcome_APPLIED)

	for file, want := range map[uint64]string{w.at("d").File: "a directory cannot be locked", 999: "no such file", wire.RootDirectory: "no such file"} {
		require.ErrorContains(t, w.askLock(&wire.LockRequest{Device: "dev1", File: file}).Refusal, want)
	}
	w.askLock(&wire.LockRequest{Verb: wire.LockRequest_RELEASE}) // Malformed, and harmless.
}

func TestAFolderHasALimitOfLocks(t *testing.T) {
	w := lockedWorld(t)
	state := view{w.keys, testFolder}.state()
	state.Locks.Summary.Count = wire.MaxLocks
	kv.Save(w.keys, view{id: testFolder}.table(folderTag), state)
	require.ErrorContains(t, w.askLock(&wire.LockRequest{Device: "dev1", File: w.at("b").File}).Refusal, "limit of 10000 locks")
	w.lock("dev1", "d/e/a")
}

func TestNewsOfLocksListsEachStep(t *testing.T) {
	w := lockedWorld(t)
	from, to := w.place("d/e/a"), w.place("c")
	commit := &wire.ShardCommit{Folder: testFolder, Device: "dev1", Ops: []*wire.Op{w.move(w.at("d/e/a"), to)}, Epoch: 1}
	news := w.Clone().Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Commits[0].Locks
	require.True(t, news.Summary.EqualVT(&wire.LockSummary{Version: 2, Count: 1}))
	require.True(t, len(news.Ended) == 1 && news.Ended[0].EqualVT(from) && len(news.Begun) == 1 && news.Begun[0].Place.EqualVT(to), news)

	var last *wire.Lock
	for i := range listedChanges {
		last = w.askLock(&wire.LockRequest{Device: "dev1", File: w.put(fmt.Sprint(i), "x").File}).Lock.Lock
	}
	news = w.askLock(&wire.LockRequest{Verb: wire.LockRequest_RELEASE_ALL, Device: "dev1", Id: last.Id}).Commits[0].Locks
	require.True(t, news.EqualVT(&wire.LockNews{Summary: &wire.LockSummary{Version: last.Id + 1}}), news)
}

func TestARewindLeavesWhatOthersHaveLocked(t *testing.T) {
	w := newWorld(t)
	w.put("d")
	for _, name := range []string{"d/a", "b", "gone"} {
		w.put(name, "old")
	}
	then := w.now.UnixNano()
	w.now = w.now.Add(time.Hour)
	w.apply(w.write(w.at("d/a"), "new"))
	w.apply(w.write(w.at("b"), "new"))
	w.apply(w.move(w.at("d"), w.place("e")))
	w.put("fresh", "new")
	for _, name := range []string{"e/a", "gone", "fresh"} {
		w.lock("dev1", name)
	}
	w.remove("gone")
	left := map[string]string{}
	for _, step := range w.rewind(&wire.RewindRequest{ToTimeNs: then}) {
		left[string(step.Path)] = step.Left
	}
	require.Equal(t, map[string]string{
		"b": "", "e": "a file in it is locked by dev1", "e/a": "it is locked by dev1", "fresh": "it is locked by dev1", "gone": "its name is locked by dev1",
	}, left)
	w.rewindOn("dev1", &wire.RewindRequest{ToTimeNs: then, Asker: "dev1"})
	require.Equal(t, map[string]string{"d": "/", "d/a": "old", "b": "old", "gone": "old"}, w.tree())
	require.Len(t, w.locks(), 3)
}

func TestARestoreEndsEveryLock(t *testing.T) {
	w := lockedWorld(t)
	backup := w.keys
	w.keys = kv.NewMemory()
	entries := func(yield func(pages.Entry) bool) {
		kv.Scan(backup, kv.Table(0), kv.Table(0xfe), func(key, value []byte) bool { return yield(pages.Entry{Key: key, Value: value}) })
	}
	for e := range Restored(entries, &wire.Restore{Number: 1}) {
		w.keys.Set(e.Key, e.Value)
	}
	require.Empty(t, w.locks())
	w.do("dev2", w.write(w.at("d/e/a"), "sent again"), wire.Outcome_APPLIED)
	require.Equal(t, "dev2", w.lock("dev2", "d/e/a").Device)
}

// lockLookups counts the reads of the tables of locks.
type lockLookups struct {
	kv.Tx
	count int
}

func (l *lockLookups) note(key []byte) {
	if key[0] == lockTag || key[0] == holderTag {
		l.count++
	}
}

func (l *lockLookups) Get(key []byte) ([]byte, error) {
	l.note(key)
	return l.Tx.Get(key)
}

func (l *lockLookups) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	l.note(lower)
	return l.Tx.Scan(lower, upper, visit)
}

func TestAFolderWithoutLocksLooksForNone(t *testing.T) {
	w := lockedWorld(t)
	lookups := func() int {
		tx := &lockLookups{Tx: w.keys.Clone()}
		ops := []*wire.Op{w.write(w.at("b"), "new"), w.create(w.place("c"), "new"), w.move(w.at("d"), w.place("x"))}
		_, err := Apply(tx, &wire.ShardCommand{Format: formats.Shard, Commits: []*wire.ShardCommit{{Folder: testFolder, Device: "dev2", Ops: ops, Epoch: 1}}})
		require.NoError(t, err)
		return tx.count
	}
	require.NotZero(t, lookups())
	w.unlock("dev1", w.lock("dev1", "d/e/a"))
	require.Zero(t, lookups())
}
