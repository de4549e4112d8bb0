package report

import "time"

// Lock is a name that only one device may change.
type Lock struct {
	Path      string    `json:"path"`
	Device    string    `json:"device"`
	User      string    `json:"user"`
	Since     time.Time `json:"since"`
	Automatic bool      `json:"automatic"` // Taken by opening the file.
}
