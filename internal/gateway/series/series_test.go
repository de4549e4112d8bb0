package series_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway/series"
	"vouch/internal/wire"
)

const step = time.Millisecond

// rig is a gateway and a shard. Each commit has one op, whose file is the commit's number.
type rig struct {
	series.Table
	t      *testing.T
	answer func(*wire.ShardCommit) (*wire.ShardCommitReply, error) // If set, and it returns either, nothing is applied.

	running   sync.WaitGroup
	mu        sync.Mutex
	proposals []*wire.ShardCommit
	log       []uint64
	errs      map[uint32]error
}

func inBubble(t *testing.T, scenario func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) { scenario(t, &rig{t: t, errs: map[uint32]error{}}) })
}

func (r *rig) propose(_ context.Context, commit *wire.ShardCommit) (*wire.ShardCommitReply, error) {
	time.Sleep(10 * step)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answer != nil {
		if reply, err := r.answer(commit); reply != nil || err != nil {
			return reply, err
		}
	}
	r.proposals = append(r.proposals, commit)
	reply := new(wire.ShardCommitReply)
	for _, op := range commit.Ops {
		r.log, reply.Outcomes = append(r.log, op.File), append(reply.Outcomes, &wire.Outcome{File: op.File})
	}
	return reply, nil
}

func (r *rig) send(ctx context.Context, number uint32, arrives, stores time.Duration) {
	r.running.Go(func() {
		time.Sleep(arrives)
		err := r.commit(ctx, number, stores)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.errs[number] = err
	})
}

func (r *rig) commit(ctx context.Context, number uint32, stores time.Duration) error {
	turn, err := r.Join(&wire.CommitRequest{Series: 1, Number: number})
	if err != nil {
		return err
	}
	defer turn.Leave()
	if _, err := turn.AwaitEarlier(ctx, nil); err != nil {
		return err
	}
	if err := turn.AwaitBlocks(ctx); err != nil {
		return err
	}
	for epoch := uint64(1); ; epoch++ {
		time.Sleep(stores)
		turn.Stored(false)
		reply, err := turn.Propose(ctx, &wire.ShardCommit{Ops: []*wire.Op{{File: uint64(number)}}, Epoch: epoch, Unstamped: []byte{byte(number)}}, r.propose)
		if err != nil {
			return err
		} else if !reply.Reconfirm {
			require.Equal(r.t, []*wire.Outcome{{File: uint64(number)}}, reply.Outcomes)
			return nil
		}
	}
}

func TestCommitsStoredDuringAProposalShareTheNext(t *testing.T) {
	inBubble(t, func(t *testing.T, r *rig) {
		r.send(t.Context(), 0, 2*step, step)
		r.send(t.Context(), 1, step, 5*step)
		r.send(t.Context(), 2, 0, 3*step)
		r.running.Wait()
		require.Equal(t, []uint64{0, 1, 2}, r.log)
		require.Len(t, r.proposals, 2)
		require.Equal(t, []byte{1, 2}, r.proposals[1].Unstamped)
	})
}

func TestOldStampsAreRenewedCommitByCommit(t *testing.T) {
	inBubble(t, func(t *testing.T, r *rig) {
		r.answer = func(commit *wire.ShardCommit) (*wire.ShardCommitReply, error) {
			if commit.Epoch < 2 {
				return &wire.ShardCommitReply{Reconfirm: true}, nil
			}
			return nil, nil
		}
		for number := range uint32(3) {
			r.send(t.Context(), number, 0, step)
		}
		r.running.Wait()
		require.Equal(t, []uint64{0, 1, 2}, r.log)
	})
}

func TestNothingFollowsACommitThatWasNotSeenTaken(t *testing.T) {
	inBubble(t, func(t *testing.T, r *rig) {
		r.send(t.Context(), 0, 0, 0)
		r.send(t.Context(), 2, 0, 0)
		r.send(t.Context(), wire.MaxCommitsOut+1, step, 0)
		r.running.Wait()
		require.Equal(t, []uint64{0}, r.log)
		require.Equal(t, map[uint32]error{0: nil, 2: series.ErrOutOfTurn, wire.MaxCommitsOut + 1: series.ErrOutOfTurn}, r.errs)

		r.send(t.Context(), 0, 0, 0)
		r.running.Wait()
		require.Equal(t, []uint64{0, 0}, r.log, "the first may always be sent again")
	})
}

func TestTheLogIsAlwaysAPrefixOfTheSeries(t *testing.T) {
	for seed := range uint64(500) {
		inBubble(t, func(t *testing.T, r *rig) {
			random, refusals := rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
			within := func(steps int) time.Duration { return time.Duration(random.IntN(steps)) * step }
			r.answer = func(*wire.ShardCommit) (*wire.ShardCommitReply, error) {
				switch refusals.IntN(20) {
				case 0:
					return nil, errors.New("no leader")
				case 1:
					return &wire.ShardCommitReply{Reconfirm: true}, nil
				}
				return nil, nil
			}
			for number := range uint32(20) {
				ctx, cancel := context.WithTimeout(t.Context(), within(3000))
				defer cancel()
				if random.IntN(50) > 0 {
					r.send(ctx, number, time.Duration(3*number)*step+within(20), within(20))
				}
			}
			r.running.Wait()
			for i, number := range r.log {
				require.EqualValues(t, i, number, "seed %d", seed)
			}
			for number, err := range r.errs {
				require.True(t, err != nil || int(number) < len(r.log), "seed %d", seed)
			}
		})
	}
}

func TestAPatchWaitsForItsBaseToBeStored(t *testing.T) {
	for name, lacking := range map[string]bool{"and is stored if the series will resume": true, "and is not stored behind a refusal": false} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, r *rig) {
				base := wire.Sum([]byte("base"))
				first, _ := r.Join(&wire.CommitRequest{Series: 1, Blocks: []*wire.Block{{Hash: base[:]}}})
				second, _ := r.Join(&wire.CommitRequest{Series: 1, Number: 1})
				third, _ := r.Join(&wire.CommitRequest{Series: 1, Number: 2})
				began := time.Now()
				time.AfterFunc(step, func() { _ = first.AwaitBlocks(t.Context()) })
				time.AfterFunc(2*step, func() { first.Stored(lacking) })
				carried, err := second.AwaitEarlier(t.Context(), func(hash wire.Hash) bool { return hash == base })
				require.NoError(t, err)
				require.Equal(t, []wire.Hash{base}, carried)
				require.Equal(t, step, time.Since(began), "it takes room only after the first")
				require.NoError(t, second.AwaitBlocks(t.Context()))
				require.Equal(t, 2*step, time.Since(began))

				first.Leave()
				_, err = third.AwaitEarlier(t.Context(), nil)
				require.Equal(t, lacking, err == nil)
				_, err = second.Propose(t.Context(), &wire.ShardCommit{}, r.propose)
				require.ErrorIs(t, err, series.ErrOutOfTurn)
			})
		})
	}
}

func TestACommitThatIsBeingProposedCannotJoinAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, r *rig) {
		brief, cancel := context.WithTimeout(t.Context(), 4*step)
		defer cancel()
		r.send(t.Context(), 0, 0, 2*step)
		r.send(brief, 1, 0, step)
		r.send(brief, 2, 0, step)
		time.Sleep(6 * step)
		again, err := r.Join(&wire.CommitRequest{Series: 1, Number: 2})
		if r.running.Wait(); err == nil {
			again.Leave()
		}
		require.ErrorIs(t, err, series.ErrOutOfTurn)
		require.Equal(t, []uint64{0, 1, 2}, r.log)
	})
}
