package folder

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

func dump(r kv.Reader) map[string]string {
	all := map[string]string{}
	kv.Scan(r, kv.Key{0}, kv.Key{0xff}, func(key, value []byte) bool {
		all[string(key)] = string(value)
		return true
	})
	return all
}

// A replica that restarts at random, fed scouting of any age and every op
// twice, must end with the same bytes as one that looks everything up.
func TestCachesAndScoutingNeverChangeTheState(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		for range 150 {
			s.step()
		}
		plain, fast, runner := kv.NewMemory(), kv.NewMemory(), NewRunner()
		cold := NewRunner() // It sends every value.
		past := []*kv.Memory{fast.Clone()}
		for i := range 2 * len(s.sent) {
			op := s.sent[max(0, i/2-i%2*s.random.IntN(4))]
			command := &wire.ShardCommand{Format: formats.Shard, Commits: []*wire.ShardCommit{{Folder: testFolder, Device: "dev1", Ops: []*wire.Op{op}, Epoch: 1}}}
			_, err := Apply(plain, command)
			require.NoError(t, err)

			seen := max(0, i-s.random.IntN(12))
			leader := []*Runner{runner, cold}[s.random.IntN(2)]
			command.Scouting, err = leader.Scout(past[min(i, seen+s.random.IntN(2))], uint64(seen), command.Commits)
			require.NoError(t, err)
			encoded, err := command.MarshalVT()
			require.NoError(t, err)
			command = &wire.ShardCommand{}
			require.NoError(t, command.UnmarshalVTUnsafe(encoded))
			if s.random.IntN(60) == 0 {
				runner = NewRunner()
			}
			_, err = runner.Apply(fast, uint64(i+1), command)
			require.NoError(t, err)
			past = append(past, fast.Clone())
		}
		require.Equal(t, dump(plain), dump(fast))
	})
}

// readCounter counts the lookups that reach the store.
type readCounter struct {
	kv.Tx
	reads int
}

func (c *readCounter) Get(key []byte) ([]byte, error) {
	c.reads++
	return c.Tx.Get(key)
}

func TestAScoutedSaveOfAColdFileReadsOnlyTheShardsState(t *testing.T) {
	state := kv.NewMemory()
	save := func(id byte, verb wire.Op_Verb, parent []byte) *wire.ShardCommand {
		op := &wire.Op{
			Id: bytes.Repeat([]byte{id}, wire.IDSize), Verb: verb, Parent: parent, File: 7, Attributes: &wire.Attributes{Mode: 0o644},
			Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("a.txt")}, Content: &wire.Content{Size: 1, Hashes: bytes.Repeat([]byte{id}, wire.HashSize)},
		}
		return &wire.ShardCommand{Format: formats.Shard, Commits: []*wire.ShardCommit{{Folder: testFolder, Device: "dev1", Ops: []*wire.Op{op}, Epoch: 1}}}
	}
	created, err := Apply(state, save(1, wire.Op_CREATE, nil))
	require.NoError(t, err)
	command, follower := save(2, wire.Op_WRITE, created.Replies[0].Outcomes[0].Revision), &readCounter{Tx: state}
	command.Scouting, err = NewRunner().Scout(state, 1, command.Commits)
	require.NoError(t, err)
	result, err := NewRunner().Apply(follower, 2, command)
	require.NoError(t, err)
	require.Equal(t, wire.Outcome_APPLIED, result.Replies[0].Outcomes[0].Result)
	require.Equal(t, 1, follower.reads)
}
