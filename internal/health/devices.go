package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"

	"vouch/internal/wire"
)

// named is how many devices of each kind get a problem of their own. The counts cover all.
const named = 10

// Devices counts the fleet, and all the damage that it has ever reported.
type Devices struct {
	Enrolled  Figure `json:"enrolled"`
	Connected Figure `json:"connected"`
	Incidents Figure `json:"incidents"`
	Repaired  Figure `json:"repaired"`
}

// addDevices names the first few of a kind, and says how many more there are.
func addDevices[T interface{ GetDevice() string }](r *Report, kind Kind, count Figure, worst []T, what func(T) string, more string) {
	r.Counts[kind], worst = count, worst[:min(len(worst), named)]
	for _, device := range worst {
		r.add(kind, device.GetDevice(), "%s %s", device.GetDevice(), what(device))
	}
	if listed := uint64(len(worst)); count.N > listed {
		r.add(kind, "", "more devices that %s: %d", more, count.N-listed)
	}
}

func (r *Report) judgeAlarms(f Facts) {
	totals, alarms, known := f.Fleet.GetTotals(), f.Fleet.GetAlarms(), f.Fleet != nil
	r.Devices.Enrolled = Figure{totals.GetEnrolled(), known}
	r.Devices.Incidents, r.Devices.Repaired = Figure{totals.GetIncidents(), known}, Figure{totals.GetRepaired(), known}

	r.judgeGoingBack(alarms, known)

	changes, changing := alarms.GetMassChanges(), Figure{alarms.GetChanging(), true}
	if !alarms.GetStored() {
		changes = FindMassChanges(f.Activity)
		if changing = (Figure{N: uint64(len(changes))}); known {
			r.Doubts = append(r.Doubts, "until every metadata server is upgraded, a mass change is known for 10 to 20 minutes at most")
		}
	}
	addDevices(r, MassChanges, changing, changes, describeMassChange, "made a mass change")

	lost, losing := alarms.GetLost(), Figure{alarms.GetLosing(), true}
	if alarms == nil {
		lost = filter(f.Fleet.GetDamaged(), func(h *wire.DeviceHealth) bool { return LostSavesOf(h) > 0 })
		losing = Figure{N: uint64(len(lost))}
	}
	addDevices(r, LostSaves, losing, lost, func(h *wire.DeviceHealth) string {
		return "has lost work that no server had, in " + english.Plural(int(LostSavesOf(h)), "file", "")
	}, "lost work")

	sick := filter(f.Fleet.GetDamaged(), (*wire.DeviceHealth).GetSick)
	addDevices(r, Sick, Figure{f.Fleet.GetSick(), known}, sick, func(h *wire.DeviceHealth) string {
		return fmt.Sprintf("is sick: it has found damage %d times, last at %s", h.Incidents, date(h.LastTimeNs))
	}, "are sick")
}

// LostSavesOf counts the damage that a device could not repair.
func LostSavesOf(h *wire.DeviceHealth) uint64 { return h.GetIncidents() - h.GetRepaired() }

func describeMassChange(m *wire.MassChange) string {
	total := Total(m)
	text := fmt.Sprintf("changed %d files and deleted %d", total.Changed, total.Deleted)
	if name := m.Folders[0].FolderName; name != "" {
		text += fmt.Sprintf(" in %q", name)
		if others := len(m.Folders) - 1; others > 0 {
			text += " and " + english.Plural(others, "other folder", "")
		}
	}
	if total.Began() != 0 {
		text += ", beginning at " + date(total.Began())
	}
	return text
}

// behind is unknown to a gateway that does not hear from every shard, since it may lack revisions itself.
func (a Answer) behind() Figure {
	g := a.Gateway
	return Figure{uint64(g.GetBehindDevices()), g != nil && g.LagKnownDevices >= g.ConnectedDevices && len(g.StaleShards) == 0}
}

// Lagging lists devices that are behind, worst first.
func (f Facts) Lagging() (behind []*wire.ConnectedDevice) {
	for _, a := range f.Answers {
		behind = append(behind, a.Gateway.GetBehind()...)
	}
	slices.SortStableFunc(behind, func(a, b *wire.ConnectedDevice) int { return cmp.Compare(b.BehindMs, a.BehindMs) })
	listed := map[string]bool{} // Each of a device's homes may speak of it.
	return slices.DeleteFunc(behind, func(d *wire.ConnectedDevice) bool {
		again := listed[d.Device]
		listed[d.Device] = true
		return again
	})
}

