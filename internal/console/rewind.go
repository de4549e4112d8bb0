package console

import (
	"context"
	"crypto/rand"
	"net/http"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	shownSteps    = 500
	rewindTimeout = time.Hour
)

// preview is kept, so that what gets applied is exactly what was shown.
type preview struct {
	ID, About string
	Folder    *wire.Folder
	Steps     []*wire.RewindStep
}

// Shown returns as many steps as a page can hold.
func (p *preview) Shown() []*wire.RewindStep { return p.Steps[:min(shownSteps, len(p.Steps))] }

func (c *console) previewRewind(ctx context.Context, r *http.Request) (any, error) {
	folder, err := c.admin.Meta.Folder(ctx, r.FormValue("folder"))
	if err != nil {
		return nil, err
	}
	to, err := time.Parse("2006-01-02T15:04:05", r.FormValue("to"))
	if err != nil { // Browsers leave out seconds that are zero.
		to, err = time.Parse("2006-01-02T15:04", r.FormValue("to"))
	}
	if err != nil || to.Year() < 2000 || to.After(time.Now()) {
		return nil, rpc.Errorf(rpc.Invalid, "%q is not a past date and time.", r.FormValue("to"))
	}
	p := &preview{ID: rand.Text(), Folder: folder, About: "to " + to.Format(time.DateTime) + " UTC"}
	device := r.FormValue("device")
	if device != "" {
		p.About += ", undoing only " + device
	}
	if p.Steps, err = c.admin.PlanRewind(ctx, &wire.RewindRequest{Folder: folder.Id, ToTimeNs: to.UnixNano(), Device: device}); err != nil {
		return nil, err
	}
	c.previews.Add(p.ID, p)
	return p, nil
}

func (c *console) rewind(ctx context.Context, r *http.Request) (any, error) {
	p, found := c.previews.Get(r.FormValue("preview"))
	if !found {
		return nil, rpc.Errorf(rpc.NotFound, "That preview has expired, and nothing was changed. Preview the rewind again.")
	}
	// Closing the tab must not leave half a rewind.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rewindTimeout)
	defer cancel()
	overtaken, err := c.admin.Rewind(ctx, p.Folder, p.Steps, p.About)
	return view{"Preview": p, "Overtaken": overtaken}, err
}
