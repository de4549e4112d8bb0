package wire

import "time"

// KeepingTime is how long a decision may take to reach the backups' directory.
const KeepingTime = 3 * time.Second

// Within reports whether a revision is one that an order with this reach concerns. Those that an earlier order made
// as it was repeated count too. They are an administrator's only ones with an earlier time of save.
func (r *Revision) Within(through uint64) bool {
	return r.Seq <= through || r.ByAdministrator() && r.SavedNs != 0
}
