package console

import "time"

// moment is a time as an address of a rewind has it.
func moment(timeNs int64) string {
	return time.Unix(0, timeNs).UTC().Format("2006-01-02T15:04:05.999999999")
}

// savedAt rounds up, so that a rewind to the time that a revision shows keeps it.
func savedAt(timeNs int64) string {
	return time.Unix(0, timeNs).Add(time.Millisecond - 1).UTC().Format(time.DateTime + ".000")
}
