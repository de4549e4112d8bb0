package access

import (
	"fmt"
	"time"

	"vouch/internal/config"
)

// lastYear is within what a count of nanoseconds can hold.
const lastYear = 2200

// ParseUntil reads the end of a grant: a time in RFC 3339, a date, which lasts to its end in now's zone, or a duration from now.
func ParseUntil(text string, now time.Time) (untilNs int64, _ error) {
	var from config.Duration
	until, err := time.Parse(time.RFC3339, text)
	if shown, notShown := time.Parse(time.DateTime+" UTC", text); notShown == nil { // As the console shows one.
		until = shown
	} else if day, notADate := time.ParseInLocation(time.DateOnly, text, now.Location()); notADate == nil {
		until = day.AddDate(0, 0, 1)
	} else if from.UnmarshalText([]byte(text)) == nil {
		until = now.Add(from.Duration)
	} else if err != nil {
		return 0, fmt.Errorf("%q is not a time such as 2027-03-31T18:00:00Z, a date such as 2027-03-31, or a duration such as 30d", text)
	}
	if !until.After(now) || until.Year() > lastYear {
		return 0, fmt.Errorf("a grant must end in the future, and by the year %d, which %q does not", lastYear, text)
	}
	return until.UnixNano(), nil
}
