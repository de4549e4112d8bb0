// Package steps tells the steps of a save by rename, as Macs and PCs make them, from a person's own moves and deletions. It sees names only.
package steps

import (
	"path"
	"regexp"
	"strings"
	"time"

	"vouch/internal/device/rules/settle"
	"vouch/internal/wire"
)

const (
	// Fresh is how long after a temporary file's close its document may be put out of the way.
	Fresh = 10 * time.Second
	// Patience is how long the rest of that save is awaited. Samba notices a silent link sooner.
	Patience = 30 * time.Second
)

var (
	// macOS makes directories of the first kind too.
	scratch     = regexp.MustCompile(`\.sb-[0-9a-f]{8}-\w{6}(/|$)|(^|/)\.(smbdelete\w+|TemporaryItems)(/|$)`)
	excels      = regexp.MustCompile(`^[0-9A-F]{8}$`)
	replacement = regexp.MustCompile(`(?i)\.(temp|new|part)$|@$`)
)

// IsScratch reports a path that means nothing once its save is over, and so stays on the device.
func IsScratch(within string, isDir bool) bool {
	return !isDir && strings.EqualFold(path.Ext(within), ".tmp") ||
		(strings.Contains(within, ".s") || strings.Contains(within, ".T")) && scratch.MatchString(within)
}

// MayReplace reports the name of a new file that may be about to take a document's.
func MayReplace(name string) bool {
	return IsScratch(name, false) || excels.MatchString(name) || replacement.MatchString(name)
}

// PutsAside reports a rename within a directory that only frees a document's name. isReady says that a fresh file there may replace it.
func PutsAside(from, to string, isReady bool) bool {
	if MayReplace(from) || strings.EqualFold(from, to) {
		return false
	}
	isByHand := strings.HasPrefix(to, strings.TrimSuffix(from, path.Ext(from))+".") && !scratch.MatchString(to)
	return IsScratch(to, false) && !isByHand ||
		isReady && settle.OfMove(&wire.Place{Name: []byte(from)}, &wire.Place{Name: []byte(to)}) != settle.Move
}

// MayBeDocument reports a name whose deletion may only be to free it.
func MayBeDocument(name string) bool { return !MayReplace(name) && !settle.IsTemporary(name) }
