package syncer

import (
	"fmt"
	"time"
)

// promptly is how soon a connected device should show a change.
const promptly = 10 * time.Second

// backlog is how far behind a device is, and what may explain it.
type backlog struct {
	news, content   time.Duration // The longest that either has waited.
	catchingUp      time.Duration
	narrow, limited bool
}

func (s *Syncer) backlog() (b backlog) {
	if b.news, b.narrow = s.link.Backlog(); b.narrow {
		b.content, b.limited = time.Duration(s.lag().GetLongestMs())*time.Millisecond, s.down.limit.Load() != nil
	}
	b.catchingUp = s.catchUps.longest()
	return b
}

// excuse says why the device itself is late with others' changes, or is empty. A large file takes long on any link, so content alone is no sign.
func (b backlog) excuse() string {
	late, why := b.content, "its link is too slow for its folders"
	switch {
	case b.news > promptly:
		late, why = max(b.news, b.content), "its processor or disk is too slow for its folders"
	case b.catchingUp > promptly:
		return fmt.Sprintf("this device has been catching up for %v, and shows others' changes late meanwhile: there are more than its link or processor takes in at once", b.catchingUp.Truncate(time.Second))
	case b.content <= promptly || !b.narrow:
		return ""
	case b.limited:
		why = "its link, or `vouch limit --download`, is too slow for its folders"
	}
	return fmt.Sprintf("this device is %v behind with others' changes, because %s", late.Truncate(time.Second), why)
}
