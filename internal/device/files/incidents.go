package files

import (
	"cmp"
	"strings"

	"vouch/internal/device/verdict"
	"vouch/internal/wire"
)

// Incidents wait in the index until the servers have them: a sick device is often offline, and crashes.

// maxIncidents bounds those that wait. It takes far fewer to call a device sick.
const maxIncidents = 1000

func incidentKey(incident *wire.Incident) []byte {
	return append(incidentTable.key(uint64(incident.TimeNs)), incident.Id...)
}

func (c *Core) noteIncident(path string, judged verdict.Verdict) {
	c.cfg.Logger.Warn("found damage", "path", path, "verdict", judged)
	name, within, _ := strings.Cut(path, "/")
	incident := &wire.Incident{Id: c.newOpID(), Path: []byte(within), Verdict: string(judged), Repaired: judged != verdict.Lost, TimeNs: c.now()}
	if f := c.folderNamed(name); f != nil {
		incident.Folder = f.Id
	}
	c.keepIncident(incident)
}

// noteRollback takes a folder whose log the servers have lost with no restore or recovery. Only devices can tell.
func (c *Core) noteRollback(f *folder) {
	lost := cmp.Or(cmp.Or(f.Cursor, f.Taking).GetTimeNs(), c.now()) // An earlier release stored no time.
	c.keepIncident(&wire.Incident{Id: c.newOpID(), Folder: f.Id, Verdict: "the servers went back", Repaired: true, TimeNs: c.now(), LostNs: lost})
}

func (c *Core) keepIncident(incident *wire.Incident) {
	if c.incidentsFull = c.incidentsFull || len(c.lastParts(incidentTable.key())) >= maxIncidents; !c.incidentsFull {
		value, _ := incident.MarshalVT()
		c.index.Put(incidentKey(incident), value)
	}
}

// Incidents returns the damage that the servers have yet to hear of, oldest first.
func (c *Core) Incidents() (incidents []*wire.Incident) {
	c.locked(func() {
		c.hearDamage()
		for _, value := range c.index.From(incidentTable.key(), incidentTable.key()) {
			incident := new(wire.Incident)
			_ = incident.UnmarshalVT(value) // It passed the index's checksum.
			incidents = append(incidents, incident)
		}
	})
	return incidents
}

// ForgetIncidents follows their report. One that is reported twice counts once.
func (c *Core) ForgetIncidents(reported []*wire.Incident) {
	inChunks(c, reported, func(incident *wire.Incident) {
		c.index.Delete(incidentKey(incident))
		c.incidentsFull = false
	})
}
