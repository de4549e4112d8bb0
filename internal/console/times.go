package console

import (
	"time"

	"vouch/internal/rewind"
)

// moment is a time as an address of a rewind has it.
func moment(timeNs int64) string {
	return time.Unix(0, timeNs).UTC().Format("2006-01-02T15:04:05.999999999")
}

func savedAt(timeNs int64) string { return rewind.Keeping(time.Unix(0, timeNs).UTC()) }
