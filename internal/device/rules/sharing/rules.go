package sharing

import (
	"slices"
	"strings"
	"time"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/timings"
)

// Match says which rules match a path.
type Match int

const (
	// None do.
	None Match = iota
	// Replaced ones do, and the save that replaced them may have more steps.
	Replaced
	// Missing ones do: their file is absent, empty, cut short or taken back by a restore, or the directory was moved out of their reach.
	Missing
	// Current ones do.
	Current
)

// IsFormer reports whether only rules that are gone match.
func (m Match) IsFormer() bool { return m == Replaced || m == Missing }

const maxFormer = 8

// Rules are a directory's ignore rules, and those that may yet come back. The zero value has none.
type Rules struct {
	Current *ignore.Rules
	Former  []*ignore.Rules // Oldest first.
	Since   time.Time       // When Current came.
	// Carried are those that reached into the directory before it was moved, or nil.
	Carried *ignore.Rules
	// TakenBack are those of revisions that the servers have lost. Nobody removed them.
	TakenBack []*ignore.Rules
}

// Then returns the rules once their file has changed. An absent file is an empty one.
func (r Rules) Then(next *ignore.Rules, now time.Time) Rules {
	former := slices.DeleteFunc(append(slices.Clone(r.At(now).Former), r.Current), func(old *ignore.Rules) bool {
		return isBlank(old) || extends(next, old)
	})
	if len(former) > maxFormer {
		former = slices.Delete(former, 1, 2) // The oldest are those that had stood.
	}
	takenBack := slices.DeleteFunc(slices.Clone(r.TakenBack), func(old *ignore.Rules) bool { return extends(next, old) })
	return Rules{next, former, now, r.Carried, takenBack}
}

// Lose returns the rules once the servers have lost the current ones.
func (r Rules) Lose() Rules {
	if !isBlank(r.Current) && !slices.ContainsFunc(r.TakenBack, func(old *ignore.Rules) bool { return old.Text() == r.Current.Text() }) {
		r.TakenBack = append(slices.Clone(r.TakenBack), r.Current)
	}
	return r
}

// At returns the rules without the former ones, if the current ones have stood.
func (r Rules) At(now time.Time) Rules {
	if len(r.Former) > 0 && now.Sub(r.Since) >= timings.NewRules && !r.areMissing() {
		r.Former = nil
	}
	return r
}

// Match takes a slash-separated path within the directory.
func (r Rules) Match(path string, isDir bool) Match {
	matches := func(old *ignore.Rules) bool { return old.Match(path, isDir) }
	switch {
	case r.Current.Match(path, isDir):
		return Current
	case r.Carried != nil && r.Carried.Match(path, isDir), slices.ContainsFunc(r.TakenBack, matches):
		return Missing
	case !slices.ContainsFunc(r.Former, matches):
		return None
	case r.areMissing():
		return Missing
	}
	return Replaced
}

// AnyName is matched only by a rule that takes whatever is in a directory, such as private/* or private/**.
const AnyName = "\x01"

// Beneath is as in package ignore, for all of them.
func (r Rules) Beneath(directory string) (rules []string) {
	for _, some := range append(slices.Concat(r.Former, r.TakenBack), r.Carried, r.Current) {
		if some != nil {
			rules = append(rules, some.Beneath(directory)...)
		}
	}
	return rules
}

// Lost returns the rules that reached into a directory before a move, and do not after it, or nil.
func Lost(before, after []string) *ignore.Rules {
	var lost []string
	kept := map[string]bool{}
	for _, rule := range after {
		kept[rule] = !ignore.IsException(rule)
	}
	for _, rule := range slices.Backward(before) { // Of two alike, only the later counts.
		if !kept[rule] {
			kept[rule], lost = true, append(lost, rule)
		}
	}
	slices.Reverse(lost)
	return ignore.Of(lost)
}

func (r Rules) areMissing() bool {
	text := r.Current.Text()
	return isBlank(r.Current) || !endsLine(text) && slices.ContainsFunc(r.Former, func(old *ignore.Rules) bool {
		rest, cut := strings.CutPrefix(old.Text(), text)
		return cut && !strings.HasPrefix(rest, "\n")
	})
}

func extends(next, old *ignore.Rules) bool {
	return strings.HasPrefix(next.Text(), old.Text()) && (next.Text() == old.Text() || endsLine(old.Text()))
}

func isBlank(rules *ignore.Rules) bool { return strings.TrimSpace(rules.Text()) == "" }
func endsLine(text string) bool        { return strings.HasSuffix(text, "\n") }
