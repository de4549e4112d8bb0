package rewind

import "time"

// Keeping shows when a revision was saved. It rounds up, so that a rewind to that time keeps the revision.
func Keeping(saved time.Time) string {
	return saved.Add(time.Millisecond - 1).Format(time.DateTime + ".000")
}
