package desktop

import (
	"cmp"
	"slices"
	"time"

	"vouch/internal/device/rules/report"
)

// respite is how long a kind stays away once its notice has gone, so that a job which goes on failing does not nag.
const respite = time.Minute

// Board decides which notices show. It sees values only. Its zero value is ready.
type Board struct{ kinds [report.Unavailable + 1]pin }

type pin struct {
	told    []report.Problem // Those that still stand, of what the person has been shown.
	showing bool
	quiet   time.Time // Until when.
}

// Update takes all that stands now, and returns the notices to show, replace or withdraw.
func (b *Board) Update(all []report.Problem, now time.Time) (changed []Notice) {
	for kind := report.Braked; kind <= report.Unavailable; kind++ {
		p := &b.kinds[kind]
		standing := slices.DeleteFunc(slices.Clone(all), func(problem report.Problem) bool { return problem.Kind != kind })
		known := common(p.told, standing)
		standing = asTold(p.told, standing)
		if len(standing) == 0 {
			p.quiet = time.Time{}
		}
		if isNews := len(standing) > len(known); p.showing && (isNews || len(known) < len(p.told)) || isNews && !now.Before(p.quiet) {
			known, p.showing = standing, len(standing) > 0
			changed = append(changed, Notice{kind, standing})
		}
		p.told = known
	}
	return changed
}

// Closed hears that the person, or a time limit, has taken a notice away.
func (b *Board) Closed(kind report.Kind, now time.Time) {
	if p := &b.kinds[kind]; p.showing {
		p.showing, p.quiet = false, now.Add(respite)
	}
}

// Pressed returns what a button is to settle: the problems that its notice was about, if they are still listed. Each has the tag
// that it had when it was first shown, so the command refuses one whose file has changed behind the same words.
func (b *Board) Pressed(kind report.Kind, all []report.Problem) []report.Problem {
	if kind == report.Unavailable { // A pin is wanted though the device has connected again.
		return b.kinds[kind].told
	}
	return common(b.kinds[kind].told, all)
}

// Answered follows a press. Whatever that leaves unsettled is news again.
func (b *Board) Answered(kind report.Kind) {
	if kind != report.Unavailable {
		b.kinds[kind].told = nil
	}
}

// common returns those of all that have been told, as they were.
func common(told, all []report.Problem) []report.Problem {
	tags := tagsOf(told)
	return slices.DeleteFunc(asTold(told, all), func(problem report.Problem) bool {
		_, isTold := tags[untagged(problem)]
		return !isTold
	})
}

func asTold(told, all []report.Problem) []report.Problem {
	tags, all := tagsOf(told), slices.Clone(all)
	for i, problem := range all {
		all[i].Tag = cmp.Or(tags[untagged(problem)], problem.Tag)
	}
	return all
}

func tagsOf(problems []report.Problem) map[report.Problem]string {
	tags := make(map[report.Problem]string, len(problems))
	for _, problem := range problems {
		tags[untagged(problem)] = problem.Tag
	}
	return tags
}

func untagged(problem report.Problem) report.Problem {
	if problem.Tag = ""; problem.Kind == report.Braked { // Its words count the files, which grow while it is the same stop.
		problem.Message = ""
	}
	return problem
}
