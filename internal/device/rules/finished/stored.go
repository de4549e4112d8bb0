package finished

import "slices"

// Restore takes the reasons that were stored with a draft.
func (m *Marks) Restore(reasons []string) { m.reasons = slices.Clone(reasons) }

// With returns the reasons so far, and another unless that is empty.
func (m *Marks) With(reason string) []string {
	all := Marks{reasons: slices.Clone(m.reasons)}
	all.Add(reason)
	return all.reasons
}
