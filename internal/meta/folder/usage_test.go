package folder

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func (w *world) usage() *wire.Usage {
	reply, err := Usage(w.View(), &wire.UsageRequest{Folders: []uint64{testFolder}})
	require.NoError(w.t, err)
	return reply.Folders[0].Usage
}

func (w *world) changeUsage(command *wire.UsageCommand) (result *Result) {
	for command.Folder = testFolder; result == nil || result.More; {
		result = w.Apply(&wire.ShardCommand{Usage: command})
	}
	return result
}

func (w *world) dropHistory() { w.changeUsage(&wire.UsageCommand{DropThrough: uint64(len(w.log))}) }

// usageByLog adds up every retained revision afresh.
func (w *world) usageByLog() *wire.Usage {
	usage, lengths := &wire.Usage{}, map[wire.Hash]int{}
	view{w.View(), testFolder}.scanLog(0, func(entry *wire.LogEntry) bool {
		for i, hash := range wire.SplitHashes(entry.Revision.Content.GetHashes()) {
			lengths[hash] = entry.Revision.Content.BlockLength(i)
		}
		return true
	})
	require.Len(w.t, w.retained(), len(lengths))
	for _, length := range lengths {
		usage.StoredBytes += uint64(length)
	}
	for _, r := range w.heads {
		if !r.Deleted && r.Kind == wire.Kind_FILE {
			usage.Files, usage.FileBytes = usage.Files+1, usage.FileBytes+r.Content.Size
		}
	}
	return usage
}

// sized ends an op's content with a block of a length that belongs to its hash.
func (w *world) sized(op *wire.Op, last int) *wire.Op {
	tail := w.content(fmt.Sprint("tail of ", last))
	op.Content = &wire.Content{Hashes: append(op.Content.GetHashes(), tail.Hashes...)}
	op.Kind, op.Content.Size = wire.Kind_FILE, uint64((len(op.Content.Hashes)/wire.HashSize-1)*wire.BlockSize+last)
	return op
}

func (s *story) sizedSteps(n int) {
	for range n {
		op, _ := s.nextOp()
		if op.Content != nil {
			s.sized(op, 1+s.random.IntN(50))
		}
		length := len(s.log)
		s.sent, s.outcomes = append(s.sent, op), append(s.outcomes, s.commit(fmt.Sprint("dev", s.random.IntN(3)), op)...)
		for _, r := range s.log[length:] {
			if !r.Deleted {
				s.beliefs = append(s.beliefs, belief{r, r.Content})
			}
		}
	}
}

func TestUsageIsExactThroughAnUpgradeExpiryAndDroppedHistory(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		s.Format = 3
		s.sizedSteps(250)
		s.wait(60 * day)
		s.sizedSteps(250)
		require.Equal(t, uint64(len(s.log)), s.usage().Uncounted)

		s.Format = formats.Shard
		for s.sizedSteps(10); s.usage().Uncounted > 0; s.sizedSteps(20) {
			if s.random.IntN(3) == 0 {
				s.wait(50 * day)
			} else {
				s.Apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: testFolder, Count: true}})
			}
		}
		for round := range 6 {
			require.Equal(t, s.usageByLog().String(), s.usage().String())
			start := len(s.sent)
			s.sizedSteps(40)
			if round%2 == 0 {
				s.wait(47 * day)
				continue
			}
			s.dropHistory()
			length := len(s.log)
			require.Equal(t, s.outcomes[start:], s.commit("dev1", s.sent[start:]...), "replays")
			require.Len(t, s.log, length)
			require.LessOrEqual(t, s.usage().StoredBytes, s.usage().FileBytes)
			require.Equal(t, s.living(), s.snapshot(nil))
		}
	})
}

