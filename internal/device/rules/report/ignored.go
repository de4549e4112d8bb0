package report

// Ignored is a file or a directory that stays on this device.
type Ignored struct {
	Path      string `json:"path"`
	Directory bool   `json:"directory"`
	Why       string `json:"why"` // "rule", "unshared", "journal" or "waiting".
	Files     int64  `json:"files"`
	Size      int64  `json:"size"`
}
