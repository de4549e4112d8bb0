package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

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
		past := []*kv.Memory{fast.Clone()}
		for i := range 2 * len(s.sent) {
			op := s.sent[max(0, i/2-i%2*s.random.IntN(4))]
			command := &wire.ShardCommand{Format: Format, Commits: []*wire.ShardCommit{{Folder: testFolder, Device: "dev1", Ops: []*wire.Op{op}, Epoch: 1}}}
			_, err := Apply(plain, command)
			require.NoError(t, err)

			seen := max(0, i-s.random.IntN(12))
			command.Scouting, err = Scout(past[min(i, seen+s.random.IntN(2))], uint64(seen), command.Commits)
			require.NoError(t, err)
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
