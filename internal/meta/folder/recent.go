package folder

import (
	"sort"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// HeadsSince returns the positions of the folders whose last revision is from a time on. Formats before 5 did not note it.
func HeadsSince(r kv.Reader, timeNs int64) (heads map[uint64]uint64, err error) {
	defer kv.Catch(&err)
	heads = map[uint64]uint64{}
	kv.Scan(r, kv.Table(folderTag), kv.Table(folderTag).End(), func(key, value []byte) bool {
		if head := kv.Decode[wire.FolderState](key, value).Head; head.GetTimeNs() >= timeNs {
			heads[kv.LastNumber(key)] = head.Seq
		}
		return true
	})
	return heads, nil
}

// EntriesSince returns the first few of a folder's retained entries that are from a time on, after one position and up to another.
func EntriesSince(r kv.Reader, folder uint64, timeNs int64, after, upTo uint64, limit int) (entries []*wire.LogEntry, err error) {
	defer kv.Catch(&err)
	v := view{r, folder}
	if after == 0 {
		after = min(v.state().Expired.GetSeq(), upTo)
		after += uint64(sort.Search(int(upTo-after), func(i int) bool { return v.entry(after+1+uint64(i)).Revision.TimeNs >= timeNs }))
	}
	v.scanLog(after, func(entry *wire.LogEntry) bool {
		if entry.Revision.Seq <= upTo {
			entries = append(entries, entry.CloneVT())
		}
		return entry.Revision.Seq < upTo && len(entries) < limit
	})
	return entries, nil
}
