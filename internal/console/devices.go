package console

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode"

	"vouch/internal/brake"
	"vouch/internal/health"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// searchTime is how long one page of a filtered list may go on looking.
const searchTime = 5 * time.Second

var deviceFilters = map[string]func(health.Device) bool{
	"logins":   func(d health.Device) bool { return d.Login },
	"offline":  func(d health.Device) bool { return !d.Login && d.State == "enrolled" && d.Connection != "online" },
	"problems": func(d health.Device) bool { return len(d.Problems) > 0 },
}

func (c *console) devices(ctx context.Context, r *http.Request) (any, error) {
	reader, err := c.admin.Survey.Devices(ctx)
	if err != nil {
		return nil, err
	}
	request, keep := listing(r), deviceFilters[r.FormValue("show")]
	if keep != nil {
		request.Limit = 0
	} else if request.Prefix == "" {
		keep = health.Device.IsListed
	}
	spellings, err := c.spellings(ctx, request.Prefix)
	if err != nil {
		return nil, err
	}
	var rows []health.Device
	from := string(request.Page) // A whole name.
	spellings = slices.DeleteFunc(spellings, func(prefix string) bool { return prefix < from && !strings.HasPrefix(from, prefix) })
	for began := time.Now(); len(spellings) > 0 && len(rows) < pageSize && time.Since(began) < searchTime; {
		page, isWithin := strings.CutPrefix(from, spellings[0])
		if !isWithin {
			page = ""
		}
		list, err := c.admin.Meta.Devices(ctx, &wire.ListRequest{Prefix: spellings[0], Page: []byte(page), Limit: request.Limit})
		if err != nil {
			return nil, err
		}
		rows = append(rows, slices.DeleteFunc(reader.Judge(ctx, list), func(d health.Device) bool { return keep != nil && !keep(d) })...)
		if from = spellings[0] + string(list.NextPage); len(list.NextPage) == 0 {
			spellings = spellings[1:]
		}
	}
	var next []byte
	if len(spellings) > 0 {
		next = []byte(max(from, spellings[0]))
	}
	return view{"Rows": rows, "Next": next, "Prefix": request.Prefix, "Show": r.FormValue("show")}, nil
}

// spellings returns, in order, the forms of a prefix in either case that some device has. The servers mind case.
func (c *console) spellings(ctx context.Context, prefix string) ([]string, error) {
	found := []string{""}
	for _, letter := range prefix {
		var longer []string
		for _, start := range found {
			for _, form := range slices.Compact([]rune{unicode.ToUpper(letter), unicode.ToLower(letter)}) {
				list, err := c.admin.Meta.Devices(ctx, &wire.ListRequest{Prefix: start + string(form), Limit: 1})
				if err != nil {
					return nil, err
				} else if len(list.Devices) > 0 {
					longer = append(longer, start+string(form))
				}
			}
		}
		found = longer
	}
	return found, nil
}

func (c *console) device(ctx context.Context, r *http.Request) (any, error) {
	request := listing(r)
	request.Device = r.FormValue("name")
	access, err := c.admin.Meta.Access(ctx, &wire.AccessRequest{Device: request.Device})
	if err != nil {
		return nil, err
	}
	reader, err := c.admin.Survey.Devices(ctx)
	if err != nil {
		return nil, err
	}
	record, list, err := c.record(ctx, request.Device)
	if err != nil {
		return nil, err
	}
	held, err := c.admin.Meta.Held(ctx, request.Device)
	if err != nil {
		return nil, err
	}
	wipes, err := c.admin.Meta.Wipes(ctx, request.Device)
	if err != nil {
		return nil, err
	}
	device := reader.Judge(ctx, list)[0]
	away := device.Connection != "online"
	clearable := slices.DeleteFunc(reader.Stops.Of(request.Device), func(b *wire.Brake) bool { return brake.Stopped(b) && (!away && !b.ShutOut || b.Cleared) })
	incidents, err := c.admin.Meta.Incidents(ctx, request)
	return view{
		"Key": keyOf(access.Device), "Held": held, "GivesUp": away && held.Count > 0 && !held.Cleared, "Clearable": clearable,
		"Wipes": wipes, "Wipeable": len(access.Device.PublicKey) > 0 && !slices.ContainsFunc(wipes, func(w *wire.Wipe) bool { return bytes.Equal(w.Key, access.Device.PublicKey) }),
		"Device": device, "MassChange": record.MassChange, "Lost": health.LostSavesOf(record.Health), "Sick": record.Health.GetSick(),
		"Stops": reader.Stops.Of(request.Device), "Frozen": record.Frozen, "Alarms": alarmsOf(record),
		"Grants": access.Grants, "Incidents": incidents, "Folders": c.folderNames(ctx, access.Grants, incidents.GetIncidents()),
	}, err
}

