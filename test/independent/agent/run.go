// Package agent runs one node of a cluster, injects its faults and, on a
// device, plays its users. Agents never talk to each other: they share a seed
// and a starting time, from which each works out the same timetable.
package agent

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"vouch/test/independent/record"
)

// Layout is the plan of a run. Each node has a machine to itself.
type Layout struct {
	Admin            string
	Data             string   // on each machine, the disk that can fill up and lose power
	Servers, Devices []Node   // the first device only reads, and the second meets no fault
	Spare            Node     // adds servers and retires them
	Office           Node     // plays the stories
	Zones            []string // the servers of each role are dealt into these, if there are any
	// Lab machines are namespaces, whose agents cut their own network and power.
	Lab bool
}

// Nodes lists every node.
func (l Layout) Nodes() []Node { return slices.Concat(l.Servers, l.Devices, []Node{l.Spare, l.Office}) }

// Node is a server or a device.
type Node struct {
	Name, Host       string
	Argv             []string
	Role, Dir, Ready string
	Zone             string // empty for a server that is a zone of its own
	State, Mount     string
}

// NewDevice is a device with its state under data, and its mount under mounts.
func NewDevice(program, name, data, mounts string) Node {
	state := filepath.Join(data, name)
	return Node{Name: name, State: state, Mount: filepath.Join(mounts, name), Argv: []string{program, "device", "--state", state}}
}

// Run is what all agents of one run agree on.
type Run struct {
	Layout   string // the file
	Records  string // the directory for records and logs
	Seed     uint64
	Start    time.Time
	Duration time.Duration
	Pace     time.Duration // an application's mean rest between saves
	// Often makes rare combinations common: these faults are preferred, and every device fails in every slot.
	Often []record.FaultKind
	// Vault gives the cluster one. That would hide a lost block, so it is not the default.
	Vault bool
	Vast  bool // also plays story.Vast, which takes minutes
}

// Long reports whether the run also plays what CI has no time for.
func (r Run) Long() bool { return r.Duration > time.Minute }

// Drawn lists the faults that can be wanted often.
var Drawn = []record.FaultKind{
	record.Kill, record.Pause, record.Throttle, record.CutOff, record.Partition, record.Narrow, record.PowerCut, record.DeadDisk, record.FullDisk,
	record.Rot, record.OldDisk, record.EmptyDisk, record.LostPart, record.OldIndex, record.NoIndex, record.RotIndex,
}

// draw picks one of kinds, and mostly one that is wanted often if there is any.
func (r Run) draw(dice *rand.Rand, kinds ...record.FaultKind) record.FaultKind {
	wanted := slices.DeleteFunc(slices.Clone(kinds), func(kind record.FaultKind) bool { return !slices.Contains(r.Often, kind) })
	if len(wanted) > 0 && dice.IntN(4) > 0 {
		return pick(dice, wanted...)
	}
	return pick(dice, kinds...)
}

// agent is what the agents of servers and devices share.
type agent struct {
	Run
	layout  Layout
	node    Node
	rec     *record.Writer
	process *process
}

// ReadLayout reads a layout file.
func ReadLayout(name string) (layout Layout, err error) {
	data, err := os.ReadFile(name)
	if err != nil {
		return layout, err
	}
	return layout, json.Unmarshal(data, &layout)
}

