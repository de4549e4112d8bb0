package losthistory

import (
	"slices"

	"vouch/internal/access"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A browser keeps nothing, so every writer that has an upload whole answers for it as for its own save.

// uploadKey is where a browser's last upload to a file is kept, beside this device's work.
func (k *Keeper) uploadKey(file tree.Key) []byte {
	return k.cfg.Tables.Work.In(file.Folder, file.ID, 1)
}

// answeredFor returns this device's work on a file, with the upload that the file still holds, if the device can send that.
func (c *Crossing) answeredFor(file tree.Key) resend.Work {
	own, row := c.WorkOn(file), c.cfg.Index.Get(c.uploadKey(file))
	if row == nil || !c.Folder.Writer {
		return own
	}
	upload, e := resend.Decode(row), c.core.Get(file)
	if e.Entry == nil || !e.Alive() || !upload.Wrote(e.Remote.Content) || !e.IsDir() && (e.Saved == nil || e.Saved.Partial || !upload.Wrote(e.Saved.Content)) {
		return own
	}
	// The servers weigh a rewind of one device's work only against that device.
	if slices.ContainsFunc(c.first.Undoings, func(u *wire.Undoing) bool { return access.IsLogin(u.Device) && upload.UndoneBy(u, file.ID) }) {
		return own
	}
	return own.With(upload, c.cfg.Device)
}
