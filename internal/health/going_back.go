package health

import "vouch/internal/wire"

// judgeGoingBack reports servers that have gone back, and decisions that would not outlast that.
func (r *Report) judgeGoingBack(alarms *wire.Alarms, known bool) {
	r.Counts[Rollbacks], r.Counts[UnkeptDecisions] = Figure{Exact: known}, Figure{Exact: known}
	if told := alarms.GetRollback(); told != nil {
		device, lost := told.Device, "what they acknowledged at "+date(told.LostNs)
		if told.ByServer {
			device, lost = "", "changes from before "+date(told.TimeNs)
		}
		r.Counts[Rollbacks] = Exactly(1)
		r.add(Rollbacks, device, "the servers have lost %s, says %s, as when all their disks are rolled back. "+
			"Run 'vouch admin decisions repeat', redo other changes as after a restore, and then run 'vouch admin device clear %[2]s'", lost, told.Device)
	}
	if alarms.GetClosed() || alarms.GetUnrepeated() {
		r.Counts[Rollbacks] = Exactly(1)
		r.add(Rollbacks, "", "a recovery has not finished, so devices may be kept out and lost decisions unrepeated. "+
			"Run 'vouch admin cluster recover --accept-loss' again, from an administrator's directory")
	}
	if since := alarms.GetUnkeptSinceNs(); since != 0 {
		r.Counts[UnkeptDecisions] = Exactly(1)
		r.add(UnkeptDecisions, "", "a restore would forget what administrators have decided since %s. Run 'vouch admin decisions keep' where the backups are, "+
			"take a backup, or run 'vouch admin decisions clear' if they are put away", date(since))
	}
}
