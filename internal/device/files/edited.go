package files

import (
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
)

// leaveEditedBodies gives a body of its own to each unsent save that the index names, if
// a save that it forgot has edited the old one. What has been sent is fetched instead.
func (r *rebuilder) leaveEditedBodies() error {
	var overtaken []*tracked
	r.locked(func() {
		for _, t := range r.tracked {
			if len(t.holders) == 1 && t.holders[0].folder == r.folder && t.applied && r.edited[uint64(t.version.Manifest().Body)] {
				overtaken = append(overtaken, t)
			}
		}
	})
	for _, t := range overtaken {
		if err := r.leaveBody(t); err != nil {
			return err
		}
	}
	return nil
}

func (r *rebuilder) leaveBody(t *tracked) error {
	holder := func() *file {
		if len(t.holders) == 1 && !t.retired {
			if e := r.get(t.holders[0]); e.Saved.GetVersion() == uint64(t.version.ID()) && !e.Saved.Partial {
				return e
			}
		}
		return nil
	}
	var version *content.Version
	r.locked(func() {
		if holder() != nil {
			version = t.version.Retain()
		}
	})
	if version == nil {
		return nil
	}
	defer version.Close()
	body, err := version.CopyOut()
	r.locked(func() {
		if e := holder(); e != nil && body != 0 && err == nil {
			r.changeBody(e, &entry.Stored{Body: uint64(body), Record: e.Saved.Record})
		}
	})
	return err
}
