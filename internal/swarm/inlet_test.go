package swarm

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// site asks a Ledger for turns. Each block is in a folder of its own, and has an asker of its own.
type site struct {
	Ledger
	now time.Time
}

func (s *site) goes(block int, turn wire.SeekRequest_Turn) bool {
	answer := s.Seek(s.now, &wire.SeekRequest{Folder: uint64(block), Hash: make([]byte, wire.HashSize), Turn: turn, Lacking: math.MaxUint64, Asker: &wire.Source{Name: fmt.Sprint(block), Address: "here"}}, nil)
	return answer.WaitMs == 0
}

// going returns those of some blocks that are given a turn.
func (s *site) going(blocks ...int) []int {
	return slices.DeleteFunc(slices.Clone(blocks), func(block int) bool { return !s.goes(block, wire.SeekRequest_IN_ORDER) })
}

func TestBlocksEnterASiteInTurn(t *testing.T) {
	s := site{now: time.Unix(1e9, 0)}
	require.Equal(t, []int{1, 2, 11, 12}, s.going(1, 2, 11, 12, 3, 4))
	require.True(t, s.goes(5, wire.SeekRequest_NONE), "a small one waits for none")
	require.False(t, s.goes(6, wire.SeekRequest_URGENT))
	s.goes(1, wire.SeekRequest_OVER)
	require.Empty(t, s.going(3, 4))
	require.True(t, s.goes(6, wire.SeekRequest_URGENT))
	s.goes(2, wire.SeekRequest_OVER)
	require.Equal(t, []int{3}, s.going(4, 3))

	s.now = s.now.Add(firstLate + Tick)
	require.Equal(t, []int{7, 8, 9, 10}, s.going(7, 8, 9, 10, 13), "those who vanished hold neither a turn nor a place")
}

func TestAFastLinkHasManyTurnsAndAThinOneFew(t *testing.T) {
	for took, most := range map[time.Duration]int{200 * time.Millisecond: 32, 2 * time.Second: leastTurns} {
		s := site{now: time.Unix(1e9, 0)}
		var waiting, going []int
		for next, round := 0, 0; round < 8; round++ {
			for ; len(waiting) < 32; next++ {
				waiting = append(waiting, next)
			}
			going = s.going(waiting...)
			waiting, s.now = waiting[len(going):], s.now.Add(took)
			for _, block := range going {
				s.goes(block, wire.SeekRequest_OVER)
			}
		}
		require.Len(t, going, most)
	}
}

func TestOnlyLargeBlocksWaitAndAFilesFirstLeads(t *testing.T) {
	var m Member
	now := time.Unix(1e9, 0)
	for i, need := range []Need{{Size: wire.BlockSize}, {Size: wire.MaxInlineBlockBytes}, {Size: wire.BlockSize, First: true}} {
		need.Key.Folder = uint64(i)
		m.Want(now, need, nil)
	}
	var turns []wire.SeekRequest_Turn
	for _, step := range m.Next(now.Add(time.Second)) {
		turns = append(turns, step.Request.Turn)
	}
	require.Equal(t, []wire.SeekRequest_Turn{wire.SeekRequest_URGENT, wire.SeekRequest_IN_ORDER, wire.SeekRequest_NONE}, turns)
}

func TestASourceThatGaveWayIsUsedOnceItOffersTheBlock(t *testing.T) {
	var m Member
	now, need := time.Unix(1e9, 0), Need{Size: PieceBytes}
	m.Want(now, need, []*wire.Source{{Name: "author"}})
	offer := func() []Step {
		m.Heard(now, ID{Name: "author"}, &wire.SiteNews{Notes: []*wire.SiteNote{
			{Hash: need.Key.Hash[:], State: wire.SiteNote_DECLINES}, {Hash: need.Key.Hash[:], State: wire.SiteNote_HAS},
		}})
		return slices.DeleteFunc(m.Next(now), func(step Step) bool { return step.Verb != Take })
	}
	takes := offer()
	require.Len(t, takes, 1)
	m.Took(now, takes[0], false, false)
	require.Empty(t, offer(), "but not once it has failed")
}
