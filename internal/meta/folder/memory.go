package folder

import (
	"math"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// Memory is the real state machine with no Raft or disk behind it, for tests
// and simulations. It holds any folder id, and is safe for concurrent use.
// What it returns shares nothing with what it was given.
type Memory struct {
	// Clock dates revisions and drives expiry. Set it before use, or never.
	Clock clock.Clock
	// Format is given to each command.
	Format uint32

	mu   sync.Mutex
	keys *kv.Memory
}

// NewMemory returns an empty shard on the real clock.
func NewMemory() *Memory {
	return &Memory{Clock: time.Now, Format: formats.Shard, keys: kv.NewMemory()}
}

// Clone returns an independent copy, which can stand for a rolled-back shard.
func (m *Memory) Clone() *Memory {
	m.mu.Lock()
	defer m.mu.Unlock()
	return &Memory{Clock: m.Clock, Format: m.Format, keys: m.keys.Clone()}
}

// Fork has the shard go on as after a restore or a recovery. Each id must be above the last.
func (m *Memory) Fork(id uint64) { m.Apply(&wire.ShardCommand{Era: id}) }

// View returns the state as it is now, for Log, Snapshot and the other reads.
func (m *Memory) View() kv.Reader { return m.Clone().keys }

// Apply runs a command, filling in its format and its time if that is zero.
func (m *Memory) Apply(command *wire.ShardCommand) *Result {
	command = command.CloneVT()
	command.Format = m.Format
	m.mu.Lock()
	defer m.mu.Unlock()
	if command.TimeNs == 0 {
		command.TimeNs = m.Clock().UnixNano()
	}
	if m.Format >= formats.RunningClock && (command.Expire || command.DatePeriod != 0) {
		command.RunningNs = command.TimeNs // Its servers never stop.
	}
	result, err := Apply(m.keys, command)
	if err != nil {
		panic(err) // Memory cannot fail, so this is a bug.
	}
	return result
}

// Commit applies ops whose blocks are taken as confirmed. It returns their
// outcomes and the revisions that the log gained.
func (m *Memory) Commit(folder uint64, device string, ops ...*wire.Op) (outcomes []*wire.Outcome, added []*wire.Revision) {
	commit := &wire.ShardCommit{Folder: folder, Device: device, Ops: ops, Epoch: 1<<64 - 1}
	result := m.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}})
	for _, part := range result.Commits {
		added = append(added, part.Revisions...)
	}
	return result.Replies[0].Outcomes, added
}

// Rewind returns a whole plan as one page.
func Rewind(r kv.Reader, request *wire.RewindRequest, seed wire.ID) (*wire.RewindReply, error) {
	plan, err := PlanRewind(r, request, seed, Effort{Files: math.MaxInt, Revisions: math.MaxUint64, Workers: 2})
	if err != nil {
		return nil, err
	}
	plan.ends = []int{plan.Size()}
	return plan.Page(r, 0)
}

// Expire does a leader's retention chores as if a majority agreed with Clock.
// A revision expires at the first call 90 days after the first call that
// followed its replacement.
func (m *Memory) Expire() {
	period := m.Apply(&wire.ShardCommand{EndPeriod: true}).State.Period
	m.Apply(&wire.ShardCommand{DatePeriod: period})
	for m.Apply(&wire.ShardCommand{Expire: true}).More {
	}
}
