package files_test

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// inBothOrders plays a story twice. Its function connects members as given, and the second time the other way round.
func inBothOrders(t *testing.T, story func(t *testing.T, s *servers, connect func(...*member))) {
	for _, reversed := range []bool{false, true} {
		t.Run(fmt.Sprint("reversed=", reversed), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				story(t, s, func(members ...*member) {
					if reversed {
						slices.Reverse(members)
					}
					connectInTurn(members...)
					settle(members...)
				})
			})
		})
	}
}

func TestADeletionThatARewindUndidIsNotMadeAgain(t *testing.T) {
	for _, missed := range []bool{false, true} {
		inBothOrders(t, func(t *testing.T, s *servers, connect func(...*member)) {
			ana, ben := s.join("ana"), s.join("ben")
			ana.write("old", "old")
			strike := s.disaster(ana, ben)
			ana.write("shot", "work")
			moment := quietMoment(ana, ben)
			ben.remove("shot")
			if settle(ben, ana); missed {
				ben.disconnect()
			}
			tell := s.undo(t, moment)
			if ana.wait(); !missed {
				ben.wait()
			}
			strike()
			tell()
			connect(ben, ana)
			require.Equal(t, tree{"old": "old", "shot": "work"}, requireSame(ana, ben))
		})
	}
}

func TestTheWorkThatARewindWentBackToIsSentAgain(t *testing.T) {
	inBothOrders(t, func(t *testing.T, s *servers, connect func(...*member)) {
		ana, ben := s.join("ana"), s.join("ben")
		ana.play("w edited;w moved;w untouched")
		strike := s.disaster(ana, ben)
		ana.write("edited", "good edit")
		ana.write("new", "good file")
		ana.rename("moved", "filed")
		moment, want := quietMoment(ana, ben), ben.tree()
		for _, name := range []string{"edited", "new", "untouched"} {
			ana.write(name, "spoilt "+name)
		}
		ana.rename("filed", "filed.locked")
		settle(ana, ben)
		tell := s.undo(t, moment)
		settle(ana, ben)
		require.Equal(t, want, ben.tree())
		strike()
		tell()
		connect(ana, ben)
		require.Equal(t, want, requireSame(ana, ben))
	})
}

func TestNoDeviceRepeatsAnAdministratorsDeletion(t *testing.T) {
	for _, bySnapshot := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			ana, ben := s.join("ana"), s.join("ben")
			ana.write("other", "other")
			moment := quietMoment(ana, ben)
			ana.write("edit", "a year's work")
			strike := s.disaster(ana, ben)
			if bySnapshot {
				ben.disconnect()
			}
			if s.undo(t, moment); bySnapshot {
				s.dropAllHistory()
				ben.connect()
			}
			settle(ana, ben)
			ben.write("edit", "anew")
			settle(ben, ana)
			strike()
			connectInTurn(ben, ana)
			require.ElementsMatch(t, []string{"other", "a year's work", "anew"}, contents(requireSame(ana, ben)))
		})
	}
}

func TestAQueuedDeletionIsNotSentWithoutTheCopyThatWasSavedBeforeIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana := s.join("ana")
		ana.mkdir("scans")
		ana.write("scans/raw", "scan")
		ana.write("latest", "another scan")
		strike := s.disaster(ana)
		ana.write("scans.gz", noise(1, 2*megabyte))
		ana.wait()
		ana.write("latest", "the next scan")
		ana.wait()
		_, err := ana.Evict("shared/scans.gz", nil)
		require.NoError(t, err)
		strike()
		ana.remove("scans")
		connectInTurn(ana)
		require.Equal(t, tree{"scans": "/", "scans/raw": "scan", "latest": "the next scan"}, requireSame(ana, s.join("ben")))
		require.Contains(t, fmt.Sprint(ana.Status().Problems), "raw a deletion was not sent again")
		require.Contains(t, fmt.Sprint(ana.Status().Problems), "latest the servers went back")
	})
}

func TestNoDeviceSendsAColleaguesEditOfItsSaveAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben, base := s.join("ana"), s.join("ben"), noise(1, wire.BlockSize+megabyte)
		ana.write("cut", base)
		strike := s.disaster(ana, ben)
		ana.open("cut", os.O_WRONLY).write("ana").close()
		settle(ana, ben)
		ben.open("cut", os.O_WRONLY|os.O_APPEND).write("damage").close()
		settle(ben, ana)
		strike()
		connectInTurn(ana)
		require.Equal(t, brief(tree{"cut": base}), brief(requireSame(ana)))
		require.Len(t, ana.quarantined(), 1)
	})
}

