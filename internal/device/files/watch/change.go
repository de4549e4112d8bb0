// Package watch turns what happens to a device's files into lines for pipelines, and queues those for each reader.
package watch

import (
	"bytes"
	"cmp"

	"vouch/internal/device/rules/entry"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// Verb is a kind of change. The words are part of the command's output.
type Verb string

// The verbs.
const (
	Write      Verb = "write"
	Mkdir      Verb = "mkdir"
	Move       Verb = "move"
	Delete     Verb = "delete"
	Attributes Verb = "attributes"
)

// Change is one line. Paths start with the folder's name.
type Change struct {
	Verb       Verb
	Path, From string
	Kind       wire.Kind
	Device     string // Empty if it is not known.
	User       string // Or if that is nobody's.
	Doubt      string // Why the file's content may be wrong, if it is marked.
}

// State is an entry as it is both shown here and known to the servers, or about to be. So the steps of a
// local save make the one line that they make on every other device, and files that stay here make none.
type State struct {
	Place *wire.Place // Nil if it is not synced.
	// Succeeded says that another entry goes on in its place.
	Succeeded bool

	parent                   []byte
	content                  *wire.Content
	attributes               *wire.Attributes
	unsent, attributesUnsent bool
	here                     *wire.Place
	doubt                    string
	ignored                  bool
	isHollow                 bool // It has given its bytes to a twin that stays here, and is about to be deleted.
	isCurrent                bool // It has the content of the newest known revision.
}

// Whereabouts is the place through which the paths beneath a directory run.
func (s State) Whereabouts() *wire.Place { return cmp.Or(s.Place, s.here) }

// StateOf takes nil for an entry that does not exist.
func StateOf(e *entry.Entry) State {
	return State{
		Place: e.GetAgreed().GetPlace(), parent: e.GetAgreed().GetParent(),
		content: e.GetSaved().GetContent(), attributes: e.GetSaved().GetAttributes(),
		unsent: e.GetUnsent() != nil, attributesUnsent: e.GetAttributesUnsent(), here: e.GetPlace(),
		ignored: e.GetIgnored(), isHollow: e.GetPlace() == nil && e.GetSaved() == nil,
		doubt: doubt.Words(e.Doubt()), isCurrent: !e.GetRemote().GetDeleted() && entry.SameContent(e.GetSaved().GetContent(), e.GetRemote().GetContent()),
	}
}

// Author returns whose revision a change that sync made has shown. It is nobody's if the entry went back to an earlier one.
func Author(e *entry.Entry, verb Verb) (user, device string) {
	if verb == Delete && e.Alive() || verb == Write && !bytes.Equal(e.Agreed.Parent, e.Remote.GetId()) {
		return "", ""
	}
	return e.Remote.GetUser(), e.Remote.GetDevice()
}

// Between returns what happened to an entry from one state to the next, in order.
func Between(before, after State, kind wire.Kind) (verbs []Verb) {
	switch {
	case after.Place == nil && (before.Place == nil || after.here != nil && !after.ignored || before.Succeeded):
		return nil
	case after.Place == nil:
		return []Verb{Delete}
	case before.Place == nil && kind == wire.Kind_DIRECTORY:
		return []Verb{Mkdir}
	case before.Place == nil:
		return []Verb{Write}
	case !before.Place.EqualVT(after.Place):
		verbs = append(verbs, Move)
	}
	sent := !bytes.Equal(before.parent, after.parent)
	switch {
	case after.unsent || after.attributesUnsent || after.isHollow:
	case kind != wire.Kind_DIRECTORY && (before.unsent && sent || !entry.SameContent(before.content, after.content)):
		verbs = append(verbs, Write)
	case before.attributesUnsent && sent || !entry.SameAttributes(before.attributes, after.attributes) || after.isCurrent && before.doubt != after.doubt:
		verbs = append(verbs, Attributes)
	}
	return verbs
}

// Arrival is the line that adds a path to a reader's list.
func Arrival(path string, kind wire.Kind) Change {
	if kind == wire.Kind_DIRECTORY {
		return Change{Verb: Mkdir, Path: path, Kind: kind}
	}
	return Change{Verb: Write, Path: path, Kind: kind}
}

// Lines words what happened to an entry for readers who had it at one path and must have it at another.
// An empty path is outside their list.
func Lines(verbs []Verb, from, to string, kind wire.Kind) (lines []Change) {
	switch {
	case from == "" && to == "":
		return nil
	case from == "":
		return []Change{Arrival(to, kind)}
	case to == "":
		return []Change{{Verb: Delete, Path: from, Kind: kind}}
	}
	for _, verb := range verbs {
		if verb != Move {
			lines = append(lines, Change{Verb: verb, Path: to, Kind: kind})
		} else if from != to { // Otherwise its directory has merged with another.
			lines = append(lines, Change{Verb: Move, Path: to, From: from, Kind: kind})
		}
	}
	return lines
}
