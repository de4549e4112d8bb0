package files

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// undoneName lists, until the person deletes it, the changes that a lost index undid and that
// left no bytes for the quarantine. Each line is a quoted path, a colon and what was done.
const (
	undoneName    = "undone.txt"
	maxQuestioned = 16 // Ops asked about at once.
)

// unsentSave is content that a file was given here, and that the servers never heard of in that save.
type unsentSave struct {
	content contentKey
	name    string
}

// findUndone learns which waiting ops were lost with the index. It tells the
// person of each, or has its save quarantined whatever revision that equals.
func (r *rebuilder) findUndone() error {
	lost, err := r.lostOps()
	if err != nil || len(lost) == 0 {
		return err
	}
	told, err := r.readLines(undoneName)
	if err != nil {
		return err
	}
	known := map[string]bool{}
	for _, line := range told {
		known[string(line)] = true
	}
	var lines [][]byte
	top := path.Base(r.top())
	for _, w := range lost {
		if w.Kind == wire.Kind_FILE && (w.Verb == wire.Op_CREATE || w.Verb == wire.Op_WRITE) {
			r.unsent[unsentSave{w.content(), path.Base(string(w.Path))}] = true
		} else if line := fmt.Sprintf("%q: %s", top+"/"+string(w.Path), w.deed(top)); !known[line] {
			lines, known[line] = append(lines, []byte(line)), true
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return r.appendLines(undoneName, lines)
}

// lostOps returns the listed ops that are not queued, were never committed, and would still change something.
func (r *rebuilder) lostOps() ([]waitingOp, error) {
	listed, err := r.readWaiting(r.folder)
	if len(listed) == 0 || err != nil {
		return nil, err
	}
	queued := map[string]bool{}
	r.locked(func() {
		for _, o := range r.folder.queue {
			queued[string(o.Op.Id)] = true
		}
	})
	var doubtful []waitingOp
	inChunks(r.Core, listed, func(w waitingOp) {
		if !queued[string(w.ID)] && !w.holds(r.localAt(string(w.Path)), r.localAt(string(w.From))) {
			doubtful = append(doubtful, w)
		}
	})
	var group errgroup.Group
	group.SetLimit(maxQuestioned)
	for i, w := range doubtful {
		group.Go(func() error {
			_, err := r.cfg.Remote.History(r.ctx, &wire.HistoryRequest{Folder: w.Folder, Revision: w.ID})
			if rpc.CodeOf(err) == rpc.NotFound {
				return nil
			}
			doubtful[i].ID = nil
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(doubtful, func(w waitingOp) bool { return w.ID == nil }), err
}

func (w waitingOp) content() contentKey { return contentKey{w.Size, wire.Hash(w.Hashes)} }

// holds reports whether the entries at an op's paths are as it would have left them.
func (w waitingOp) holds(at, from *file) bool {
	switch w.Verb {
	case wire.Op_DELETE:
		return at == nil
	case wire.Op_MOVE:
		return at != nil && from == nil
	case wire.Op_CREATE, wire.Op_WRITE:
		return at != nil && at.Kind == w.Kind && at.Saved != nil &&
			keyOf(at.Saved.Content) == w.content() && string(at.Saved.Content.GetLinkTarget()) == string(w.Target)
	default:
		return at == nil
	}
}

func (w waitingOp) deed(folder string) string {
	switch {
	case w.Verb == wire.Op_DELETE:
		return "it was deleted"
	case w.Verb == wire.Op_MOVE:
		return fmt.Sprintf("it was moved here from %q", folder+"/"+string(w.From))
	case w.Verb == wire.Op_SET_ATTRIBUTES:
		return "its permissions, time or attributes were changed"
	case w.Kind == wire.Kind_SYMLINK:
		return fmt.Sprintf("it was made a link to %q", w.Target)
	default:
		return "this directory was made"
	}
}

// undone runs with the core unlocked.
func (c *Core) undone() (problems []Problem) {
	lines, _ := c.readLines(undoneName) // A disk that cannot be read is reported by itself.
	for _, line := range lines[:min(len(lines), maxProblems)] {
		quoted, _ := strconv.QuotedPrefix(string(line))
		name, _ := strconv.Unquote(quoted)
		problems = append(problems, Problem{name, fmt.Sprintf(
			"%s, but the index was lost before that was sent, so it is undone. Do it again if need be. Deleting %s, which lists all %d, ends this notice",
			strings.TrimPrefix(string(line[len(quoted):]), ": "), c.cfg.Disk.Path(undoneName), len(lines))})
	}
	return problems
}