func TestDroppingHistoryTakesOnlyWhatWasReplacedByThen(t *testing.T) {
	w := newWorld(t)
	first := w.put("a", "1")
	w.put("b", "deleted")
	w.remove("b")
	second := w.apply(w.write(first, "2"))
	through := uint64(len(w.log))
	w.apply(w.write(second, "3"))
	w.changeUsage(&wire.UsageCommand{DropThrough: through})
	require.Equal(t, set("2", "3"), w.retained())
	_, err := History(w.View(), &wire.HistoryRequest{Folder: testFolder, Revision: first.Id})
	require.ErrorContains(t, err, "retains no revision")
	w.do("dev2", w.write(first, "made offline"), wire.Outcome_CONFLICT_COPY)

	w.wait(day)
	w.wait(91 * day)
	require.Nil(t, view{w.View(), testFolder}.memo(first.Id))
}

func (w *world) offer(ops ...*wire.Op) *wire.Deferral {
	commit := &wire.ShardCommit{Folder: testFolder, Device: "dev1", Ops: ops, Epoch: 1<<64 - 1}
	deferral := w.Clone().Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}).Replies[0].Deferral
	require.Equal(w.t, deferral == nil, len(w.commit("dev1", ops...)) == len(ops))
	return deferral
}

func (w *world) file(name string, size int) *wire.Op { return w.sized(w.create(w.place(name)), size) }

func TestAQuotaStopsOnlyWhatNeedsNewBlocks(t *testing.T) {
	w := newWorld(t)
	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(100))})
	a, b := w.file("a", 60), w.file("b", 41)
	require.Nil(t, w.offer(a))
	require.Contains(t, w.offer(b).Message, "41 B more does not fit the folder's quota of 100 B: 60 B is stored")
	require.Nil(t, w.offer(w.file("c", 40), w.file("same as c", 40)), "it fits exactly")

	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(41))})
	require.Nil(t, w.offer(a, w.file("copy", 60), w.create(w.place("directory")), w.move(w.at("c"), w.place("d"))))
	w.remove("a", "copy", "d", "same as c")
	require.NotNil(t, w.offer(b), "history counts")
	w.dropHistory()
	require.Nil(t, w.offer(b))
	require.Equal(t, map[string]string{"b": "tail of 41", "directory": "/"}, w.tree())
}

func TestUploadsCountUntilTheyAreCommittedOrForgotten(t *testing.T) {
	w := newWorld(t)
	admit := func(ops ...*wire.Op) *wire.Deferral {
		command := &wire.UsageCommand{}
		for _, op := range ops {
			command.Hashes, command.Lengths = append(command.Hashes, op.Content.Hashes...), append(command.Lengths, uint32(op.Content.Size))
		}
		return w.changeUsage(command).Deferral
	}
	a, b, c := w.file("a", 50), w.file("b", 40), w.file("c", 30)
	require.Nil(t, admit(a, b, c))
	require.Zero(t, w.usage().UploadBytes, "there is no quota")

	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(100))})
	require.NotNil(t, admit(a, b, c))
	require.Zero(t, w.usage().UploadBytes, "all or none")
	require.Nil(t, admit(a, a))
	require.Nil(t, admit(a, b))
	require.Contains(t, admit(c).Message, "90 B is uploads")
	require.Nil(t, w.offer(a, w.file("small", 11)), "uploads hold up no commit")
	require.Equal(t, []uint64{61, 40}, []uint64{w.usage().StoredBytes, w.usage().UploadBytes})

	forget := &wire.UsageCommand{ForgetUploadsAfterNs: new(int64(UploadPatience))}
	w.changeUsage(forget)
	require.NotNil(t, admit(c))
	w.now = w.now.Add(UploadPatience + time.Second)
	w.changeUsage(forget)
	require.Nil(t, admit(c))
	require.Equal(t, uint64(30), w.usage().UploadBytes)
}

