package pack

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/disk"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

const (
	absent = wire.CopyState_ABSENT
	good   = wire.CopyState_GOOD
	bad    = wire.CopyState_BAD
)

// rig is a store on disks that can lose power.
type rig struct {
	*Store
	t      testing.TB
	disk   *faultdisk.Disk
	index  *vfs.MemFS
	random *rand.Rand
	date   time.Time
}

func newRig(t testing.TB, seed uint64) *rig {
	r := &rig{t: t, disk: faultdisk.New(faultdisk.Memory(), seed), index: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(seed, 1))}
	r.date = time.Unix(1_800_000_000, 0)
	r.open()
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	return r
}

func (r *rig) config(files disk.FS) Config {
	return Config{
		FS: files, IndexFS: r.index, Boot: r.random.Uint64(), PackSize: 20_000, Gather: time.Microsecond,
		Clock: func() time.Time { return r.date }, Logger: slog.New(slog.DiscardHandler),
	}
}

func (r *rig) open() {
	store, err := Open(r.t.Context(), r.config(r.disk.Boot()))
	require.NoError(r.t, err)
	r.Store = store
}

// crash restarts with only what the index had synced, after harm to the packs.
func (r *rig) crash(harm func() error) {
	index := r.index.CrashClone(vfs.CrashCloneCfg{})
	r.disk.Kill()
	require.NoError(r.t, r.Close())
	require.NoError(r.t, harm())
	r.index = index
	r.open()
}

func (r *rig) rebuild() {
	r.crash(func() error { return nil })
	require.NoError(r.t, r.Close())
	r.index = vfs.NewCrashableMem()
	r.open()
}

func (r *rig) block(size int, stamp uint64) Block {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(r.random.Uint32())
	}
	return blockOf(data, stamp)
}

// text returns a compressed block.
func (r *rig) text(size int, stamp uint64) Block {
	block := blockOf(bytes.Repeat(r.block(16, 0).Data, size/16), stamp)
	sent := blockcodec.Encode(block.Key.Hash, block.Data)
	require.True(r.t, sent.Compressed)
	block.Data, block.Compressed = sent.Data, true
	return block
}

func blockOf(data []byte, stamp uint64) Block {
	return Block{Key: wire.BlockKey{Folder: 7, Hash: wire.Sum(data)}, Stamp: stamp, Data: data}
}

func (r *rig) put(blocks ...Block) []Block {
	for _, block := range blocks {
		states, err := r.Put([]Block{block})
		require.NoError(r.t, err)
		require.Equal(r.t, []wire.CopyState{good}, states)
	}
	return blocks
}

func (r *rig) stamp(block Block, stamp uint64) wire.CopyState {
	states, err := r.Probe([]wire.BlockKey{block.Key}, []uint64{stamp}, wire.ProbeRequest_REREAD)
	require.NoError(r.t, err)
	return states[0]
}

func (r *rig) look(block Block) Copy {
	found, err := r.Look(block.Key)
	require.NoError(r.t, err)
	return found
}

func (r *rig) delete(block Block, floor uint64, grace time.Duration) bool {
	deleted, err := r.Delete([]wire.BlockKey{block.Key}, []uint64{floor}, grace)
	require.NoError(r.t, err)
	return deleted == 1
}

func (r *rig) reclaim() {
	for last := r.LastPack(); ; {
		_, found, err := r.Reclaim(r.t.Context(), 0.001, last)
		require.NoError(r.t, err)
		if !found {
			return
		}
	}
}

func (r *rig) scrubAll() {
	for ended := false; !ended; {
		var err error
		ended, err = r.Scrub(r.t.Context(), func(int) error { return nil })
		require.NoError(r.t, err)
	}
}

func (r *rig) requireHeld(blocks ...Block) {
	r.t.Helper()
	for _, block := range blocks {
		data, err := r.Read(block.Key)
		require.NoError(r.t, err)
		require.Equal(r.t, block.Key.Hash, wire.Sum(data))
		require.True(r.t, block.Compressed || bytes.Equal(block.Data, data))
		require.GreaterOrEqual(r.t, r.look(block).Stamp, block.Stamp)
	}
}

// damage flips a bit in a block's record, at an offset from its start.
func (r *rig) damage(block Block, offset int64, cached bool) faultdisk.Damage {
	e, err := r.Store.index.entry(block.Key)
	require.NoError(r.t, err)
	damage, err := r.disk.Damage(faultdisk.Damage{
		Rot: faultdisk.FlipBit, Name: r.packs[e.pack].id.path(), Offset: int64(e.offset) + offset, Cached: cached,
	})
	require.NoError(r.t, err)
	return damage
}

