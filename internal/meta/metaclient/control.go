package metaclient

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// surveyTimeout bounds the wait for one server when all of them are asked.
const surveyTimeout = 2 * time.Second

// Watch returns at the next change to the control group, or within half a
// second. It also keeps Map fresh. An AfterVersion of math.MaxUint64 waits for
// the map alone.
func (c *Client) Watch(ctx context.Context, request *wire.WatchRequest) (reply *wire.WatchReply, err error) {
	err = c.onLeader(ctx, wire.ControlGroup, vital, func(ctx context.Context, leader *rpc.Conn, slow *time.Timer) error {
		slow.Reset(wire.WatchWait + patience)
		if reply, err = wire.MetaWatch.Do(ctx, leader, request); err != nil {
			request = request.CloneVT()
			request.AtOnce = true
		}
		return err
	})
	if err == nil {
		c.Learn(reply.Map)
		c.confirmMap()
	}
	return reply, err
}

// Certificate enrols a device that presented its token, or renews the
// certificate of one that presented its own key. Anything else is Denied.
func (c *Client) Certificate(ctx context.Context, request *wire.CertificateRequest) (*wire.CertificateReply, error) {
	return call(ctx, c, wire.ControlGroup, quick, wire.MetaCertificate, request)
}

// ReportIncidents records damage. Reporting an incident again changes nothing.
func (c *Client) ReportIncidents(ctx context.Context, report *wire.IncidentReport) error {
	_, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaIncidents, report)
	return err
}

// ReportSightings records when devices were connected.
func (c *Client) ReportSightings(ctx context.Context, report *wire.Sightings) error {
	_, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaSightings, report)
	return err
}

// Change applies an administrator's edit, drawing its id if it has none. One of
// over wire.MaxChangeItems is applied in parts, once a trial has found nothing in it to refuse.
func (c *Client) Change(ctx context.Context, change *wire.Change) (*wire.ChangeReply, error) {
	if len(change.Id) == 0 {
		change = change.CloneVT()
		change.Id = newID()
	}
	for _, trial := range change.Trials() {
		if _, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaTryChange, trial); err != nil {
			return nil, err
		}
	}
	whole, done := &wire.ChangeReply{}, 0
	for _, part := range change.Split() {
		reply, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaChange, part)
		if err != nil && done > 0 {
			return nil, fmt.Errorf("after applying the first %d of %d items: %w", done, change.Items(), err)
		} else if err != nil {
			return nil, err
		}
		whole.Folders, done = append(whole.Folders, reply.Folders...), done+part.Items()
	}
	return whole, nil
}

// Note adds an action that is no Change, such as a rewind, to the audit log.
func (c *Client) Note(ctx context.Context, action string) error {
	return c.Record(ctx, &wire.AuditNote{Action: action})
}

// Record is Note, for an action that devices are to hear of.
func (c *Client) Record(ctx context.Context, note *wire.AuditNote) error {
	note = note.CloneVT()
	note.Id = newID()
	_, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaNote, note)
	return err
}

// Overview returns the fleet's totals and its most damaged devices.
func (c *Client) Overview(ctx context.Context) (*wire.Overview, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaOverview, &wire.Empty{})
}

// Devices lists one page of devices.
func (c *Client) Devices(ctx context.Context, request *wire.ListRequest) (*wire.DeviceList, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaListDevices, request)
}

// Folders lists one page of folders.
func (c *Client) Folders(ctx context.Context, request *wire.ListRequest) (*wire.FolderList, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaListFolders, request)
}

// Folder finds a folder by name, or returns NotFound.
func (c *Client) Folder(ctx context.Context, name string) (*wire.Folder, error) {
	list, err := c.Folders(ctx, &wire.ListRequest{Prefix: name, Limit: 1})
	if err != nil {
		return nil, err
	}
	if len(list.Folders) == 0 || list.Folders[0].Name != name {
		return nil, rpc.Errorf(rpc.NotFound, "there is no folder %q", name)
	}
	return list.Folders[0], nil
}

// Members lists one page of a folder's members.
func (c *Client) Members(ctx context.Context, request *wire.ListRequest) (*wire.MemberList, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaListMembers, request)
}

// Incidents lists one page of the fleet's incidents, or of one device's.
func (c *Client) Incidents(ctx context.Context, request *wire.ListRequest) (*wire.IncidentList, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaListIncidents, request)
}

// Audit lists one page of the audit log.
func (c *Client) Audit(ctx context.Context, request *wire.ListRequest) (*wire.AuditList, error) {
	return call(ctx, c, wire.ControlGroup, bulk, wire.MetaListAudit, request)
}

// Status asks every metadata server about itself, and so needs no majority.
// One that does not answer is listed with that as its Problem.
func (c *Client) Status(ctx context.Context) ([]*wire.MetaStatus, error) {
	servers, statuses, failures, err := survey(ctx, c, wire.MetaReport, &wire.Empty{})
	for i, failure := range failures {
		if failure != nil {
			statuses[i] = &wire.MetaStatus{Server: servers[i].Name, Problem: "unreachable: " + failure.Error()}
		}
	}
	return statuses, err
}

// Activity returns the devices that changed the most files lately, as far as
// the leaders that answer know. It is an estimate, and is not stored.
func (c *Client) Activity(ctx context.Context, request *wire.ActivityRequest) (*wire.ActivityReply, error) {
	_, replies, _, err := survey(ctx, c, wire.MetaActivity, request)
	if err != nil {
		return nil, err
	}
	return wire.MergeActivity(request.Limit, replies...), nil
}

func survey[Request, Reply any](ctx context.Context, c *Client, method rpc.Call[Request, Reply], request *Request) ([]*wire.Server, []*Reply, []error, error) {
	if err := c.anyMap(ctx); err != nil {
		return nil, nil, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	servers := c.metaServers()
	replies, failures := make([]*Reply, len(servers)), make([]error, len(servers))
	var calls sync.WaitGroup
	for i, server := range servers {
		calls.Go(func() { replies[i], failures[i] = method.Do(ctx, c.remoteAt(server.Address).link(bulk), request) })
	}
	calls.Wait()
	return servers, replies, failures, nil
}

// anyMap waits for a map from any one server, however old.
func (c *Client) anyMap(ctx context.Context) error {
	g := c.group(wire.ControlGroup)
	for c.locate(g); c.Map() == nil; c.locate(g) {
		select {
		case <-time.After(locateInterval / 5):
		case <-ctx.Done():
			return g.giveUp(ctx, nil)
		}
	}
	return nil
}

// newID names a request, so that its copies are known for what they are.
func newID() []byte {
	id := make([]byte, wire.IDSize)
	_, _ = rand.Read(id) // It never fails.
	return id
}
