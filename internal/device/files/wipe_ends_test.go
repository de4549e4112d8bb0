package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/upkeep/wipe"
	"vouch/internal/wire"
)

func TestAWipeEndsThoughAnUnsentSaveWasDeleted(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("draft", "first")
		a.wait()
		a.disconnect()
		a.write("draft", "second")
		time.Sleep(time.Minute)
		a.remove("draft")
		time.Sleep(time.Minute)
		report := a.obeyWipe(&wire.Wipe{}, true)
		require.Empty(t, report.Failure)
		require.Equal(t, [][]byte{[]byte("shared/draft")}, report.Paths)
	})
}

func TestAWipeRemovesNoFileWhoseBlocksTheServersHaveNotRead(t *testing.T) {
	for _, trouble := range []string{"slow", "cut"} {
		t.Run(trouble, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				for i := range wire.MaxClaimed + 1 {
					a.write(fmt.Sprint(i), "text")
				}
				a.wait()
				a.disconnect()
				order, read, isCut := &wire.Wipe{}, 0, false
				servers := wipe.Servers{Remember: func(*wire.Wipe) {}, Prove: func(claim *wire.Claim) (*wire.Proof, bool) {
					proof := &wire.Proof{Folder: claim.Folder, Standing: wire.Proof_SHARED}
					switch isFirst := read == 0; {
					case claim.RereadFrom == 0:
						return proof, true
					case isCut:
						return nil, false
					case !isFirst: // The last file has rotted.
						proof.Lacking = []uint64{claim.Revisions[0].File}
					case trouble == "slow":
						time.Sleep(2 * time.Minute)
					default:
						isCut = true
					}
					read += len(claim.Revisions)
					return proof, true
				}}
				require.Contains(t, a.Wipe(servers, order).Failure, "yet to confirm")
				require.Len(t, a.tree(), 1, "those that were read go at once")
				require.Contains(t, a.obeyWipe(order, false).Failure, "yet to confirm")
				require.Len(t, a.tree(), 1)
				isCut = false
				time.Sleep(time.Minute)
				report := a.Wipe(servers, order)
				require.Empty(t, report.Failure)
				require.EqualValues(t, 1, report.Kept)
				require.Len(t, a.tree(), 1)
				require.Equal(t, wire.MaxClaimed+1, read, "none is read twice")
			})
		})
	}
}
