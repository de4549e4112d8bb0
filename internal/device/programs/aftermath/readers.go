package aftermath

import "vouch/internal/device/rules/finished"

// HasReader reports a program that has read a save which awaits news.
func (w *Watch) HasReader(id finished.ID) bool {
	for _, rows := range w.rows {
		for _, a := range rows {
			if a.readers[id] {
				return true
			}
		}
	}
	return false
}
