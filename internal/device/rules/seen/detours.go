package seen

import "slices"

// A colleague can put another file behind a program's path without touching either file: by moving a
// directory, or by changing a symbolic link. The kernel resolves paths, so the program's record is then of
// another file, or of another path. Such a file counts as the colleague's, whoever wrote it.
// A link that is changed on this device leads a program on likewise, but only a colleague's content counts behind that.

const (
	// maxLinkedPaths is how many paths are remembered to be reached in another way, and maxWays in how many each.
	maxLinkedPaths = 16384
	maxWays        = 16
)

// Way is a path by which a program may have known what is now at another, if it knew it before a time.
type Way struct {
	Path  uint64
	Until int64
	IsOwn bool // It goes by a link that was changed on this device.
}

// LinkCame hears that sync has put a symbolic link at a path. What led there now leads to its target.
func (t *Table) LinkCame(path, target uint64) { t.noteWay(target, Way{Path: path, Until: t.now()}) }

// LinkLeft hears that sync has taken one away. What led to its target now leads to whatever comes to its path.
func (t *Table) LinkLeft(path, target uint64) {
	t.noteWay(target, Way{Path: path})
	t.noteWay(path, Way{Path: target, Until: t.now()})
}

// OwnLinkCame is LinkCame for a program's doing.
func (t *Table) OwnLinkCame(path, target uint64) { t.noteWay(target, Way{path, t.now(), true}) }

// OwnLinkLeft is LinkLeft for a program's doing. The way by that link stays, since the same call may destroy its target.
func (t *Table) OwnLinkLeft(path, target uint64) { t.noteWay(path, Way{target, t.now(), true}) }

func (t *Table) noteWay(to uint64, way Way) {
	t.setWay(to, way)
	t.log(wayEntry(to, way))
}

// setWay drops a way that has no time.
func (t *Table) setWay(to uint64, way Way) {
	ways, _ := t.ways.Peek(to)
	if ways = slices.DeleteFunc(ways, func(old Way) bool { return old.Path == way.Path }); way.Until != 0 {
		ways = append(ways[max(0, len(ways)+1-maxWays):], way)
	}
	if t.ways.Remove(to); len(ways) > 0 {
		t.ways.Add(to, ways)
	}
}

// Widen adds the ways that lead to any of these, or to those in turn.
func (t *Table) Widen(ways []Way) []Way {
	for i := 0; i < len(ways) && len(ways) < maxWays*maxWays; i++ {
		before, _ := t.ways.Peek(ways[i].Path)
		for _, way := range before {
			if !slices.ContainsFunc(ways, func(have Way) bool { return have.Path == way.Path }) {
				ways = append(ways, Way{way.Path, min(way.Until, ways[i].Until), way.IsOwn || ways[i].IsOwn})
			}
		}
	}
	return ways
}

// Mistakes reports whether p takes the target for another file, which it knew by one of these ways. If so,
// what it knew of that one holds for the target from now on. By a way of this device's own it does too, but that is not reported.
func (p *Program) Mistakes(t Target, ways []Way) bool {
	for _, way := range ways {
		if way.Path != t.Path && p.Knows(t) || way.IsOwn && t.Theirs == 0 {
			continue
		}
		informant, _ := p.informant(Target{Path: way.Path})
		if informant == nil {
			continue
		}
		d := informant.byPath[way.Path]
		if d == nil || d.File == t.File || d.Content == t.Content {
			continue
		}
		if d.since < way.Until || way.Path != t.Path && d.first < way.Until { // Using a link's old target does not show that the link has changed.
			informant.put(t, d.Record)
			return !way.IsOwn
		}
	}
	return false
}