// borrowing asks a colleague for what the servers lack. That lends one block only once.
type borrowing struct {
	*member
	lender *member
	once   wire.Hash
	isLent *atomic.Bool
}

func (r borrowing) Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	block, err := r.member.Block(ctx, request)
	if hash := wire.Hash(request.Hash); rpc.CodeOf(err) == rpc.NotFound && (hash != r.once || !r.isLent.Swap(true)) {
		if data, has := r.lender.LocalBlock(folderID, hash); has {
			time.Sleep(10 * time.Millisecond)
			return &wire.Block{Hash: request.Hash, Data: data}, nil
		}
	}
	return block, err
}

func TestAFruitlessSearchCostsNoEditWhoseBlocksAMemberHas(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ana.mkdir("d")
		settle(ana, ben)
		_, err := ben.Evict("shared", nil)
		require.NoError(t, err)
		strike := s.disaster(ana, ben)
		lost, kept := noise(1, wire.BlockSize+megabyte), noise(2, 6*wire.BlockSize+megabyte)
		ana.write("lost", lost)
		ana.write("kept", kept)
		settle(ana, ben)
		for _, name := range []string{"lost", "kept"} {
			ben.open(name, os.O_WRONLY|os.O_APPEND).write("ben").close()
			settle(ben, ana)
		}
		strike()
		ben.stop()
		ben.startWith(ben.disk.Boot(), borrowing{ben, ana, wire.Sum([]byte(lost[:wire.BlockSize])), new(atomic.Bool)})
		connectInTurn(ben, ana)
		require.Equal(t, brief(tree{"d": "/", "kept": kept + "ben"}), brief(ana.tree()))
	})
}

// awayLender has its blocks only while it is online, and the servers take them from it.
type awayLender struct {
	*member
	lender *member
}

func (r awayLender) Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	if !r.lender.online.Load() {
		return r.member.Block(ctx, request)
	}
	return borrowing{member: r.member, lender: r.lender}.Block(ctx, request)
}

func (r awayLender) Recommit(ctx context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error) {
	for _, hash := range wire.SplitHashes(ops[0].Content.Hashes) {
		for _, m := range []*member{r.lender, r.member} {
			if data, has := m.LocalBlock(folder, hash); has {
				r.servers.mu.Lock()
				r.servers.blocks[hash] = data
				r.servers.mu.Unlock()
			}
		}
	}
	return r.member.Recommit(ctx, folder, ops)
}

func TestAnEditOnDemandIsSentAgainHoweverLateItsBaseReturns(t *testing.T) {
	old := noise(1, wire.BlockSize+megabyte)
	edited := "ana" + old[3:] + "ben"
	for name, c := range map[string]struct {
		isNew     bool
		meanwhile func(ben, cy *member)
		want      []string
	}{
		"an old file":       {false, func(_, _ *member) {}, []string{edited}},
		"a new file":        {true, func(_, _ *member) {}, []string{edited}},
		"a colleague saves": {false, func(_, cy *member) { cy.write("cut", "cy's") }, []string{"cy's", edited}},
		"its author saves":  {false, func(ben, _ *member) { ben.write("cut", "anew") }, []string{"anew"}},
		"its item is dropped": {false, func(ben, _ *member) {
			require.NoError(ben.t, ben.Quarantine().Drop(ben.items()[0].ID))
		}, []string{old}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				ana, ben := s.join("ana"), s.join("ben")
				if ben.keepOnDemand(""); !c.isNew {
					ana.write("cut", old)
				}
				settle(ana, ben)
				strike := s.disaster(ana, ben)
				ana.write("cut", edited[:len(old)])
				settle(ana, ben)
				ben.open("cut", os.O_WRONLY|os.O_APPEND).write("ben").close()
				settle(ben, ana)
				strike()
				connectInTurn(ben)
				cy := s.join("cy")
				c.meanwhile(ben, cy)
				settle(cy, ben)
				ben.stop()
				ben.startWith(ben.disk.Boot(), awayLender{ben, ana})
				ben.connect()
				time.Sleep(time.Hour)
				ana.connect()
				time.Sleep(3 * time.Minute)
				var want []string
				for _, text := range c.want {
					want = append(want, brief(tree{"": text})[""])
				}
				settle(ben, ana, cy)
				require.ElementsMatch(t, want, contents(brief(requireSame(ana, cy))))
				require.Equal(t, brief(ana.tree()), brief(ben.tree()))
			})
		})
	}
}
