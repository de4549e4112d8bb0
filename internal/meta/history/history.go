// Package history tells a group's present history from one that it has lost or given up.
//
// Disks that go back together use the same terms and indexes again, so neither names a command. Each leader
// therefore draws a reign and puts it in its commands, and the group stores the last index of every reign.
// The other servers keep the newest mark that they have seen, and show it before they use a leader.
package history

import (
	"vouch/internal/meta/kv"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/wire"
)

// tag is a table that neither a shard nor the control group uses.
const tag = 'R'

func key(reign uint64) kv.Key { return kv.Table(tag).Number(reign) }

// ReignOf returns the reign that Note writes a key for, or zero.
func ReignOf(written []byte) uint64 {
	if len(written) != len(key(0)) || written[0] != tag {
		return 0
	}
	return kv.LastNumber(written)
}

// Note records a command. One of an earlier format has no reign.
func Note(tx kv.Tx, reign, index uint64) {
	if reign != 0 {
		tx.Set(key(reign), kv.Key(nil).Number(index))
	}
}

// Last returns the index of a reign's last command, or zero.
func Last(r kv.Reader, reign uint64) (index uint64, err error) {
	defer kv.Catch(&err)
	if value := kv.Get(r, key(reign)); value != nil {
		index = kv.LastNumber(value)
	}
	return index, nil
}

// Highest returns the index of the last command, unless a restore has left higher ones.
func Highest(r kv.Reader) (index uint64, err error) {
	defer kv.Catch(&err)
	kv.Scan(r, kv.Table(tag), kv.Table(tag).End(), func(_, value []byte) bool {
		index = max(index, kv.LastNumber(value))
		return true
	})
	return index, nil
}

// Has reports whether a state includes a marked command. Every state has the nil mark.
func Has(r kv.Reader, mark *wire.HistoryMark) (bool, error) {
	if mark == nil {
		return true, nil
	}
	last, err := Last(r, mark.Reign)
	return last >= mark.Index, err
}

// Excuses reports that a group which is at now may lack seen: it has since been restored or recovered,
// or seen came from a founder that went on alone after the group had grown.
func Excuses(now, seen *wire.HistoryMark) bool {
	return now.Restore != seen.Restore || consensus.SpanOf(now.Term) > consensus.SpanOf(seen.Term)
}

// Later returns the mark to keep, of one that a group has answered to and one that it gave out.
func Later(kept, given *wire.HistoryMark) *wire.HistoryMark {
	if given.GetReign() != 0 && (kept == nil || Excuses(given, kept) || !Excuses(kept, given) && given.Index >= kept.Index) {
		return given
	}
	return kept
}
