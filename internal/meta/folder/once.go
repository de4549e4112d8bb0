package folder

import (
	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

// isRepeat reports whether a setting with this id has been made before, and remembers it for as long as an op's answer.
// A copy of a request can arrive after the next one, which it must not undo. An earlier client gives no id.
func (s shard) isRepeat(v view, id []byte) bool {
	if s.format < formats.Once || len(id) != wire.IDSize {
		return false
	}
	made := v.memo(id) != nil
	s.withdraw(v, id)
	return made
}
