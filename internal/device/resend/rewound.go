package resend

import "vouch/internal/wire"

// An administrator's rewind has no device to send it again, and no member may: it cannot know what followed.
// The administrator repeats it, and work that was built on the first then counts as built on the second.

// Rewound adds an administrator's revision to what is known of those. It notes only content and moves.
func (w Work) Rewound(before, r *wire.Revision) Work {
	if r.Deleted {
		return Work{}
	}
	if w.Seq, w.TimeNs = r.Seq, r.TimeNs; r.WroteContent() {
		w.Content = contentSum(r)
	}
	if !alive(before) || !before.Place.EqualVT(r.Place) {
		w.Place = sum(r.Place)
	}
	return w
}

// repeatsRewind reports an administrator's revision that leaves the file as a lost one did.
func (f *File) repeatsRewind(r *wire.Revision) bool {
	if f.Parting == 0 || f.Rewound.Seq < f.Parting || !r.ByAdministrator() || r.Deleted || f.base == nil {
		return false
	}
	return (contentSum(r) == f.Rewound.Content || contentSum(r) == contentSum(f.base)) && (f.Rewound.Took(r.Place) || r.Place.EqualVT(f.base.Place))
}
