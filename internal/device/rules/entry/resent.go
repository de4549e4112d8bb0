package entry

// SendsAgain tells lost work from a new op that follows it. That has a Resent too, if nothing of its file is sent again ahead of it.
func (q *Queued) SendsAgain() bool {
	return q.GetResent() != nil && (q.Resent.IsLast || q.Resent.Revision == nil)
}