func (r *rig) reaches(mark *wire.StoreMark) bool {
	reaches, err := r.Reaches(mark)
	require.NoError(r.t, err)
	return reaches
}

// requireBooksBalance compares each pack's account with the entries.
func (r *rig) requireBooksBalance() {
	live := map[uint32]int64{}
	require.NoError(r.t, r.Store.index.each([]byte{blockTable}, nil, func(_, value []byte) bool {
		e := parseEntry(value)
		if live[e.pack] += headerSize + int64(e.length); e.stampPack != e.pack {
			live[e.stampPack] += headerSize
		}
		return true
	}))
	delete(live, 0)
	for number, info := range r.packs {
		require.Equal(r.t, live[number], info.live, "pack %d", number)
		delete(live, number)
	}
	require.Empty(r.t, live, "entries name packs that are gone")
}

func TestPutChecksTheHash(t *testing.T) {
	r := newRig(t, 1)
	honest, forged := r.block(100, 1), r.block(100, 1)
	forged.Data[0]++
	states, err := r.Put([]Block{forged, honest, blockOf(nil, 1)})
	require.NoError(t, err)
	require.Equal(t, []wire.CopyState{bad, good, good}, states)
	_, err = r.Read(forged.Key)
	require.ErrorIs(t, err, ErrNotFound)
	r.requireHeld(honest, blockOf(nil, 1))

	before := r.Usage()
	r.put(honest)
	require.Equal(t, before.StoredBytes, r.Usage().StoredBytes, "a block is stored once")
}

func TestCompressedBlocksAreCheckedAndStaySmall(t *testing.T) {
	r := newRig(t, 1)
	honest, whole, forged, cut, huge := r.text(50_000, 1), r.text(wire.BlockSize, 1), r.text(2000, 1), r.text(2000, 1), r.text(wire.BlockSize+16, 1)
	forged.Data, cut.Data = honest.Data, cut.Data[:len(cut.Data)-1]
	mislabelled := r.block(100, 1)
	mislabelled.Compressed = true
	states, err := r.Put([]Block{honest, whole, forged, cut, huge, mislabelled})
	require.NoError(t, err)
	require.Equal(t, []wire.CopyState{good, good, bad, bad, bad, bad}, states)
	r.reclaim()
	r.rebuild()
	r.requireHeld(honest, whole)
	require.EqualValues(t, 2*headerSize+len(honest.Data)+len(whole.Data), r.Usage().StoredBytes)

	r.damage(honest, headerSize+20, false)
	_, err = r.Read(honest.Key)
	require.ErrorIs(t, err, ErrCorrupt)
	plain := r.put(blockOf(bytes.Repeat([]byte{1}, 2000), 1))[0]
	again := Block{Key: plain.Key, Stamp: 2, Data: blockcodec.Encode(plain.Key.Hash, plain.Data).Data, Compressed: true}
	r.requireHeld(r.put(again)...)
	r.requireBooksBalance()
}

func TestDeleteObeysStampAndGrace(t *testing.T) {
	r := newRig(t, 1)
	block := r.put(r.block(100, 3))[0]
	require.False(t, r.delete(block, 3, 0))
	require.Equal(t, good, r.stamp(block, 5))
	require.Equal(t, good, r.stamp(block, 2))
	r.put(blockOf(block.Data, 1))
	require.False(t, r.delete(block, 5, 0), "a stamp never falls")
	require.False(t, r.delete(block, 6, time.Hour))
	r.date = r.date.Add(time.Hour)
	require.True(t, r.delete(block, 6, time.Hour))
	require.Equal(t, absent, r.stamp(block, 7), "a stamp does not bring a block back")
}

func TestRepairHearsOfASparedCopyOnlyIfItsStampSparedIt(t *testing.T) {
	r := newRig(t, 1)
	young, stamped := r.put(r.block(100, 1))[0], r.put(r.block(100, 5))[0]
	for _, reader := range []Reader{Repair, Collection} {
		require.NoError(t, r.Pass(reader, r.FeedEnd()))
	}
	require.False(t, r.delete(stamped, 5, time.Hour))
	require.False(t, r.delete(young, 5, time.Hour))
	for reader, want := range map[Reader][]wire.BlockKey{Repair: {stamped.Key}, Collection: {stamped.Key, young.Key}} {
		news, err := r.News(reader, 0, 10)
		require.NoError(t, err)
		require.Equal(t, News{want, r.FeedEnd()}, news)
	}
}

