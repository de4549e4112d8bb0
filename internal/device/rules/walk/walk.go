// Package walk decides which small files on demand to fetch ahead of a program that is going through a tree.
//
// Whenever the program stops, what was fetched in vain is at most a fifth of what it opened, and firstCredit.
package walk

import (
	"path"
	"slices"
	"strings"
	"time"

	"vouch/internal/wire"
)

// LongestPause between two files ends a walk.
const LongestPause = 5 * time.Second

const (
	leastOpened = 4

	firstCredit, mostCredit = 768 << 10, 32 << 20
	// leastCost allows for a file's inode, and bounds how many are on their way.
	leastCost = 4 << 10
	mostAhead = 512
	// So much may go on kinds of file that the program has yet to open, and may be skipping.
	strangeCredit = firstCredit / 4
	// mostLooks bounds the search of a tree that has little to fetch.
	mostLooks = 20_000
)

// Item is a name in a directory.
type Item struct {
	ID    uint64
	Name  string
	IsDir bool
	Size  int64 // Of a file that this device lacks, or else zero.
}

func (item Item) isSmall() bool { return item.Size > 0 && item.Size <= wire.MaxSmallBytes }
func (item Item) cost() int64   { return max(item.Size, leastCost) }

type opening struct {
	Item
	within []uint64 // Its directories, from the root down.
}

// Walk is what has lately been opened in one folder. The zero value is ready.
type Walk struct {
	at           time.Time
	recent       []opening // The last is the latest.
	top          int       // How many directories all have had in common.
	opened, used int64     // Files, and their cost.
	kinds        map[string]bool
	met          map[uint64]int64 // Opened, or asked for: then the cost.
	ahead        int              // Those asked for and not opened.
	owed         int64            // Their cost.
	strange      int64            // The cost of all that were asked for before their kinds had been opened.
	isSpent      bool             // The last search found nothing more.
	listings     map[uint64]*listing
}

type listing struct {
	listed, sorted []Item
	places         [2]map[uint64]int // In each of those.
}

// Opened takes a file that is opened, and reports whether to call Next.
func (w *Walk) Opened(file Item, within []uint64, now time.Time) bool {
	cost, wasAsked := w.met[file.ID]
	switch {
	case wasAsked && cost == 0, !wasAsked && !file.isSmall():
		w.at = now
		return false
	case w.met == nil || now.Sub(w.at) > LongestPause:
		*w, cost = Walk{top: len(within), met: map[uint64]int64{}, kinds: map[string]bool{}, listings: map[uint64]*listing{}}, 0
	}
	for i := range w.top {
		if len(w.recent) > 0 && (i == len(within) || within[i] != w.recent[0].within[i]) {
			w.top, w.isSpent = i, false
			break
		}
	}
	w.recent = append(w.recent[max(0, len(w.recent)-7):], opening{file, within})
	w.at, w.met[file.ID], w.kinds[path.Ext(file.Name)] = now, 0, true
	if w.opened, w.used = w.opened+1, w.used+max(cost, file.cost()); cost > 0 {
		w.ahead, w.owed = w.ahead-1, w.owed-cost
	}
	return w.opened >= leastOpened && (cost == 0 || !w.isSpent && 2*w.owed < w.credit())
}

func (w *Walk) credit() int64 { return min(firstCredit+w.used/5, mostCredit) }

// Next returns the files to fetch, each only once, within some room. list gives a directory's items as a program gets them.
func (w *Walk) Next(room int64, list func(directory uint64) []Item) []uint64 {
	s := search{Walk: w, list: list, limit: min(w.credit(), room)}
	last := w.recent[len(w.recent)-1]
	s.guessOrder()
	// Some programs take a directory's files before anything beneath it, so a part of the credit is kept for those.
	whole := s.limit
	s.limit, s.descends = whole*3/4, true
	goesOn := true
	for depth, after := len(last.within)-1, last.ID; goesOn && depth >= w.top-1; depth, after = depth-1, last.within[depth] {
		goesOn = s.through(last.within[depth], after)
	}
	w.isSpent = goesOn || s.looks > mostLooks
	s.limit, s.descends, s.looks = whole, false, 0
	s.through(last.within[len(last.within)-1], last.ID)
	return s.found
}

type search struct {
	*Walk
	list     func(directory uint64) []Item
	limit    int64
	order    int // Zero as listed, and one by name.
	descends bool
	looks    int
	found    []uint64
}

func (s *search) listing(directory uint64) *listing {
	if s.listings[directory] == nil {
		l := &listing{listed: s.list(directory)}
		l.sorted = slices.SortedFunc(slices.Values(l.listed), func(a, b Item) int { return strings.Compare(a.Name, b.Name) })
		for order, items := range [][]Item{l.listed, l.sorted} {
			l.places[order] = make(map[uint64]int, len(items))
			for i, item := range items {
				l.places[order][item.ID] = i + 1
			}
		}
		s.listings[directory] = l
	}
	return s.listings[directory]
}

// guessOrder takes the one in which the program has less often gone back.
func (s *search) guessOrder() {
	var backs [2]int
	for i, next := range s.recent[1:] {
		if before := s.recent[i]; slices.Equal(before.within, next.within) {
			for order, places := range s.listing(next.within[len(next.within)-1]).places {
				if places[next.ID] < places[before.ID] {
					backs[order]++
				}
			}
		}
	}
	if backs[1] < backs[0] {
		s.order = 1
	}
}

// through asks for what follows an item in a directory, and reports whether it got to the end.
func (s *search) through(directory, after uint64) bool {
	l := s.listing(directory)
	for _, item := range [][]Item{l.listed, l.sorted}[s.order][l.places[s.order][after]:] {
		_, isMet := s.met[item.ID]
		switch s.looks++; {
		case s.looks > mostLooks:
			return false
		case item.IsDir:
			if s.descends && !s.through(item.ID, 0) {
				return false
			}
		case isMet || !item.isSmall() || !s.kinds[path.Ext(item.Name)] && s.strange+item.cost() > strangeCredit:
		case s.owed+item.cost() > s.limit || s.ahead == mostAhead:
			return false
		default:
			if !s.kinds[path.Ext(item.Name)] {
				s.strange += item.cost()
			}
			s.met[item.ID], s.found = item.cost(), append(s.found, item.ID)
			s.ahead, s.owed = s.ahead+1, s.owed+item.cost()
		}
	}
	return true
}