// Play runs the named node: a server until ctx ends, and any other until it has
// finished. Called again after a power cut, it carries on.
func (r Run) Play(ctx context.Context, name string) (err error) {
	a := &agent{Run: r}
	if a.layout, err = ReadLayout(r.Layout); err != nil {
		return err
	}
	for _, node := range a.layout.Nodes() {
		if node.Name == name {
			a.node = node
		}
	}
	if a.node.Name == "" {
		return fmt.Errorf("%s has no node %q", r.Layout, name)
	}
	if a.rec, err = record.Open(a.recordFile(), name); err != nil {
		return err
	}
	earlier, err := record.Load(a.recordFile())
	if err != nil {
		return err
	}
	booted := func() {}
	if len(earlier) > 0 {
		cut := record.Event{Start: earlier[len(earlier)-1].Start.Add(1), Fault: a.fault(record.PowerCut)}
		a.rec.Add(cut)
		booted = func() { a.rec.Finish(cut, nil) }
	}
	if a.layout.Lab {
		err = a.makeDisk()
	} else if len(earlier) > 0 {
		// The power may have gone while the disk was full.
		err = os.RemoveAll(filepath.Join(a.layout.Data, ballast))
	}
	if err != nil {
		return err
	}
	a.process = a.newProcess(a.node)
	go a.beat(ctx)
	switch {
	case a.node.Role != "":
		return a.playServer(ctx, booted)
	case name == a.layout.Spare.Name:
		return a.playSpare(ctx)
	case name == a.layout.Office.Name:
		return a.playOffice(ctx)
	}
	return (&device{agent: a}).play(ctx, booted)
}

func (a *agent) newProcess(node Node) *process {
	return &process{argv: node.Argv, mount: node.Mount, log: filepath.Join(a.Records, node.Name+".log"), died: func(err error) {
		a.rec.Finish(record.Event{Start: time.Now(), Fault: a.fault(record.Died)}, err)
	}}
}

func (a *agent) recordFile() string { return filepath.Join(a.Records, a.node.Name+".jsonl") }

func (a *agent) fault(kind record.FaultKind) *record.Fault {
	return &record.Fault{Kind: kind, Server: a.node.Role != "", Zone: a.node.Zone}
}

// during records a fault around inject, which returns once the node serves again.
func (a *agent) during(fault *record.Fault, inject func() error) error {
	e := record.Event{Start: time.Now(), Fault: fault}
	a.rec.Add(e)
	err := inject()
	a.rec.Finish(e, err)
	return err
}

// beat dates a power cut, and notices a machine too busy to be timed.
func (a *agent) beat(ctx context.Context) {
	const every = 250 * time.Millisecond
	for e := (record.Event{Start: time.Now()}); sleep(ctx, every); e = (record.Event{Start: time.Now()}) {
		if time.Since(e.Start) > every+time.Second {
			e.Fault = a.fault(record.Starved)
		}
		a.rec.Finish(e, nil)
	}
}

// slots calls turn at the start of each slot in the timetable, and says whether it is this
// node's. Nodes take turns in an order that is shuffled for each round.
func (a *agent) slots(ctx context.Context, nodes []Node, length time.Duration, turn func(slot) error) error {
	var order []int
	for n := range int(a.Duration / length) {
		dice := rand.New(rand.NewPCG(a.Seed, uint64(n)<<40+uint64(length)))
		if n%len(nodes) == 0 {
			order = dice.Perm(len(nodes))
		}
		start := a.Start.Add(time.Duration(n) * length)
		if time.Since(start) > length/2 {
			continue
		}
		if !sleep(ctx, time.Until(start)) {
			return nil
		}
		if err := turn(slot{n, nodes[order[n%len(nodes)]].Name == a.node.Name, dice, start.Add(length)}); err != nil {
			return err
		}
	}
	return nil
}

type slot struct {
	number int
	mine   bool
	dice   *rand.Rand
	end    time.Time
}

// sleep reports whether ctx lasted for d.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// patience is how long a node may take to recover before it counts as stuck.
const patience = 3 * time.Minute

// eventually retries try until it succeeds or patience runs out.
func eventually(ctx context.Context, what string, try func() error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		err := try()
		if err == nil {
			return nil
		}
		if !sleep(ctx, 100*time.Millisecond) {
			return fmt.Errorf("waiting for %s: %w", what, err)
		}
	}
}

func pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }

func upTo(dice *rand.Rand, d time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(d)))
}
