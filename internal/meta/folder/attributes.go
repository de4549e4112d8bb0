package folder

import (
	"bytes"
	"maps"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// mergeAttributes keeps what others changed unseen by the op's author, wherever the op itself changed nothing.
func (w *writer) mergeAttributes(op *wire.Op, s subject) *wire.Attributes {
	base, isBehind := w.attributesHad(op, s)
	if !isBehind {
		return op.Attributes
	}
	ours, theirs := op.Attributes, s.head.Attributes
	merged := &wire.Attributes{Mode: ours.GetMode(), MtimeNs: ours.GetMtimeNs(), Xattrs: ours.GetXattrs()}
	if ours.GetMode() == base.GetMode() {
		merged.Mode = theirs.GetMode()
	}
	if ours.GetMtimeNs() == base.GetMtimeNs() {
		merged.MtimeNs = theirs.GetMtimeNs()
	}
	if sameXattrs(ours, base) {
		merged.Xattrs = theirs.GetXattrs()
	} else if byName := mergeXattrs(base, ours, theirs); w.format >= formats.AttributeMerge && byName.XattrBytes() <= wire.MaxXattrBytes {
		merged.Xattrs = byName.Xattrs
	}
	return merged
}

// crowdedOut marks a revision whose extended attributes replace others that its author had not seen. History keeps those.
const crowdedOut = "its extended attributes left no room for those that a colleague had just set"

// crowdsOut reports an op that cannot be merged with the extended attributes which it had not seen.
func (w *writer) crowdsOut(op *wire.Op, s subject) bool {
	if w.format < formats.CrowdedXattrs || len(op.Attributes.GetXattrs()) == 0 {
		return false
	}
	base, isBehind := w.attributesHad(op, s)
	return isBehind && mergeXattrs(base, op.Attributes, s.head.Attributes).XattrBytes() > wire.MaxXattrBytes
}

// attributesHad returns the attributes that an op's author began with, unless they are the head's or are not known.
func (w *writer) attributesHad(op *wire.Op, s subject) (_ *wire.Attributes, isBehind bool) {
	if w.format >= formats.AttributeMerge && op.SavedAfter != 0 && op.SavedAfter < w.folder.Head.Seq {
		switch parent := w.memo(op.Parent); {
		case bytes.Equal(op.Parent, s.head.Id) && parent.GetHad() == nil:
		case parent == nil && op.Verb == wire.Op_WRITE: // It has expired. A save is seldom meant to change more than the time.
			return &wire.Attributes{Mode: op.Attributes.GetMode(), Xattrs: op.Attributes.GetXattrs()}, true
		case parent == nil: // Each attribute that it has may be new.
			return nil, true
		case parent.Had != nil && (parent.Dropped || op.SavedAfter < parent.Seq): // Or it was queued behind an op whose result it had not seen.
			return parent.Had, true
		case s.seq == 0 && parent.File == s.file && parent.Result != wire.Outcome_DROPPED && parent.Result != wire.Outcome_REFUSED:
			if entry := kv.Load[wire.LogEntry](w, w.logKey(parent.Seq)); entry.GetRevision().GetFile() == s.file {
				return entry.Revision.Attributes, true
			}
		}
	}
	if s.seq == 0 || s.seq == s.head.Seq {
		return nil, false
	}
	return w.entry(s.seq).Revision.Attributes, true
}

// noteHad has an op's memo keep its author's attributes, if the revision that it became has others.
func (w *writer) noteHad(memo *wire.Memo, had, result *wire.Attributes) *wire.Memo {
	if w.format >= formats.AttributeMerge && !had.EqualVT(result) {
		memo.Had = had
	}
	return memo
}

func sameXattrs(a, b *wire.Attributes) bool {
	return slices.EqualFunc(a.GetXattrs(), b.GetXattrs(), (*wire.Xattr).EqualVT)
}

// mergeXattrs makes to theirs the changes that lead from base to ours.
func mergeXattrs(base, ours, theirs *wire.Attributes) *wire.Attributes {
	before, after, merged := xattrsByName(base), xattrsByName(ours), xattrsByName(theirs)
	maps.DeleteFunc(merged, func(name string, x *wire.Xattr) bool { return after[name] == nil && before[name].EqualVT(x) })
	for name, x := range after {
		if !before[name].EqualVT(x) {
			merged[name] = x
		}
	}
	return &wire.Attributes{Xattrs: slices.SortedFunc(maps.Values(merged), func(a, b *wire.Xattr) int { return bytes.Compare(a.Name, b.Name) })}
}

func xattrsByName(attributes *wire.Attributes) map[string]*wire.Xattr {
	byName := map[string]*wire.Xattr{}
	for _, x := range attributes.GetXattrs() {
		byName[string(x.Name)] = x
	}
	return byName
}

func withMtime(a *wire.Attributes, timeNs int64) *wire.Attributes {
	return &wire.Attributes{Mode: a.GetMode(), MtimeNs: timeNs, Xattrs: a.GetXattrs()}
}
