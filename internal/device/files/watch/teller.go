package watch

import (
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// Core is what a Teller needs of the device. It is locked throughout.
type Core interface {
	// Peek returns an entry as of the last transaction, or nil.
	Peek(tree.Key) *entry.Entry
	// Contents lists what is in a directory, and then what has left it without an op saying so yet.
	Contents(directory tree.Key) []tree.File
	IsQueued(tree.Key) bool
	// AwaitCalls keeps later lines back until the kernel has finished the calls under way in a directory.
	AwaitCalls(directory tree.Key)
}

// Teller turns changes of entries into lines. The core's lock guards it.
type Teller struct {
	core   Core
	device string
	user   func() string
	queues []*Queue
	states map[tree.Key]State // Of the entries that this transaction has saved, or found a path through.
}

// NewTeller takes the device's own name, and its person's.
func NewTeller(core Core, device string, user func() string) *Teller {
	return &Teller{core: core, device: device, user: user, states: map[tree.Key]State{}}
}

// Add gives a queue every later change.
func (t *Teller) Add(queue *Queue) { t.queues = append(t.queues, queue) }

// Remove undoes Add.
func (t *Teller) Remove(queue *Queue) {
	t.queues = slices.DeleteFunc(t.queues, func(q *Queue) bool { return q == queue })
}

// EndTransaction must follow each one.
func (t *Teller) EndTransaction() {
	if len(t.states) > 0 {
		t.states = map[tree.Key]State{}
	}
}

// told returns an entry as the lines so far have left it.
func (t *Teller) told(k tree.Key) State {
	state, known := t.states[k]
	if !known {
		state = StateOf(t.core.Peek(k))
		t.states[k] = state
	}
	return state
}

// toldPath is empty for a place that readers do not have, as in a directory that they were told has gone.
func (t *Teller) toldPath(f *tree.Folder, place *wire.Place) string {
	path := ""
	for depth := 0; place != nil && depth <= 2*wire.MaxDepth; depth++ {
		if path = "/" + string(place.Name) + path; place.Directory == wire.RootDirectory {
			return f.Name + path
		}
		place = t.told(f.Key(place.Directory)).Whereabouts()
	}
	return ""
}

// Saved must hear of every change to an entry, in the order in which they were made. A quiet one is no news.
func (t *Teller) Saved(e tree.File, isQuiet bool) {
	if len(t.queues) == 0 || e.IsRoot() {
		return
	}
	before, after := t.told(e.Key), StateOf(e.Entry)
	verbs := Between(before, after, e.Kind)
	if len(verbs) == 0 || isQuiet {
		if !after.isHollow || after.Place == nil { // It gets its last save back, which is no change.
			t.states[e.Key] = after
		}
		return
	}
	from := t.toldPath(e.Folder, before.Place)
	t.states[e.Key] = after
	to := t.toldPath(e.Folder, after.Place)
	for _, change := range Lines(verbs, from, to, e.Kind) {
		t.tell(e, change)
		if change.Verb == Mkdir && (before.Place != nil || before.Whereabouts() == nil) {
			t.tellContents(e.Key, to)
		}
	}
}

// tellContents lists what a directory brings with it from outside the readers' list.
func (t *Teller) tellContents(directory tree.Key, path string) {
	for _, child := range t.core.Contents(directory) {
		if place := t.told(child.Key).Place; place != nil && place.Directory == directory.ID {
			change := Arrival(path+"/"+string(place.Name), child.Kind)
			if t.tell(child, change); child.Kind == wire.Kind_DIRECTORY {
				t.tellContents(child.Key, change.Path)
			}
		}
	}
}

func (t *Teller) tell(e tree.File, change Change) {
	if change.User, change.Device = Author(e.Entry, change.Verb); change.Verb != Delete {
		change.Doubt = doubt.Words(e.Doubt())
	}
	if t.core.IsQueued(e.Key) { // An entry with ops does not follow the servers.
		change.User, change.Device = t.user(), t.device
		t.core.AwaitCalls(e.Folder.Key(e.Place.GetDirectory()))
	}
	for _, queue := range t.queues {
		queue.Add(change)
	}
}

// Succeed has an entry that is about to take another's place go on as that one, so that neither gets a line.
func (t *Teller) Succeed(survivor, other tree.Key) {
	if len(t.queues) > 0 && t.told(survivor).Whereabouts() == nil {
		state := t.told(other)
		t.states[survivor] = state
		state.Succeeded = true
		t.states[other] = state
	}
}

// FolderRenamed tells of that as of any directory's move.
func (t *Teller) FolderRenamed(from, to string) {
	for _, queue := range t.queues {
		queue.Add(Change{Verb: Move, Path: to, From: from, Kind: wire.Kind_DIRECTORY})
	}
}
