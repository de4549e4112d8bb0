package record

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func write(page int64, text string) *Entry {
	size := page*PageSize + int64(len(text))
	return &Entry{Change: &Change{Size: size, Offset: page * PageSize, Pages: AppendPage(nil, SideA, Sum([]byte(text)))}}
}

// frames numbers the entries of one draft and returns a frame for each, its beginning first.
func frames(id uint64, entries ...*Entry) [][]byte {
	all := [][]byte{appendFrame(nil, &Entry{Id: id, Whole: &Draft{Id: id, Order: id, Current: &Layout{}}})}
	for i, entry := range entries {
		entry.Id, entry.Seq = id, uint64(i+1)
		all = append(all, appendFrame(nil, entry))
	}
	return all
}

func replay(t *testing.T, frames ...[]byte) []*Replayed {
	drafts, _, err := Replay(bytes.Join(frames, nil))
	require.NoError(t, err)
	return drafts
}

func TestSumsBelongToOneBlockAndNoticeAnyFlip(t *testing.T) {
	block := bytes.Repeat([]byte("abc"), 3000)
	hash, sums := wire.Sum(block), SumPages(block)
	encoded := sums.Encode(hash)
	require.Equal(t, sums, DecodeSums(encoded, hash, len(block)))
	require.Nil(t, DecodeSums(encoded, wire.Sum(nil), len(block)))
	for bit := range 8 * len(encoded) {
		encoded[bit/8] ^= 1 << (bit % 8)
		require.Nil(t, DecodeSums(encoded, hash, len(block)))
		encoded[bit/8] ^= 1 << (bit % 8)
	}
}

func TestAGapNeverLeavesAMarkOnTheWrongBytes(t *testing.T) {
	other := frames(2, write(0, "other"), &Entry{Sync: true, Mark: true})
	for lost := 1; lost <= 2; lost++ {
		all := frames(1, write(0, "one"), write(1, "two"), &Entry{Sync: true, Mark: true})
		all[lost][headerSize] ^= 1
		drafts := replay(t, append(all, other...)...)
		require.False(t, drafts[0].Marked)
		require.False(t, drafts[0].Rotten, "a power cut during the sync explains it")
		require.True(t, drafts[1].Marked)
	}
}

func TestAGapBeforeAFinishedSyncIsRot(t *testing.T) {
	all := frames(1, write(0, "one"), &Entry{Sync: true}, &Entry{Sync: true, Mark: true})
	require.True(t, replay(t, all[0], all[2], all[3])[0].Rotten)
}

func TestASyncedLayoutIsUnaffectedByLaterWrites(t *testing.T) {
	draft := replay(t, frames(1, write(0, "old"), &Entry{Sync: true}, write(0, "new"))...)[0]
	require.True(t, draft.Current.Match(0, []byte("new")))
	draft.Rewind()
	require.True(t, draft.Current.Match(0, []byte("old")))
}

func TestANewerFormatIsRefused(t *testing.T) {
	frame := frames(1)[0]
	frame[3]++
	binary.LittleEndian.PutUint32(frame[8:], frameSum(frame))
	_, _, err := Replay(frame)
	require.ErrorContains(t, err, "format 2")
}

func TestCompactionKeepsOnlyLiveDrafts(t *testing.T) {
	medium := faultdisk.New(faultdisk.Memory(), 1)
	journal := Resume(medium.Boot(), "journal", nil, 0)
	for id := uint64(1); id <= 5; id++ {
		require.NoError(t, journal.Begin(&Draft{Id: id, Current: &Layout{}, Label: &Label{Path: make([]byte, 1<<20)}}))
		journal.Forget(id - 1)
	}
	require.NoError(t, journal.Compact())
	require.NoError(t, journal.Append(&Entry{Id: 5, Sync: true, Mark: true}))
	require.NoError(t, journal.Sync())
	require.NoError(t, medium.CutPower())
	drafts, _, _, err := Read(medium.Boot(), "journal")
	require.NoError(t, err)
	require.Len(t, drafts, 1)
	require.True(t, drafts[0].Marked)
}

func FuzzReplay(f *testing.F) {
	begin := frames(1)[0]
	f.Add(begin[headerSize:])
	f.Add(frames(1, write(3, "page"))[1][headerSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		journal := append(bytes.Clone(begin), payload...)
		if entry := new(Entry); entry.UnmarshalVT(payload) == nil {
			journal = appendFrame(journal, entry)
		}
		drafts, _, _ := Replay(journal)
		for _, draft := range drafts {
			at, end := int64(0), min(draft.Current.Size, 3*wire.BlockSize)
			for run := range draft.Current.Runs(0, end) {
				require.Equal(t, at, run.Offset)
				require.LessOrEqual(t, run.Source, SideB)
				at = run.End
			}
			require.Equal(t, end, at)
		}
	})
}

func FuzzDecodeSums(f *testing.F) {
	f.Add(Sums{1, 2}.Encode(wire.Hash{}), uint16(PageSize+1))
	f.Fuzz(func(t *testing.T, encoded []byte, length uint16) {
		if sums := DecodeSums(encoded, wire.Hash{}, int(length)); sums != nil {
			require.True(t, bytes.HasPrefix(encoded, sums.Encode(wire.Hash{})))
		}
	})
}

func TestAFrameTornAnywhereIsATornTail(t *testing.T) {
	all := frames(1, &Entry{Sync: true})
	for kept := range len(all[1]) {
		torn := make([]byte, len(all[1])) // The file grew, and the next sector was never written.
		copy(torn, all[1][:kept])
		require.Len(t, replay(t, all[0], torn), 1)
	}
}
