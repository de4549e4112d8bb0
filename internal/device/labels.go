package device

import (
	"context"
	"fmt"

	"vouch/internal/device/files/intake"
	"vouch/internal/device/files/past"
	"vouch/internal/device/front/socket"
	"vouch/internal/label"
	"vouch/internal/wire"
)

// LabelRequest adds or removes one of a folder's labels.
type LabelRequest struct {
	Folder, Name string
	Remove       bool
}

// The calls of `vouch label`.
const (
	CallLabel  socket.Call[LabelRequest, socket.None] = "label"
	CallLabels socket.Call[string, []label.Row]       = "labels"
)

// throughIntake is the core, but for the calls that the intake has.
type throughIntake struct {
	*intake.Intake
	beneath
}

type beneath struct{ past.Core }

func (d *Device) openPast() {
	var core past.Core = d.core
	if d.intake != nil {
		core = throughIntake{d.intake, beneath{core}}
	}
	d.past = past.New(past.Config{
		Core: core, Servers: d.syncer, Local: d.core.BlockOfFile, Opened: d.downloads.Fetched, FirstNumber: d.mount.FirstNumber(),
		Folder: func(name string) uint64 {
			at, _ := d.locate(name)
			return at.folder
		},
	})
}

func (d *Device) serveLabels(mux socket.Mux) {
	order(d, mux, CallLabel, d.changeLabel)
	query(d, mux, CallLabels, func(ctx context.Context, path string, _ *socket.Stream) ([]label.Row, error) {
		at, err := d.locateFolder(path)
		if err != nil {
			return nil, err
		}
		labels, err := d.syncer.Labels(ctx, &wire.LabelsRequest{Folder: at.folder})
		return label.Rows(labels), err
	})
}

func (d *Device) locateFolder(path string) (location, error) {
	at, err := d.locate(path)
	if err == nil && len(at.rest) > 0 {
		err = fmt.Errorf("a label is of a whole folder: name %s itself", at.folderName)
	}
	return at, err
}

// changeLabel sends the device's saves first, so that a new label has what its author sees.
func (d *Device) changeLabel(ctx context.Context, request LabelRequest, _ *socket.Stream) error {
	at, err := d.locateFolder(request.Folder)
	if err != nil {
		return err
	}
	if !request.Remove {
		if _, err := d.syncer.Heads(ctx, &wire.HeadsRequest{Folders: []uint64{at.folder}}); err != nil { // Offline, the saves would never leave.
			return err
		} else if err := d.sendFirst(ctx, at); err != nil {
			return err
		}
	}
	return d.syncer.Label(ctx, &wire.LabelRequest{Folder: at.folder, Name: request.Name, Remove: request.Remove})
}