func TestStampsSurviveRewritesAndRebuilds(t *testing.T) {
	r := newRig(t, 1)
	large := r.put(r.block(wire.MaxSmallBytes+1, 1))[0]
	healed := r.put(r.block(100, 9))[0]
	r.damage(healed, headerSize, false)
	r.put(blockOf(healed.Data, 1)) // Its stamp is now only in the rotten record.
	garbage := r.put(r.block(5000, 1))[0]
	require.Equal(t, good, r.stamp(large, 8))
	require.True(t, r.delete(garbage, 2, 0))
	r.reclaim()
	r.requireBooksBalance()
	r.rebuild()
	r.requireHeld(large, healed)
	require.EqualValues(t, 8, r.look(large).Stamp)
	require.EqualValues(t, 9, r.look(healed).Stamp)
	require.Equal(t, absent, r.look(garbage).State)
}

func TestRotIsFoundPastTheCacheAndAnnounced(t *testing.T) {
	r := newRig(t, 1)
	blocks := r.put(r.block(9000, 1), r.block(9000, 1))
	require.NoError(t, r.Pass(Repair, r.FeedEnd()))
	r.damage(blocks[0], 500, true)
	require.Equal(t, good, r.stamp(blocks[0], 1))
	r.scrubAll()
	_, err := r.Read(blocks[0].Key)
	require.ErrorIs(t, err, ErrCorrupt)
	news, err := r.News(Repair, 0, 10)
	require.NoError(t, err)
	require.Equal(t, []wire.BlockKey{blocks[0].Key}, news.Keys)
	r.put(blocks[0])
	r.rebuild()
	r.requireHeld(blocks...)
}

func TestPassingReadErrorLosesNothing(t *testing.T) {
	r := newRig(t, 1)
	block := r.put(r.block(100, 1))[0]
	r.disk.Fail(faultdisk.Failure{Calls: faultdisk.Reads, Count: 1})
	require.Equal(t, bad, r.stamp(block, 1))
	r.requireHeld(block)
}

func TestScrubRewritesAPackWithARottenHeader(t *testing.T) {
	r := newRig(t, 1)
	blocks := r.put(r.block(100, 1), r.block(100, 4), r.block(100, 1))
	r.damage(blocks[1], 30, false)
	r.scrubAll()
	r.rebuild()
	r.requireHeld(blocks...)
}

func TestTornTailIsToldFromRot(t *testing.T) {
	r := newRig(t, 1)
	blocks := r.put(r.block(100, 1), r.block(100, 1), r.block(100, 1))
	file, id, err := r.Store.open(1)
	require.NoError(t, err)
	const size = 3 * (headerSize + 100)
	torn, err := scan(file, id.boot, 0, size-1)
	require.NoError(t, err)
	require.Len(t, torn.headers, 2)
	require.False(t, torn.rotten())

	r.damage(blocks[0], 10, false)
	rotten, err := scan(file, id.boot, 0, size)
	require.NoError(t, err)
	require.Len(t, rotten.headers, 2, "the records after the damage are kept")
	require.True(t, rotten.rotten())
}

func TestRecordsInsideABlockAreNotBelieved(t *testing.T) {
	r := newRig(t, 1)
	inner := r.block(50, 1)
	forged := dataRecord(inner)
	outer := r.put(blockOf(append(forged.append(nil, r.boot), inner.Data...), 1))[0]
	r.damage(outer, 10, false)
	r.rebuild()
	require.Equal(t, absent, r.look(inner).State)
}

func TestMarkShowsEveryLoss(t *testing.T) {
	for name, harm := range map[string]func(r *rig, old *faultdisk.Snapshot, last Block){
		"old disk": func(r *rig, old *faultdisk.Snapshot, _ Block) {
			r.crash(func() error { return r.disk.Restore(old) })
			r.put(r.block(5000, 1), r.block(5000, 1))
		},
		"rot that looks like a torn tail": func(r *rig, _ *faultdisk.Snapshot, last Block) {
			r.damage(last, 80, false)
			r.crash(r.disk.CutPower)
		},
		"rebuilt index": func(r *rig, _ *faultdisk.Snapshot, _ Block) { r.rebuild() },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.put(r.block(100, 1))
			mark := r.Mark()
			r.crash(r.disk.CutPower)
			require.True(t, r.reaches(mark), "a power cut alone loses nothing")
			old, err := r.disk.Snapshot(".")
			require.NoError(t, err)
			last := r.put(r.block(100, 1))[0]
			mark = r.Mark()
			harm(r, old, last)
			require.False(t, r.reaches(mark))
		})
	}
}