// folderNames covers the folders that a device has left, as a revoked one has. A name that cannot be had is empty.
func (c *console) folderNames(ctx context.Context, grants []*wire.Grant, incidents []*wire.Incident) map[uint64]string {
	names := map[uint64]string{0: ""}
	for _, grant := range grants {
		names[grant.Folder.Id] = grant.Folder.Name
	}
	for _, incident := range incidents {
		if _, known := names[incident.Folder]; known {
			continue
		}
		list, _ := c.admin.Meta.Folders(ctx, &wire.ListRequest{FolderId: incident.Folder, Limit: 1})
		names[incident.Folder] = ""
		for _, folder := range list.GetFolders() {
			names[folder.Id] = folder.Name
		}
	}
	return names
}

func devicePage(name string) string { return "/device?name=" + url.QueryEscape(name) }

// keyOf tells a device from any other that has had its name. Enrolling does not change it.
func keyOf(device *wire.Device) string {
	if len(device.GetTokenKey()) > 0 {
		return hex.EncodeToString(device.TokenKey)
	}
	return hex.EncodeToString(device.GetPublicKey())
}

// revoke does nothing to a revoked device, so a form that is sent twice is logged once.
func (c *console) revoke(ctx context.Context, r *http.Request) (next string, _ error) {
	name := r.FormValue("name")
	if typed(r, "confirm") != name {
		return "", rpc.Errorf(rpc.Invalid, "Nothing was revoked: type the device's name to confirm.")
	}
	c.revoking.Lock()
	defer c.revoking.Unlock()
	access, err := c.admin.Meta.Access(ctx, &wire.AccessRequest{Device: name})
	if err == nil && !access.Device.Revoked {
		err = c.admin.Change(ctx, &wire.Change{RevokeDevices: []string{name}})
	}
	if err == nil && r.Form.Has("wipe") {
		err = c.admin.Wipe(ctx, []string{name})
	}
	return devicePage(name), err
}

// clear acts once for each form, and only on what that showed, so that it ends no alarm that nobody has seen.
func (c *console) clear(ctx context.Context, r *http.Request) (next string, _ error) {
	name := r.FormValue("name")
	var stops []*wire.Brake
	for _, shown := range r.Form["stop"] {
		stop := &wire.Brake{Device: name}
		if _, err := fmt.Sscan(shown, &stop.Folder, &stop.LastNs, &stop.ShutOut); err != nil || stop.LastNs == 0 {
			return "", rpc.Errorf(rpc.Invalid, "Nothing was cleared: load the device's page again.")
		}
		stops = append(stops, stop)
	}
	record, _, err := c.record(ctx, name)
	if err != nil {
		return "", err
	}
	for _, alarm := range alarmsOf(record) {
		if !slices.Contains(r.Form["alarm"], alarm) {
			return "", rpc.Errorf(rpc.Invalid, "Nothing was cleared: the device has an alarm that the page did not show. Load it again.")
		}
	}
	err = c.admin.ClearShown(ctx, []byte(r.FormValue("form")), []string{name}, stops)
	if err == nil && r.FormValue("held") == fmt.Sprint(record.Held.GetCount()) {
		err = c.admin.GiveUpHeld(ctx, []string{name})
	}
	return devicePage(name), err
}

// accept, or quarantine, is for the files as the form showed them.
func (c *console) accept(ctx context.Context, r *http.Request) (next string, _ error) {
	list, err := c.admin.Meta.Held(ctx, r.FormValue("name"))
	if err != nil {
		return "", err
	}
	ticked := r.Form["version"]
	files := slices.DeleteFunc(list.Files, func(f *wire.HeldFile) bool { return !slices.Contains(ticked, fmt.Sprint(f.Version)) })
	if len(ticked) == 0 {
		return "", rpc.Errorf(rpc.Invalid, "Nothing was done: tick the files first.")
	} else if len(files) < len(ticked) {
		return "", rpc.Errorf(rpc.Invalid, "Nothing was done: some of those files have changed, or are no longer held. Load the device's page again.")
	}
	for _, f := range files {
		f.Quarantine = r.Form.Has("quarantine")
	}
	return devicePage(list.Device), c.admin.Meta.Accept(ctx, &wire.AcceptOrder{Device: list.Device, Files: files})
}

// alarmsOf names what clearing a device would end, other than its stops.
func alarmsOf(record *wire.DeviceRecord) (alarms []string) {
	for _, in := range record.MassChange.GetFolders() {
		alarms = append(alarms, fmt.Sprint("mass change in ", in.Folder))
	}
	if health.LostSavesOf(record.Health) > 0 {
		alarms = append(alarms, "lost work")
	}
	if record.Health.GetSick() {
		alarms = append(alarms, "sick")
	}
	return alarms
}

func (c *console) record(ctx context.Context, name string) (*wire.DeviceRecord, *wire.DeviceList, error) {
	list, err := c.admin.Meta.Devices(ctx, &wire.ListRequest{Prefix: name, Limit: 1})
	if err == nil && (len(list.Devices) == 0 || list.Devices[0].Name != name) {
		return nil, nil, rpc.Errorf(rpc.NotFound, "there is no device %q", name)
	} else if len(list.GetRecords()) == 0 {
		return &wire.DeviceRecord{}, list, err
	}
	return list.Records[0], list, err
}
