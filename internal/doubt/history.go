package doubt

import (
	"bytes"
	"iter"

	"vouch/internal/wire"
)

// A shard replays its log through these rules, so a change to them needs a new format.

// Lookback is how many of a file's revisions are searched for another device's save.
const Lookback = 32

// Settles reports whether what a device has said is a person's word that the content may stand.
func Settles(said *wire.Doubt) bool { return said != nil && said.Reason == "" && !said.Unread }

// OnSave returns the mark on a device's new content, or nil. latest lists the file's revisions from previous backwards.
// A device's own later saves do not settle its having replaced a colleague's, who may not have heard of that yet.
func OnSave(said *wire.Doubt, device string, previous *wire.Revision, latest iter.Seq[*wire.Revision]) *wire.Doubt {
	had := previous.GetDoubt()
	stands := had.GetUnread() && had.Author == device
	if Settles(said) || said == nil && !stands {
		return nil
	}
	mark := With(nil, said.GetReason())
	if mark.Author = device; stands {
		mark.Unread, mark.Replaced, mark.Before = true, had.Replaced, had.Before
		return mark
	}
	colleague, wasTold := lastColleague(device, latest)
	mark.Unread, mark.Replaced = said.Unread && colleague != "" && !wasTold, colleague
	switch {
	case mark.Unread:
		mark.Before = previous.Id
	case mark.Reason == "":
		return nil
	default:
		mark.Before = lastSound(previous)
	}
	return mark
}

// Later returns the mark on a file's newest revision once a device has given its reasons anew. latest begins with head.
func Later(said *wire.Doubt, device string, head *wire.Revision, latest iter.Seq[*wire.Revision]) *wire.Doubt {
	switch {
	case Settles(said):
		return nil
	case said.Reason != "":
	case head.Doubt.GetAuthor() != device:
		return head.Doubt
	case !head.Doubt.Unread:
		return nil
	}
	mark := With(nil, said.Reason)
	if had := head.Doubt; had != nil {
		mark.Unread, mark.Author, mark.Replaced, mark.Before = had.Unread, had.Author, had.Replaced, had.Before
		return mark
	}
	mark.Author = device
	mark.Replaced, _ = lastColleague(device, latest)
	for r := range latest {
		if !bytes.Equal(r.ContentId, head.ContentId) && !r.Content.EqualVT(head.Content) {
			mark.Before = lastSound(r)
			break
		}
	}
	return mark
}

// lastColleague returns the last other device to have saved a file, and whether a mark has told it of losing that save.
func lastColleague(device string, latest iter.Seq[*wire.Revision]) (colleague string, wasTold bool) {
	for r := range latest {
		if r.WroteContent() && r.Device != device {
			return r.Device, wasTold
		}
		wasTold = wasTold || r.Doubt.GetUnread() && r.Doubt.Author == device
	}
	return "", wasTold
}

// lastSound returns the id of a revision, which may be nil, or that of the last before it whose content is not doubted.
func lastSound(r *wire.Revision) []byte {
	if r.GetDeleted() {
		return nil
	} else if r.GetDoubt().GetReason() != "" {
		return r.Doubt.Before
	}
	return r.GetId()
}
