package folder

import (
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

const cacheBytes = 8 << 20

// Runner is Apply for one replica's whole log, with fewer lookups. Discard it
// if a Tx fails or the state is replaced.
type Runner struct{ cache *kv.Cache }

// NewRunner returns a Runner that may start anywhere in the log.
func NewRunner() *Runner {
	return &Runner{kv.NewCache(cacheBytes, string([]byte{shardTag, folderTag, nodeTag, logTag, brakeTag}), string(damageTag))}
}

// Apply runs the command at index.
func (r *Runner) Apply(tx kv.Tx, index uint64, command *wire.ShardCommand) (*Result, error) {
	r.cache.Begin(tx, index)
	if command.Scouting != nil {
		r.cache.Learn(findings(command), command.Scouting.Index)
	}
	result, err := Apply(r.cache, command)
	if err == nil {
		result.Index = index
	}
	return result, err
}

// Recent reads state, or what has been applied since. That spares the store most reads of new revisions, and of busy devices' brakes.
func (r *Runner) Recent(state kv.Reader) kv.Reader { return r.cache.Over(state) }