func TestFullDiskRefusesAndRecovers(t *testing.T) {
	r := newRig(t, 1)
	first := r.put(r.block(100, 1))[0]
	r.disk.Fill(0)
	refused := r.block(100, 1)
	_, err := r.Put([]Block{refused})
	require.ErrorIs(t, err, ErrFull)
	r.requireHeld(first)
	r.disk.Heal()
	r.put(refused)
	r.rebuild()
	r.requireHeld(first, refused)
}

func TestLaterFormatIsRefused(t *testing.T) {
	r := newRig(t, 1)
	files := faultdisk.Memory()
	require.NoError(t, files.Mkdir(packDir, 0o700))
	_, err := files.OpenFile(packDir+"/00000001-0-0000000000000001.v3", os.O_CREATE|os.O_RDWR, 0o600)
	require.NoError(t, err)
	cfg := r.config(files)
	cfg.IndexFS = vfs.NewMem()
	_, err = Open(t.Context(), cfg)
	require.ErrorContains(t, err, "has format 3")
}

func TestConcurrentPutsShareFsyncs(t *testing.T) {
	r := newRig(t, 1)
	r.disk.SyncDelay = 5 * time.Millisecond
	r.crash(r.disk.CutPower)
	blocks := make([]Block, 200)
	for i := range blocks {
		blocks[i] = r.block(10, 1)
	}
	before := r.disk.Ops()
	var writers sync.WaitGroup
	for _, block := range blocks {
		writers.Go(func() { r.put(block) })
	}
	writers.Wait()
	require.Less(t, r.disk.Ops()-before, 2*len(blocks), "each put is a write, and not each a sync")
	r.crash(r.disk.CutPower)
	r.requireHeld(blocks...)
}

// A stamp that was acknowledged must beat a delete, however they overlap with
// each other and with rewriting.
func TestStampAndDeleteRace(t *testing.T) {
	r := newRig(t, 1)
	for range 300 {
		block := r.put(r.block(500, 1))[0]
		var state wire.CopyState
		var racers sync.WaitGroup
		racers.Go(func() { state = r.stamp(block, 2) })
		racers.Go(func() { time.Sleep(time.Duration(rand.N(50)) * time.Microsecond); r.delete(block, 2, 0) })
		racers.Go(r.reclaim)
		racers.Wait()
		require.Equal(t, state, r.look(block).State)
	}
	r.requireBooksBalance()
}

func TestARewriteKeepsWhatTheDiskCannotReadJustNow(t *testing.T) {
	for name, rewrite := range map[string]func(*rig){"scrub": (*rig).scrubAll, "reclaim": (*rig).reclaim} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			blocks := r.put(r.block(100, 1), r.block(100, 4), r.block(100, 1))
			require.True(t, r.delete(blocks[2], 2, 0))
			r.disk.Fail(faultdisk.Failure{Calls: faultdisk.Reads, Count: 1000})
			rewrite(r)
			r.disk.Heal()
			r.requireHeld(blocks[:2]...)
			r.reclaim()
			require.Equal(t, r.Usage().LiveBytes, r.Usage().StoredBytes)
			r.rebuild()
			r.requireHeld(blocks[:2]...)
		})
	}
}

func TestAPackThatCannotBeReadGoesOnceItsBlocksAreMended(t *testing.T) {
	r := newRig(t, 1)
	blocks := r.put(r.block(100, 1), r.block(100, 1))
	require.True(t, r.delete(blocks[1], 2, 0))
	r.disk.Fail(faultdisk.Failure{Calls: faultdisk.Reads, Count: 1000})
	r.reclaim()
	require.Equal(t, bad, r.look(blocks[0]).State)
	r.put(blocks[0])
	r.reclaim()
	require.Equal(t, r.Usage().LiveBytes, r.Usage().StoredBytes)
}

func TestARebuildTakesInLaterWhatItCouldNotRead(t *testing.T) {
	for skip := range 5 { // Two headers are read, and then data.
		r := newRig(t, 1)
		blocks := r.put(r.block(100, 1), r.block(100, 4))
		r.disk.Fail(faultdisk.Failure{Calls: faultdisk.Reads, Skip: skip})
		require.NoError(t, r.Close())
		r.index = vfs.NewCrashableMem()
		r.open()
		r.reclaim()
		r.scrubAll()
		require.NoError(t, r.Reread(t.Context()))
		require.NoError(t, r.Close())
		r.disk.Heal()
		r.open()
		require.NoError(t, r.Reread(t.Context()))
		r.requireHeld(blocks...)
		r.requireBooksBalance()
	}
}
