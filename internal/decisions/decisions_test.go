package decisions_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/decisions"
	"vouch/internal/meta/control"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// logOf returns a control group's that has an order for each time.
func logOf(t *testing.T, times ...int64) decisions.Log {
	state := kv.NewMemory()
	for _, at := range times {
		_, err := control.Apply(state, &wire.ControlCommand{Format: formats.Decisions, TimeNs: at, Order: &wire.Order{}})
		require.NoError(t, err)
	}
	return func(request *wire.DecisionsRequest) (*wire.Decisions, error) {
		return control.Decisions(state, request)
	}
}

func timesIn(t *testing.T, kept decisions.Copy) (times []int64) {
	all, err := kept.Read()
	require.NoError(t, err)
	for _, d := range all {
		times = append(times, d.TimeNs)
	}
	return times
}

func copyOf(t *testing.T, logs ...[]int64) decisions.Copy {
	kept := decisions.Copy{Home: t.TempDir(), Cluster: []byte("ours")}
	for _, times := range logs {
		through, err := kept.Extend(logOf(t, times...))
		require.NoError(t, err)
		require.EqualValues(t, len(times), through)
	}
	return kept
}

func TestACopyTakesEachDecisionOnceAndKeepsThoseThatTheClusterLoses(t *testing.T) {
	require.Equal(t, []int64{1, 2}, timesIn(t, copyOf(t, nil, []int64{1}, []int64{1}, []int64{1, 2})))
	require.Subset(t, timesIn(t, copyOf(t, []int64{1, 2}, []int64{1, 3, 4})), []int64{1, 2, 3, 4})
}