func (r *Report) judgeLag(f Facts) {
	r.Devices.Connected = sum(f, "gateway", func(a Answer) Figure { return Figure{uint64(a.Gateway.GetConnectedDevices()), a.Gateway != nil} })
	var mute uint32
	var listed int
	for _, a := range f.Answers {
		listed += len(a.Gateway.GetBehind())
		mute += a.Gateway.GetConnectedDevices() - min(a.Gateway.GetLagKnownDevices(), a.Gateway.GetConnectedDevices())
	}
	count, lagging := sum(f, "gateway", Answer.behind), f.Lagging()
	count.N -= min(count.N, uint64(listed-len(lagging)))
	addDevices(r, Behind, count, lagging, func(d *wire.ConnectedDevice) string { return "is " + describeLag(d) }, "are behind")
	if mute > 0 {
		r.Doubts = append(r.Doubts, fmt.Sprintf("devices that may be behind unnoticed, until they and their gateways are upgraded: %d", mute))
	}
}

func describeLag(d *wire.ConnectedDevice) string {
	text := fmt.Sprint((time.Duration(d.BehindMs) * time.Millisecond).Round(time.Second), " behind")
	if d.LackingFiles > 0 {
		text += ", and lacks " + english.Plural(int(d.LackingFiles), "file", "")
	}
	return text
}

// Device is how one device stands.
type Device struct {
	Name       string     `json:"name"`
	State      string     `json:"state"`      // invited, enrolled or revoked.
	Connection string     `json:"connection"` // online, offline or unknown.
	LastSeen   *time.Time `json:"last_seen"`  // Nil if that is not recorded.
	Version    string     `json:"version"`
	Site       string     `json:"site"` // By its assignment, or else its last address.
	User       string     `json:"user"`
	Login      bool       `json:"login"` // To the web app.
	Held       *uint32    `json:"held"`  // Files, as it last said. Nil if it cannot say.
	Problems   []string   `json:"problems"`
}

// DeviceFacts is what was heard of one device.
type DeviceFacts struct {
	Device    *wire.Device
	Record    *wire.DeviceRecord
	Connected *wire.ConnectedDevice // Nil unless a gateway has it.
	Sighted   *wire.Sighting        // From a gateway, which may know of a later one than the record.
	AllAsked  bool                  // Every gateway answered.
	Stops     []*wire.Brake
	Sites     *wire.Sites
	At        time.Time
}

// JudgeDevice is Judge for one row of a list.
func JudgeDevice(f DeviceFacts) Device {
	seen := f.Record.GetSighting()
	if f.Sighted.GetTimeNs() > seen.GetTimeNs() && len(f.Device.PublicKey) > 0 {
		seen = f.Sighted
	}
	d := Device{Name: f.Device.Name, User: f.Device.User, Login: f.Device.IsBrowser(), State: "enrolled", Connection: "offline", Version: seen.GetBuild(), Problems: []string{}}
	d.Site = f.Sites.Of(f.Record.GetAssignedSite(), seen.GetAddress()).GetName()
	if seen != nil {
		d.LastSeen = new(time.Unix(0, seen.TimeNs).UTC().Truncate(time.Second))
	}
	if f.Connected != nil && len(f.Device.PublicKey) > 0 { // A revoked device is, until its gateway hears.
		d.Version, d.LastSeen = f.Connected.Build, new(f.At.UTC().Truncate(time.Second))
	}
	switch {
	case f.Device.Revoked:
		d.State = "revoked"
	case len(f.Device.PublicKey) == 0:
		d.State = "invited"
	case f.Connected != nil:
		d.Connection = "online"
	case !f.AllAsked:
		d.Connection = "unknown"
	}
	note := func(holds bool, problem string) {
		if holds {
			d.Problems = append(d.Problems, problem)
		}
	}
	note(len(alarming(f.Stops)) > 0 || !f.Device.Revoked && slices.ContainsFunc(f.Stops, func(b *wire.Brake) bool { return !b.ShutOut }), "braked")
	note(f.Record.GetFrozen(), "frozen")
	held := f.Record.GetHeld().GetCount()
	if held > 0 || seen == nil || seen.TellsHeld || f.Sighted.GetTellsHeld() && f.Connected != nil {
		d.Held = &held
	}
	note(held > 0 && !f.Record.Held.Cleared, describeHeld(f.Record.GetHeld()))
	note(len(f.Record.GetMassChange().GetFolders()) > 0, "mass change")
	note(LostSavesOf(f.Record.GetHealth()) > 0, "lost work")
	note(f.Record.GetHealth().GetSick(), "sick")
	if d.Connection == "online" && f.Connected.BehindMs > 0 {
		note(true, describeLag(f.Connected))
	}
	return d
}

// IsListed leaves out the logins that need no attention, which would far outnumber the machines.
func (d Device) IsListed() bool { return !d.Login || len(d.Problems) > 0 }

// Summary is Problems on one line.
func (d Device) Summary() string { return strings.Join(d.Problems, "; ") }

func filter[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(item T) bool { return !keep(item) })
}
