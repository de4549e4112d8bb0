package check

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// never is later than any event.
var never = time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)

// Faults of a device, by what they may cost.
var (
	newDisk   = []record.FaultKind{record.OldDisk, record.EmptyDisk, record.LostPart}
	powerCuts = []record.FaultKind{record.PowerCut, record.DeadDisk}
	lostIndex = []record.FaultKind{record.OldIndex, record.NoIndex, record.RotIndex}
	// A device knows when its disk is empty, and so that is not among these.
	oldFiles  = slices.Concat(powerCuts, []record.FaultKind{record.OldDisk, record.LostPart})
	lostBytes = slices.Concat(newDisk, powerCuts)
	setBack   = slices.Concat(lostBytes, lostIndex)
	crashes   = slices.Concat(setBack, []record.FaultKind{record.Kill, record.Died})
	halts     = slices.Concat(crashes, []record.FaultKind{record.Pause, record.Throttle, record.Starved})
	delays    = slices.Concat(halts, []record.FaultKind{record.CutOff, record.Partition, record.FullDisk, record.Narrow})
)

// event prints as evidence.
type event struct{ record.Event }

func (e *event) String() string {
	const clock = "15:04:05.000"
	head := fmt.Sprintf("%s %s-%s", e.Node, e.Start.UTC().Format(clock), e.End.UTC().Format(clock))
	switch {
	case e.Save != nil:
		return fmt.Sprintf("[%s %s %s id=%016x fsync=%t base=%q result=%q %s]",
			head, e.Save.Pattern, e.Save.Path, e.Save.ID, e.Save.Fsync, e.Save.Base, e.Save.Result, e.Err)
	case e.Read != nil:
		return fmt.Sprintf("[%s read %s %q %s]", head, e.Read.Path, e.Read.Shape, e.Err)
	case e.Fault != nil:
		return fmt.Sprintf("[%s %s %s %s]", head, e.Fault.Kind, e.Fault.Detail, e.Err)
	case e.Claim != nil:
		return fmt.Sprintf("[%s %s: want %q, got %q %s]", head, e.Claim.What, e.Claim.Want, e.Claim.Got, e.Err)
	case e.Command != nil:
		return fmt.Sprintf("[%s vouch %s %s%s %s]", head, e.Command.Name, e.Command.Path, e.Command.Revision, e.Err[strings.LastIndexByte(e.Err, '\n')+1:])
	}
	return "[" + head + "]"
}

func (e *event) succeeded() bool { return e.Err == "" && e.End.Before(never) }

func (e *event) overlaps(from, to time.Time) bool { return !e.Start.After(to) && !e.End.Before(from) }

// zone is that of a fault's server.
func (e *event) zone() string { return cmp.Or(e.Fault.Zone, e.Node) }

// facts is the record, sorted by kind. Each list is in order of starting time.
type facts struct {
	saves, reads, faults, finals []*event
	claims                       []*event
	exits                        map[uint64]time.Time // by program
	office                       *event               // its final state
	commands                     map[string][]*event  // by name
	waits                        map[string][]*event  // the successful ones, by device
	faultsOf                     map[string][]*event  // by node
	family                       map[string][]*event  // saves, by family
	author                       map[content.Shape]*event
}

func (c *checker) gather(events []record.Event) {
	c.facts = facts{
		commands: map[string][]*event{}, waits: map[string][]*event{}, faultsOf: map[string][]*event{},
		family: map[string][]*event{}, author: map[content.Shape]*event{}, exits: map[uint64]time.Time{},
	}
	for _, recorded := range events {
		e := &event{recorded}
		if e.End.IsZero() {
			e.End = never
		}
		switch {
		case e.Save != nil:
			c.addSave(e)
		case e.Read != nil:
			c.reads = append(c.reads, e)
			c.Happened["reads"]++
		case e.Fault != nil:
			c.addFault(e)
		case e.Exit != nil:
			c.exits[e.Exit.Program] = e.Start
		case e.Claim != nil:
			c.claims = append(c.claims, e)
		case e.Final != nil && e.Node == record.Office:
			c.office = e
		case e.Final != nil:
			c.finals = append(c.finals, e)
			c.Happened["MiB from neighbours"] += e.Final.Status.Received.Site >> 20
		case e.Command != nil:
			c.commands[e.Command.Name] = append(c.commands[e.Command.Name], e)
			if e.succeeded() {
				c.Happened["vouch "+e.Command.Name]++
				if e.Command.Name == "wait" {
					c.waits[e.Node] = append(c.waits[e.Node], e)
				}
			}
		}
	}
	// What a power cut interrupted is over once the node is back.
	for _, e := range slices.Concat(c.faults, c.saves) {
		for _, cut := range c.faultsOf[e.Node] {
			if e.End.Equal(never) && slices.Contains(crashes, cut.Fault.Kind) && cut.End.After(e.Start) && cut.End.Before(never) {
				e.End = cut.End
				if e.Save != nil {
					e.Err = "interrupted"
				}
			}
		}
	}
}