func TestDamageIsReportedAndMended(t *testing.T) {
	kept := copyOf(t, []int64{1}, []int64{1, 2})
	pages, err := filepath.Glob(filepath.Join(kept.Home, decisions.Directory, "*"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(pages[0], 22))
	rest, err := kept.Read()
	require.ErrorIs(t, err, decisions.ErrDamaged)
	require.Len(t, rest, 1)
	_, err = kept.Mend(logOf(t, 1, 2))
	require.NoError(t, err)
	require.Subset(t, timesIn(t, kept), []int64{1, 2})
}

func TestAMissingPageIsReportedAndMended(t *testing.T) {
	for missing := range 2 {
		kept := copyOf(t, []int64{1}, []int64{1, 2}, []int64{1, 2, 3})
		pages, err := filepath.Glob(filepath.Join(kept.Home, decisions.Directory, "*"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(pages[missing]))
		rest, err := kept.Read()
		require.ErrorIs(t, err, decisions.ErrDamaged)
		require.Len(t, rest, 2)
		_, err = kept.Mend(logOf(t, 1, 2, 3))
		require.NoError(t, err)
		require.Subset(t, timesIn(t, kept), []int64{1, 2, 3})
	}
}

func TestAnotherClustersDecisionsAreRefused(t *testing.T) {
	all, err := decisions.Copy{Home: copyOf(t, []int64{1}).Home, Cluster: []byte("hers")}.Read()
	require.ErrorContains(t, err, "another cluster")
	require.Empty(t, all)
}

func TestWhichOrdersAHistoryLacks(t *testing.T) {
	// Each order concerns positions up to 8 and ends at 10. A position is its own time, but for those after a rollback.
	for name, c := range map[string]struct {
		rewind, logged           bool
		head, forked, rolledBack uint64
		through                  uint64 // Zero if nothing is lacking.
	}{
		"nothing went back":                    {logged: true, head: 10},
		"the backup is from before":            {head: 5, forked: 5, through: 5},
		"and there is new work":                {head: 20, forked: 5, through: 5},
		"only its control group is from after": {logged: true, head: 5, forked: 5, through: 5},
		"it is from the order's midst":         {rewind: true, head: 9, forked: 9, through: 8},
		"it ends with a rewind":                {rewind: true, head: 10, forked: 10},
		"it may end just before a drop":        {logged: true, head: 10, forked: 10, through: 8},
		"it is from after":                     {head: 11, forked: 11},
		"a rollback":                           {head: 5, through: 5},
		"a rollback, and new work":             {rewind: true, head: 20, rolledBack: 3, through: 3},
		"a rollback to just before a drop":     {head: 20, rolledBack: 10, through: 8},
	} {
		t.Run(name, func(t *testing.T) {
			order := &wire.Order{Through: 8, End: &wire.Cursor{Seq: 10, TimeNs: 10}}
			if c.rewind {
				order.Rewind = &wire.RewindRequest{}
			}
			history := decisions.History{Head: &wire.Cursor{Seq: c.head}, TimeOf: func(seq uint64) (int64, error) {
				if c.rolledBack != 0 && seq > c.rolledBack {
					seq += 100
				}
				return int64(seq), nil
			}}
			if c.forked != 0 {
				history.Forks = []*wire.Fork{{Id: 1, Seq: c.forked}}
			}
			lacks, through, err := history.Lacks(decisions.Orders([]*wire.Decision{{Order: order}})[0], func(*wire.Decision) bool { return c.logged })
			require.NoError(t, err)
			require.Equal(t, c.through != 0, lacks)
			require.Equal(t, c.through, through)
		})
	}
}

func TestHowFarARepeatedDropGoesPastItsReach(t *testing.T) {
	saved := func(file uint64, text string) *wire.Revision {
		return &wire.Revision{File: file, Content: &wire.Content{Hashes: wire.JoinHashes([]wire.Hash{wire.Sum([]byte(text))})}}
	}
	emptied := func(file uint64) *wire.Revision {
		return &wire.Revision{File: file, Deleted: true, Device: "ops" + wire.AdministratorSuffix, SavedNs: 1}
	}
	// The order reaches files 1 and 2, at positions 1 and 2.
	for name, c := range map[string]struct {
		later         []*wire.Revision
		stored, whole bool
		through       uint64
	}{
		"the emptied files can be read":   {[]*wire.Revision{emptied(1), emptied(2)}, true, false, 2},
		"their blocks are gone":           {[]*wire.Revision{emptied(1), emptied(2)}, false, true, 4},
		"and a new file came first":       {[]*wire.Revision{saved(3, "c"), emptied(1), emptied(2)}, false, true, 5},
		"or a save over one of them":      {[]*wire.Revision{saved(1, "c"), emptied(2)}, false, true, 4},
		"later work has a history":        {[]*wire.Revision{saved(3, "c"), saved(3, "d"), emptied(1)}, false, false, 2},
		"a current file has their blocks": {[]*wire.Revision{saved(3, "a"), emptied(1)}, true, true, 4},
		"a member replaced one since":     {[]*wire.Revision{saved(1, "c")}, true, true, 2},
		"a member moved one since":        {[]*wire.Revision{saved(1, "a")}, true, true, 2},
	} {
		beyond := decisions.Beyond{Through: 2}
		for i, r := range append([]*wire.Revision{saved(1, "a"), saved(2, "b")}, c.later...) {
			r.Seq = uint64(i + 1)
			beyond.Add(r)
		}
		through, whole := beyond.Reach(nil, func([]wire.Hash) bool { return c.stored })
		require.Equal(t, c.through, through, name)
		require.Equal(t, c.whole, whole, name)
	}
}

func TestARepeatedEmptyingDropsHistoryWithNoBlocksThoughLaterWorkHasItsOwn(t *testing.T) {
	beyond := decisions.Beyond{Through: 1}
	for i, file := range []uint64{1, 2, 2} {
		beyond.Add(&wire.Revision{Seq: uint64(i + 1), File: file, Content: &wire.Content{Hashes: wire.JoinHashes([]wire.Hash{{byte(i + 1)}})}})
	}
	beyond.Add(&wire.Revision{Seq: 4, File: 1, Deleted: true, Device: "ops" + wire.AdministratorSuffix, SavedNs: 1})
	var fault error
	if _, whole := beyond.Reach(nil, func([]wire.Hash) bool { return false }); !whole {
		fault = errors.New("that history stays")
	}
	known.Fails(t, "stays", fault)
}

func TestARepeatedDropKeepsWhatWasDeletedWhileTheBackupRan(t *testing.T) {
	beyond := decisions.Beyond{Through: 2, SinceNs: 15}
	beyond.Add(&wire.Revision{Seq: 1, TimeNs: 10, File: 1, Content: &wire.Content{Hashes: make([]byte, wire.HashSize)}})
	beyond.Add(&wire.Revision{Seq: 2, TimeNs: 20, File: 1, Deleted: true})
	through, whole := beyond.Reach(&wire.Undoing{Through: 2}, func([]wire.Hash) bool { return true })
	require.EqualValues(t, 1, through)
	require.False(t, whole)
}

func TestAShardLacksAnOrderThatFellDuringTheBackup(t *testing.T) {
	emptying := &wire.Order{DropHistory: true, Empty: true, Through: 8, End: &wire.Cursor{Seq: 10, TimeNs: 10}}
	for head, want := range map[uint64]bool{8: false, 9: true, 10: true} {
		history := decisions.History{Head: &wire.Cursor{Seq: head}, TimeOf: func(seq uint64) (int64, error) { return int64(seq), nil }}
		has, err := history.Has(emptying)
		require.NoError(t, err)
		require.Equal(t, want, has, head)
	}
}
