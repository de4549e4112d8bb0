package files

import (
	"cmp"
	"strings"

	"vouch/internal/device/store/verdict"
	"vouch/internal/wire"
)

func (c *Core) noteIncident(path string, judged verdict.Verdict) {
	c.cfg.Logger.Warn("found damage", "path", path, "verdict", judged)
	name, within, _ := strings.Cut(path, "/")
	incident := &wire.Incident{Id: c.newOpID(), Path: []byte(within), Verdict: string(judged), Repaired: judged != verdict.Lost, TimeNs: c.now()}
	if f := c.folderNamed(name); f != nil {
		incident.Folder = f.Id
	}
	c.incidents.Add(incident)
}

// noteRollback takes a folder whose log the servers have lost with no restore or recovery. Only devices can tell.
func (c *Core) noteRollback(f *folder) {
	lost := cmp.Or(cmp.Or(f.Cursor, f.Taking).GetTimeNs(), c.now()) // An earlier release stored no time.
	c.incidents.Add(&wire.Incident{Id: c.newOpID(), Folder: f.Id, Verdict: "the servers went back", Repaired: true, TimeNs: c.now(), LostNs: lost})
}

// Incidents returns the damage that the servers have yet to hear of, oldest first.
func (c *Core) Incidents() (incidents []*wire.Incident) {
	c.locked(func() {
		c.hearDamage()
		incidents = c.incidents.All()
	})
	return incidents
}

// ForgetIncidents follows their report. One that is reported twice counts once.
func (c *Core) ForgetIncidents(reported []*wire.Incident) { inChunks(c, reported, c.incidents.Forget) }

// NextChange returns a channel that closes when there may be news of incidents or of held files.
func (c *Core) NextChange() (changed <-chan struct{}) {
	c.locked(func() { changed = c.nextChange() })
	return changed
}
