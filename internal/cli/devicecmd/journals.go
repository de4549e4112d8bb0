package devicecmd

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/store/quarantine"
)

// A database is malformed without its journal, and a journal spoils any other database. So they leave quarantine together.

// longestCopy bounds the time from setting aside one of the two to setting aside the other.
const longestCopy = 10 * time.Minute

// journalsOf returns the journals that were set aside with an item.
func journalsOf(item quarantine.Item, items []quarantine.Item) (journals []quarantine.Item) {
	for _, path := range database.Journals(item.Path) {
		if journal := partner(item, path, items); journal.ID != "" && partner(journal, item.Path, items).ID == item.ID {
			journals = append(journals, journal)
		}
	}
	return journals
}

// ownerOf returns the database that a journal was set aside with, and any other item as it is.
func ownerOf(item quarantine.Item, items []quarantine.Item) quarantine.Item {
	for _, other := range items {
		if slices.Contains(database.Journals(other.Path), item.Path) && slices.Contains(journalsOf(other, items), item) {
			return other
		}
	}
	return item
}

// partner returns the item of a path that was set aside nearest in time and for the same reason, to which either may add a note.
func partner(item quarantine.Item, path string, items []quarantine.Item) (nearest quarantine.Item) {
	gap := longestCopy
	for _, other := range items {
		alike := strings.HasPrefix(other.Reason, item.Reason) || strings.HasPrefix(item.Reason, other.Reason)
		if apart := other.Time.Sub(item.Time).Abs(); other.Folder == item.Folder && other.Path == path && alike && apart < gap {
			nearest, gap = other, apart
		}
	}
	return nearest
}

// copyWithJournals copies the journals first, so that the database is never seen without them. They do not stay if it fails.
func copyWithJournals(item quarantine.Item, items []quarantine.Item, destination string) (err error) {
	var made []string
	for _, journal := range journalsOf(item, items) {
		path := destination + strings.TrimPrefix(journal.Path, item.Path)
		switch {
		case err != nil:
		case !exists(path):
			made, err = append(made, path), copyOut(journal, path)
		case !haveSameBytes(journal.File, path):
			err = fmt.Errorf("%s is the journal of another database, which may be in use: close that, or choose another place with --to", path)
		}
	}
	if err == nil {
		err = copyOut(item, destination)
	}
	if err != nil {
		for _, path := range made {
			_ = os.Remove(path)
		}
	}
	return err
}

func haveSameBytes(a, b string) bool {
	ours, errA := digest(a)
	theirs, errB := digest(b)
	return errors.Join(errA, errB) == nil && bytes.Equal(ours, theirs)
}

func digest(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hash.Sum(nil), err
}
