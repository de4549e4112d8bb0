// Package check judges a record against the promises. It is pure, and knows
// only what applications and commands sent and got back.
package check

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"vouch/test/independent/record"
)

// Rule is one testable consequence of a promise, whose number it starts with.
type Rule string

// The rules. test/independent/README.md says what each demands.
const (
	Acknowledged Rule = "1 acknowledged saves are in the history"
	Stable       Rule = "1 history never changes"
	Replicated   Rule = "1 one server alone acknowledges nothing"
	OneChain     Rule = "2 no revision has two children"
	KnownParent  Rule = "2 a save replaces only what its writer read"
	Visible      Rule = "2 a save stays visible until knowingly replaced"
	Once         Rule = "2 a save takes effect once"
	NoFalseCopy  Rule = "2 only a replaced base makes a conflict copy"
	RightBytes   Rule = "3 no wrong byte is read"
	WholeReads   Rule = "3 reads are whole saves"
	WholeHistory Rule = "3 revisions are whole saves"
	NoAbsence    Rule = "3 only a recorded removal removes"
	InOrder      Rule = "4 reads never go back"
	OwnSaves     Rule = "4 a device reads its own saves"
	TenSeconds   Rule = "4 reads are at most 10 s behind"
	AfterWait    Rule = "4 reads after wait are current"
	FreshLog     Rule = "4 log is as current as reads"
	Prompt       Rule = "4 wait returns within 10 s"
	Converged    Rule = "4 devices end alike"
	Retained     Rule = "5 every revision can be fetched"
	NoneMissing  Rule = "5 fsck finds nothing missing"
	Survives     Rule = "6 unacknowledged saves survive"
	SetAside     Rule = "6 drafts and quarantined items are kept"
	NotNeedless  Rule = "6 no healthy revision is quarantined"
	Committed    Rule = "7 a device's saves are committed in order"
	CauseFirst   Rule = "7 what was saved before a save shows with it"
	Unmarked     Rule = "- healthy saves carry no mark"
	Available    Rule = "- an undisturbed mount gives no errors"
	Answers      Rule = "- log and cat answer while one server is out"
	Responsive   Rule = "- status and pause answer, offline too"
	Recovers     Rule = "- nodes recover, and never exit unasked"
)

// Story is the rule that a topic's stories go as the manual says.
func Story(topic record.Topic) Rule { return Rule("story: " + topic) }

// Violation is a broken rule and the evidence for it.
type Violation struct {
	Rule     Rule
	Evidence string
}

// Report is the outcome of a check.
type Report struct {
	Judged     map[Rule]int   // how many cases each rule applied to
	Happened   map[string]int // saves, reads, commands and faults, by kind
	Violations []Violation
}

// Check judges events, which are in order of starting time. Times from
// different nodes may be off by skew.
func Check(events []record.Event, skew time.Duration) Report {
	c := &checker{Report: Report{Judged: map[Rule]int{}, Happened: map[string]int{}}, skew: skew}
	c.gather(events)
	c.checkNodes()
	c.checkClaims()
	c.checkCommands()
	if len(c.finals) == 0 {
		c.demand(Converged, false, "no device recorded its final state")
		return c.Report
	}
	c.buildHistory()
	c.checkHistory()
	c.checkAnswers()
	c.checkEnd()
	c.checkSaves()
	c.checkReplication()
	c.checkQuarantine()
	c.checkReads()
	if c.long() {
		c.checkCommitOrder()
		c.checkMarks()
	}
	return c.Report
}

type checker struct {
	Report
	facts
	history
	skew time.Duration
}

func (c *checker) demand(rule Rule, kept bool, format string, args ...any) {
	c.Judged[rule]++
	if !kept {
		c.Violations = append(c.Violations, Violation{rule, fmt.Sprintf(format, args...)})
	}
}

func (r Report) String() string {
	const shown = 5
	var out strings.Builder
	for _, what := range slices.Sorted(maps.Keys(r.Happened)) {
		fmt.Fprintf(&out, "%s: %d; ", what, r.Happened[what])
	}
	out.WriteString("\n")
	for _, rule := range slices.Sorted(maps.Keys(r.Judged)) {
		broken := slices.DeleteFunc(slices.Clone(r.Violations), func(v Violation) bool { return v.Rule != rule })
		fmt.Fprintf(&out, "%-50s %7d judged %5d broken\n", rule, r.Judged[rule], len(broken))
		for _, v := range broken[:min(shown, len(broken))] {
			fmt.Fprintf(&out, "    %s\n", v.Evidence)
		}
	}
	return out.String()
}
