package readahead

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
)

const (
	maxSequences = 8
	maxStep      = 4
	maxNames     = 64
)

var numbered = regexp.MustCompile(`^(.*?)(\d{1,9})(\D*(?:\.[[:alpha:]]\w*)?)$`)

type pattern[D comparable] struct {
	directory      D
	prefix, suffix string
}

type sequence[D comparable] struct {
	pattern[D]
	last, step, opened, offered int
	name                        string
}

// Sequences are the numbered files that are being opened in order, as the frames of a shot are. D names a directory.
type Sequences[D comparable] []sequence[D]

// Opened returns up to most of the names that are likely to follow a file's, and each only once.
// wasRead is asked about the name before, since a program that looks at each file's header needs no more.
func (all *Sequences[D]) Opened(directory D, name string, most int, wasRead func(name string) bool) (next []string) {
	parts := numbered.FindStringSubmatch(name)
	if parts == nil {
		return nil
	}
	number, _ := strconv.Atoi(parts[2]) // It has at most nine digits.
	s := all.find(pattern[D]{directory, parts[1], parts[3]})
	switch step := number - s.last; {
	case s.name == name:
		return nil
	case s.name == "" || step == 0 || max(step, -step) > maxStep || !wasRead(s.name):
		s.step, s.opened, s.offered = 0, 0, 0
	case step != s.step:
		s.step, s.opened, s.offered = step, 1, 0
	default:
		s.opened, s.offered = s.opened+1, max(s.offered-1, 0)
	}
	for s.last, s.name = number, name; s.offered < min(2*s.opened*s.opened, maxNames, most); {
		s.offered++
		next = append(next, fmt.Sprintf("%s%0*d%s", s.prefix, len(parts[2]), number+s.offered*s.step, s.suffix))
	}
	return next
}

func (all *Sequences[D]) find(p pattern[D]) *sequence[D] {
	s := sequence[D]{pattern: p}
	if i := slices.IndexFunc(*all, func(s sequence[D]) bool { return s.pattern == p }); i >= 0 {
		s = (*all)[i]
		*all = slices.Delete(*all, i, i+1)
	}
	*all = slices.Insert((*all)[:min(len(*all), maxSequences-1)], 0, s)
	return &(*all)[0]
}