func (c *checker) addSave(e *event) {
	c.saves = append(c.saves, e)
	family := record.Family(e.Save.Path)
	c.family[family] = append(c.family[family], e)
	if e.Save.Killed {
		c.Happened["killed writers"]++
		return
	}
	c.Happened["saves"]++
	if e.Save.Result != content.Absent {
		c.author[e.Save.Result] = e
	}
}

func (c *checker) addFault(e *event) {
	c.faults = append(c.faults, e)
	c.faultsOf[e.Node] = append(c.faultsOf[e.Node], e)
	switch {
	case e.Fault.Detail == record.WholeZone:
		c.Happened["zone "+e.Fault.Zone+" "+string(e.Fault.Kind)]++
	case e.Fault.Server || e.Fault.Kind == record.Join || e.Fault.Kind == record.Retire:
		c.Happened["server "+string(e.Fault.Kind)]++
	default:
		c.Happened["device "+string(e.Fault.Kind)]++
	}
}

// long reports whether the run was a long one, to which more rules apply.
func (f *facts) long() bool { return f.finals[0].Final.Long }

// struck reports whether one of kinds was in force on node at some time between from and to.
func (f *facts) struck(node string, kinds []record.FaultKind, from, to time.Time) bool {
	return slices.ContainsFunc(f.faultsOf[node], func(e *event) bool {
		return e.overlaps(from, to) && slices.Contains(kinds, e.Fault.Kind)
	})
}

// rotted reports whether a bit was flipped in name's family on node between from and to.
func (f *facts) rotted(node, name string, from, to time.Time) bool {
	return slices.ContainsFunc(f.faultsOf[node], func(e *event) bool {
		return e.Fault.Kind == record.Rot && e.overlaps(from, to) && record.Family(e.Fault.Path) == record.Family(name)
	})
}

// withinAssumptions reports whether at most one server, or one zone, was out at a time
// between from and to, and every server's machine kept up.
func (f *facts) withinAssumptions(from, to time.Time) bool {
	var out []*event
	for _, e := range f.faults {
		if !e.Fault.Server || !e.overlaps(from, to) {
			continue
		}
		if e.Fault.Kind == record.Starved || slices.ContainsFunc(out, func(o *event) bool { return o.zone() != e.zone() && o.overlaps(e.Start, e.End) }) {
			return false
		}
		out = append(out, e)
	}
	return true
}

// undisturbed reports whether the ten seconds applied to node from then until e ended.
func (f *facts) undisturbed(e *event, from time.Time) bool {
	return !f.struck(e.Node, delays, from, e.End) && f.withinAssumptions(from, e.End)
}

// settled is when a wait first vouched for all that node had finished by t.
func (f *facts) settled(node string, t time.Time) time.Time {
	first := never
	for _, wait := range f.waits[node] {
		if wait.Start.After(t) && wait.End.Before(first) {
			first = wait.End
		}
	}
	return first
}

// lastWait is the start of the latest wait on node that had returned by t.
func (f *facts) lastWait(node string, t time.Time) (start time.Time) {
	for _, wait := range f.waits[node] {
		if wait.End.Before(t) {
			start = wait.Start
		}
	}
	return start
}

func (c *checker) checkNodes() {
	for _, e := range c.faults {
		// A process may give up on a disk that fails every call.
		if e.Fault.Kind != record.Died || !c.struck(e.Node, []record.FaultKind{record.DeadDisk}, e.Start, e.End) {
			c.demand(Recovers, e.Fault.Kind != record.Died && e.succeeded(), "%v", e)
		}
	}
}
