package console

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"vouch/internal/rewind"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	shownRows     = 500
	rewindTimeout = time.Hour
)

// preview is kept, so that what gets applied is exactly what was shown, and only once.
type preview struct {
	ID, About    string
	Device       string
	Folder       *wire.Folder
	*rewind.List // With totals and unplanned, set before planned is closed.
	totals       []total
	unplanned    error
	planned      chan struct{}

	request       *wire.RewindRequest
	once          sync.Once
	started, done chan struct{}
	report        rewind.Report // With err, set before done is closed.
	err           error
}

// Started reports whether the rewind has been applied, or is being.
func (p *preview) Started() bool {
	select {
	case <-p.started:
		return true
	default:
		return false
	}
}

// total is how many of a rewind's changes are of one sort.
type total struct {
	What  string
	Files uint64
}

// totals counts each change once, by its last op: an earlier one only moves the file or makes way for it.
func totals(list *rewind.List) ([]total, error) {
	all := []total{{What: "restored"}, {What: "deleted"}, {What: "moved back"}, {What: "with attributes restored"}}
	rows := map[wire.Op_Verb]int{wire.Op_DELETE: 1, wire.Op_MOVE: 2, wire.Op_SET_ATTRIBUTES: 3}
	for page, err := range list.From(0) {
		if err != nil {
			return nil, err
		}
		for _, step := range page {
			all[rows[step.Ops[len(step.Ops)-1].Verb]].Files++
		}
	}
	return all, nil
}

// page shows the totals, and the changes from one position on. Files that are left are all named.
func (p *preview) page(from int) (view, error) {
	from = min(max(from, 0), p.Changes)
	var shown rewind.Plan
	for page, err := range p.From(from) {
		if err != nil {
			return nil, err
		} else if shown = append(shown, page[:min(len(page), shownRows-len(shown))]...); len(shown) == shownRows {
			break
		}
	}
	return view{
		"Preview": p, "Totals": p.totals, "Shown": shown,
		"First": from + 1, "Last": from + len(shown), "Earlier": max(0, from-shownRows),
	}, nil
}

// isPlanned waits a while. It is false if the plan is still being made, or could not be.
func (p *preview) isPlanned(ctx context.Context) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout/3)
	defer cancel()
	select {
	case <-p.planned:
		return p.unplanned == nil, p.unplanned
	case <-ctx.Done():
		return false, nil
	}
}

// justBefore is the rewind form's value for the moment before a time.
func justBefore(timeNs int64) string {
	return moment(timeNs - 1)
}

func (c *console) previewRewind(ctx context.Context, r *http.Request) (next string, _ error) {
	folder, err := c.admin.Meta.Folder(ctx, r.FormValue("folder"))
	if err != nil {
		return "", err
	}
	to, err := time.Parse("2006-01-02T15:04:05", r.FormValue("to"))
	if err != nil { // Browsers leave out seconds that are zero.
		to, err = time.Parse("2006-01-02T15:04", r.FormValue("to"))
	}
	if err != nil || to.Year() < 2000 || to.After(time.Now()) {
		return "", rpc.Errorf(rpc.Invalid, "%q is not a past date and time.", r.FormValue("to"))
	}
	p := &preview{ID: rand.Text(), Folder: folder, About: "to " + to.Format(time.DateTime+".999") + " UTC", planned: make(chan struct{}), started: make(chan struct{}), done: make(chan struct{})}
	if p.Device = typed(r, "device"); p.Device != "" {
		p.About += ", undoing only " + p.Device
	}
	p.request = &wire.RewindRequest{Folder: folder.Id, ToTimeNs: to.UnixNano(), Device: p.Device}
	go func() { // A large one outlasts its request.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rewindTimeout)
		defer cancel()
		if p.List, p.unplanned = c.admin.PlanRewind(ctx, p.request); p.unplanned == nil {
			p.totals, p.unplanned = totals(p.List)
		}
		close(p.planned)
	}()
	if _, err := p.isPlanned(ctx); err != nil {
		return "", err
	}
	c.previews[c.door.lastRole(r)].Add(p.ID, p)
	return "/preview?preview=" + p.ID, nil
}

func (c *console) previewPage(ctx context.Context, r *http.Request) (any, error) {
	p, err := c.keptPreview(r)
	if err != nil {
		return nil, err
	}
	if planned, err := p.isPlanned(ctx); !planned {
		return view{"Preview": p, "Planning": true}, err
	}
	from, _ := strconv.Atoi(r.FormValue("from")) // Anything else starts at the beginning.
	return p.page(from)
}

func (c *console) keptPreview(r *http.Request) (*preview, error) {
	for _, kept := range c.previews {
		if p, found := kept.Get(r.FormValue("preview")); found {
			return p, nil
		}
	}
	return nil, rpc.Errorf(rpc.NotFound, "That preview is no longer kept, so this request changed nothing. The audit log says whether its rewind was made earlier.")
}

func (c *console) rewind(ctx context.Context, r *http.Request) (next string, _ error) {
	p, err := c.keptPreview(r)
	if err != nil {
		return "", err
	}
	if planned, err := p.isPlanned(ctx); !planned {
		return "/preview?preview=" + p.ID, err
	}
	p.once.Do(func() {
		close(p.started)
		go func() { // Closing the tab must not leave half a rewind.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), rewindTimeout)
			defer cancel()
			p.report, p.err = c.admin.Rewind(ctx, p.Folder, p.request, p.List, p.About)
			close(p.done)
		}()
	})
	select {
	case <-p.done:
	case <-ctx.Done():
	}
	return "/rewound?preview=" + p.ID, nil
}

// rewound waits a while for the outcome. Without one, its page loads itself again.
func (c *console) rewound(ctx context.Context, r *http.Request) (any, error) {
	p, err := c.keptPreview(r)
	if err != nil {
		return nil, err
	}
	if !p.Started() {
		return nil, rpc.Errorf(rpc.NotFound, "That rewind has only been previewed.")
	}
	select {
	case <-p.done:
	case <-ctx.Done():
		return view{"Preview": p}, nil
	}
	if p.err != nil {
		return nil, rpc.Errorf(rpc.Unavailable, "The rewind %v. Preview it again to make the rest.", p.err)
	}
	list, _ := c.admin.Meta.Devices(ctx, &wire.ListRequest{Prefix: p.Device, Limit: 1}) // The outcome matters more than the reminder.
	alarmed := slices.ContainsFunc(list.GetRecords(), func(d *wire.DeviceRecord) bool { return d.MassChange != nil && d.MassChange.Device == p.Device })
	damage := slices.DeleteFunc(c.admin.Survey.Stops(ctx).List, func(b *wire.Brake) bool {
		return b.Folder != p.Folder.Id && b.Device != p.Device || b.Cleared || b.Harmed.GetFiles() == 0
	})
	return view{"Preview": p, "Report": &p.report, "Alarmed": alarmed, "Damage": damage}, nil
}