func TestUploadsOfNoSaveLeaveRoomForOneThatFits(t *testing.T) {
	w := newWorld(t)
	admits := func(forSave bool, name string, size int) bool {
		content := w.file(name, size).Content
		return w.changeUsage(&wire.UsageCommand{Hashes: content.Hashes, Lengths: []uint32{uint32(size)}, ForSave: forSave}).Deferral == nil
	}
	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(100))})
	require.Nil(t, w.offer(w.file("stored", 30)))
	require.True(t, admits(false, "first pass", 70))
	require.False(t, admits(false, "second pass", 1))
	require.False(t, admits(true, "too large", 71))
	require.True(t, admits(true, "fits", 69))
	require.False(t, admits(true, "fits only without that one", 2))
	require.True(t, admits(true, "first pass", 70), "it is counted already")
	require.Equal(t, uint64(69), w.usage().SaveBytes)
	require.Nil(t, w.offer(w.file("fits", 69)))
	require.True(t, admits(true, "the rest", 1))
	w.changeUsage(&wire.UsageCommand{ForgetUploadsAfterNs: new(int64)})
	require.Equal(t, []uint64{0, 0}, []uint64{w.usage().UploadBytes, w.usage().SaveBytes})
}

func TestPiecesOfAnAdmittedSaveAreAdmitted(t *testing.T) {
	w := newWorld(t)
	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(100))})
	require.Nil(t, w.changeUsage(&wire.UsageCommand{Hashes: w.file("save", 80).Content.Hashes, Lengths: []uint32{80}, ForSave: true}).Deferral)
	known.Fails(t, "does not fit", w.changeUsage(&wire.UsageCommand{Hashes: w.file("piece", 40).Content.Hashes, Lengths: []uint32{40}}).Deferral.Err())
}

// watched notes which keys are read.
type watched struct {
	kv.Tx
	keys map[string]bool
}

func (w watched) Get(key []byte) ([]byte, error) {
	w.keys[string(key)] = true
	return w.Tx.Get(key)
}

func TestUsageAndQuotasReadNoKeyThatACommitDidNot(t *testing.T) {
	read := func(format uint32, quota uint64) map[string]bool {
		w := newWorld(t)
		w.Format = format
		large, gone := w.put("large", "1", "2", "3"), w.put("gone", "4")
		w.changeUsage(&wire.UsageCommand{Quota: &quota})
		ops := []*wire.Op{w.write(large, "1", "5", "3"), w.on(gone, wire.Op_DELETE), w.file("new", 9)}
		tx := watched{w.keys, map[string]bool{}}
		result, err := Apply(tx, &wire.ShardCommand{Format: format, Commits: []*wire.ShardCommit{{Folder: testFolder, Device: "dev1", Ops: ops, Epoch: 1}}})
		require.NoError(t, err)
		require.Len(t, result.Replies[0].Outcomes, len(ops))
		return tx.keys
	}
	require.Equal(t, read(3, 0), read(formats.Shard, 0))
	require.Equal(t, read(3, 0), read(formats.Shard, 3*wire.BlockSize+11), "it just fits")
}

func TestWorkThatIsSentAgainAfterARestoreHasASecondQuota(t *testing.T) {
	w := newWorld(t)
	again := func(name string, size int) *wire.Op {
		op := w.file(name, size)
		op.First = &wire.FirstCommit{Seq: 9}
		return op
	}
	admit := func(op *wire.Op) *wire.Deferral {
		return w.changeUsage(&wire.UsageCommand{Hashes: op.Content.Hashes, Lengths: []uint32{uint32(op.Content.Size)}, ForSave: true}).Deferral
	}
	w.changeUsage(&wire.UsageCommand{Quota: new(uint64(100))})
	require.Nil(t, w.offer(w.file("dropped", 90)))
	lost := again("lost", 80)
	require.NotNil(t, admit(lost), "nothing has been restored")
	require.NotNil(t, w.offer(lost))

	w.Apply(&wire.ShardCommand{Era: 1})
	require.NotNil(t, w.offer(w.file("new", 11)))
	require.NotNil(t, w.offer(lost, w.file("new", 11)))
	require.Nil(t, admit(lost))
	require.Nil(t, w.offer(lost))
	require.NotNil(t, admit(again("too much", 31)))
	require.Contains(t, w.offer(again("too much", 31)).Message, "quota of 100 B")
}
