package ignore

import (
	"path"
	"slices"
	"strings"
)

// Beneath returns the rules that can match within a directory, written as its own rules file would have them.
func (r *Rules) Beneath(directory string) (rules []string) {
	for line := range strings.Lines(r.Text()) {
		rules = append(rules, rebase(strings.TrimSuffix(line, "\n"), strings.Split(directory, "/"))...)
	}
	if r.Match(directory, true) {
		rules = append(rules, "*")
	}
	return rules
}

// Without returns the rules less those that can match within a directory.
func (r *Rules) Without(directory string) *Rules {
	return Of(slices.DeleteFunc(strings.Split(r.Text(), "\n"), func(rule string) bool {
		return !IsException(rule) && Of([]string{rule}).Beneath(directory) != nil
	}))
}

// Of returns a subdirectory's rules, or nil if they would match nothing.
func Of(rules []string) *Rules {
	if !slices.ContainsFunc(rules, func(rule string) bool { return rule != "" && !IsException(rule) }) {
		return nil
	}
	return compile("", strings.Join(rules, "\n"))
}

// IsException reports whether a rule brings back what others match.
func IsException(rule string) bool { return strings.HasPrefix(rule, "!") }

// rebase returns what is left of a rule beneath the given names. With ** that may be several.
func rebase(rule string, names []string) (rules []string) {
	pattern := strings.TrimPrefix(rule, "!")
	body := strings.TrimRight(pattern, "/ ")
	switch {
	case body == "" || rule[0] == '#':
		return nil
	case !strings.Contains(body, "/"):
		return []string{rule}
	}
	parts := strings.Split(strings.TrimPrefix(body, "/"), "/")
	reached := make([]bool, len(parts)+1)
	reached[0] = true
	for _, name := range names {
		next := make([]bool, len(reached))
		for i, part := range parts {
			if !reached[i] {
				continue
			}
			if part == "**" {
				next[i], reached[i+1] = true, true
			} else if matches, _ := path.Match(strings.ReplaceAll(part, "[!", "[^"), name); matches {
				next[i+1] = true
			}
		}
		reached = next
	}
	for i := range parts {
		if reached[i] {
			rules = append(rules, rule[:len(rule)-len(pattern)]+"/"+strings.Join(parts[i:], "/")+pattern[len(body):])
		}
	}
	return rules
}
