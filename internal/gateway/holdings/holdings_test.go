package holdings

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAClaimIsRereadInBoundedPartsThatCoverIt(t *testing.T) {
	content := &wire.Content{Size: 20 * wire.BlockSize}
	for i := range 20 {
		hash := wire.Sum([]byte{byte(i)})
		content.Hashes = append(content.Hashes, hash[:]...)
	}
	for from, want := range map[uint64][2]int{0: {20, 0}, 1: {16, 17}, 17: {4, 0}} {
		users, next := usersOf([]*wire.Revision{{File: 7, Content: content}}, from)
		require.Equal(t, want, [2]int{len(users), int(next)})
	}
}
