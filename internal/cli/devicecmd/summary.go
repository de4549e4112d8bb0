package devicecmd

import (
	"fmt"
	"path"
	"regexp"
	"strings"

	"vouch/internal/device/rules/report"
)

// examples is how many problems of one kind stand for the rest.
const examples = 3

// particulars are ids, numbers and the paths in commands. Messages that differ only in those are of one kind.
var particulars = regexp.MustCompile(`vouch (restore|accept) .*|\b[0-9a-f]{12}\b|[0-9]+`)

// summarise keeps a few problems of each kind, so that hundreds of repairs do not bury one lost save.
func summarise(problems []report.Problem) (summary []report.Problem) {
	var kinds []string
	byKind := map[string][]report.Problem{}
	for _, problem := range problems {
		kind := particulars.ReplaceAllString(problem.Message, "")
		if byKind[kind] == nil {
			kinds = append(kinds, kind)
		}
		byKind[kind] = append(byKind[kind], problem)
	}
	for _, kind := range kinds {
		alike := byKind[kind]
		if len(alike) <= 3*examples {
			summary = append(summary, alike...)
			continue
		}
		rest, more := alike[examples:], "more"
		if len(alike) >= report.MaxProblems {
			more = "or more others"
		}
		summary = append(append(summary, alike[:examples]...), report.Problem{
			Path: sharedDirectory(rest), Message: fmt.Sprintf("and %d %s like that. `vouch status --all` lists them", len(rest), more),
		})
	}
	return summary
}

// sharedDirectory returns the deepest directory that holds them all, or "." if they span folders.
func sharedDirectory(problems []report.Problem) string {
	directory := problems[0].Path
	for _, problem := range problems {
		for directory != "." && !strings.HasPrefix(problem.Path+"/", directory+"/") {
			directory = path.Dir(directory)
		}
	}
	return directory
}
