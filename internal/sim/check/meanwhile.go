package check

import "slices"

// learnedDuring reports whether a save's device heard of a matching revision between the save's start and a time.
func (q *inquiry) learnedDuring(save *Save, until Time, match func(*entry) bool) bool {
	return slices.ContainsFunc(q.folder.Sightings, func(s Sighting) bool {
		during := s.Device == save.Device && s.Step == Learned && save.Started <= s.At && s.At <= until
		return during && s.Seq > 0 && int(s.Seq) <= len(q.entries) && match(&q.entries[s.Seq-1])
	})
}

// nameArrived reports whether a colleague's file took a failed save's name after its application had found that free.
func (q *inquiry) nameArrived(save *Save) bool {
	return q.learnedDuring(save, save.Failure.At, func(e *entry) bool { return e.Device != save.Device && !e.Deleted && e.Name == save.Name })
}

// madeAnew reports whether a save made a new file, since a colleague moved the one that it had read, which has come back to that name as head.
// The two then collide over the name, whatever they hold.
func (q *inquiry) madeAnew(save *Save, head *entry) bool {
	return head != nil && head.Name == save.Name && head.Content == save.Base &&
		q.learnedDuring(save, save.Finished, func(e *entry) bool { return e.File == head.File && e.Seq < head.Seq && e.Name != save.Name })
}
