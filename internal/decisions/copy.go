// Package decisions keeps what administrators have decided where it outlasts the cluster,
// and says what servers that have gone back lack of it.
//
// The control group logs each decision. A copy of that log is a directory of pages, in an
// administrator's directory or beside the backups:
//
//	decisions/ORDINAL-HASH  a header line, the cluster's key, and a wire.Decisions
//
// A page is never changed, so writers need no lock, and copies merge by being read together.
// A copy keeps what the cluster has since lost.
package decisions

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	// Directory is a copy's name.
	Directory = "decisions"
	header    = "vouch decisions 1\n"
	digits    = 10
)

var pageName = regexp.MustCompile(`^\d{10}-[0-9a-f]{16}$`)

// ErrDamaged is in the error for a page that does not match its name, or is missing.
var ErrDamaged = errors.New("is damaged")

// Copy is one cluster's decisions in one place.
type Copy struct {
	Home    string // The directory that holds it.
	Cluster []byte // Its first authority's public key.
}

func (c Copy) path(name string) string { return filepath.Join(c.Home, Directory, name) }

// names returns the pages', oldest first.
func (c Copy) names() (names []string, _ error) {
	entries, err := os.ReadDir(c.path(""))
	if errors.Is(err, fs.ErrNotExist) {
		_, err = os.Stat(c.Home)
	}
	for _, entry := range entries {
		if pageName.MatchString(entry.Name()) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func nameOf(ordinal int, data []byte) string {
	return fmt.Sprintf("%0*d-%.16s", digits, ordinal, wire.Sum(data))
}

func ordinalOf(name string) int {
	ordinal, _ := strconv.Atoi(name[:digits]) // It matched pageName.
	return ordinal
}

func (c Copy) page(name string) (*wire.Decisions, error) {
	data, err := os.ReadFile(c.path(name))
	if err != nil {
		return nil, err
	} else if name != nameOf(ordinalOf(name), data) {
		return nil, fmt.Errorf("%s %w", c.path(name), ErrDamaged)
	}
	page := &wire.Decisions{}
	if body, is := bytes.CutPrefix(data, append([]byte(header), c.Cluster...)); !is || page.UnmarshalVT(body) != nil {
		return nil, fmt.Errorf("%s is of another cluster, or of a later release", c.path(name))
	}
	return page, nil
}

// Read returns all that it can, though some pages fail.
func (c Copy) Read() (all []*wire.Decision, err error) {
	names, err := c.names()
	for _, name := range names {
		page, failure := c.page(name)
		all, err = append(all, page.GetAll()...), errors.Join(err, failure)
	}
	return all, errors.Join(err, c.checkGaps(names))
}

// checkGaps fails if an ordinal is missing since the log was last copied from its start.
func (c Copy) checkGaps(names []string) error {
	missing, after, next := 0, 0, 1
	for i, name := range names {
		if ordinalOf(name) > next {
			missing, after = next, i
		}
		next = ordinalOf(name) + 1
	}
	if missing == 0 || slices.ContainsFunc(names[after:], func(name string) bool {
		page, err := c.page(name)
		return err == nil && page.Last == uint64(len(page.All))
	}) {
		return nil
	}
	return fmt.Errorf("%s %w: it lacks page %d", c.path(""), ErrDamaged, missing)
}

// Log reads one page of the cluster's.
type Log func(*wire.DecisionsRequest) (*wire.Decisions, error)

// Each visits the pages after one, which may be nil. It returns the number of the log's last decision.
func (log Log) Each(page *wire.Decisions, visit func(*wire.Decisions) error) (last uint64, err error) {
	for {
		request := &wire.DecisionsRequest{}
		if all := page.GetAll(); len(all) > 0 {
			request.After, request.AfterTimeNs = page.Last, all[len(all)-1].TimeNs
		}
		if page, err = log(request); err != nil || len(page.All) == 0 {
			return page.GetLast(), err
		} else if err := visit(page); err != nil {
			return 0, err
		}
	}
}

// Outruns reports whether the log has lost the last decision that the copy took from it.
func (c Copy) Outruns(log Log) bool {
	names, _ := c.names() // What cannot be read shows nothing.
	if len(names) == 0 {
		return false
	}
	last, _ := c.page(names[len(names)-1])
	if len(last.GetAll()) == 0 {
		return false
	}
	page, err := log(&wire.DecisionsRequest{After: last.Last, AfterTimeNs: last.All[len(last.All)-1].TimeNs})
	return err == nil && page.Last-uint64(len(page.All)) != last.Last
}

// Extend durably adds what follows the last page, and returns the number up to which the copy has the log.
func (c Copy) Extend(log Log) (through uint64, _ error) { return c.extend(log, false) }

// Mend is Extend, but reads every page, and copies the whole log again if one is damaged or missing.
func (c Copy) Mend(log Log) (through uint64, _ error) {
	names, err := c.names()
	if err != nil {
		return 0, err
	}
	hasGap := c.checkGaps(names) != nil
	damaged := slices.DeleteFunc(names, func(name string) bool {
		_, err := c.page(name)
		return !errors.Is(err, ErrDamaged)
	})
	if through, err = c.extend(log, hasGap || len(damaged) > 0); err != nil {
		return 0, err
	}
	for _, name := range damaged {
		err = errors.Join(err, os.Remove(c.path(name)))
	}
	return through, err
}

func (c Copy) extend(log Log, fromStart bool) (through uint64, _ error) {
	names, err := c.names()
	if err != nil {
		return 0, err
	}
	var last *wire.Decisions
	var ordinal int
	if n := len(names); n > 0 {
		if ordinal = ordinalOf(names[n-1]); !fromStart {
			last, _ = c.page(names[n-1]) // Without it, all is copied again.
		}
	}
	return log.Each(last, func(page *wire.Decisions) error {
		body, _ := page.MarshalVT() // It cannot fail.
		data := slices.Concat([]byte(header), c.Cluster, body)
		ordinal++
		return c.write(nameOf(ordinal, data), data)
	})
}

// write gives a page to the home's owner, since root's commands share a copy with services that run as that user.
func (c Copy) write(name string, data []byte) error {
	home, err := disk.Open(c.Home)
	if err != nil {
		return err
	}
	defer home.Close()
	if err := home.Mkdir(Directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	} else if err := errors.Join(home.SyncDir("."), disk.WritePrivateFile(c.path(name), data)); err != nil {
		return err
	}
	root, err := os.OpenRoot(c.Home)
	if err != nil {
		return err
	}
	disk.GiveToOwner(root, filepath.Join(Directory, name))
	return root.Close()
}
