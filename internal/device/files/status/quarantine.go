package status

import (
	"fmt"
	"slices"
	"strings"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/wire"
)

// Quarantined counts what is in quarantine, and says what to do about the latest of each kind.
func (q Questions) Quarantined() (count int, problems []report.Problem, _ error) {
	items, err := q.r.cfg.Quarantine.List()
	back := q.r.rescued.Equal(q.r.cfg.Quarantine, items, func(item quarantine.Item) *wire.Content { return q.remoteOf(item).GetContent() })
	listed := map[string]int{} // By verdict, so that no amount of rot hides a lost save.
	for _, item := range slices.Backward(items) {
		kind, _, _ := strings.Cut(item.Reason, ":")
		if listed[kind]++; listed[kind] > report.MaxProblems {
			continue
		}
		advice := "%s. Its bytes are in quarantine: run `vouch quarantine restore %s` or `vouch quarantine drop %[2]s`"
		if strings.HasPrefix(item.Reason, string(verdict.Rot)) { // Restoring those would publish the damage.
			advice = "%s. Nobody got those bytes, which are in quarantine: run `vouch quarantine drop %s`, or `restore` if they are your own edit"
		}
		if back[item.ID] {
			item.Reason, advice = "the servers have this content again", "%s. The copy in quarantine is not needed: run `vouch quarantine drop %s`"
		} else if q.remoteOf(item).GetTimeNs() > item.Time.UnixNano() {
			item.Reason += ". The file has been saved since, and `vouch log` shows whether this came back first"
		}
		problems = append(problems, report.Problem{Path: item.Path, Message: fmt.Sprintf(advice, item.Reason, item.ID), Aside: true})
	}
	return len(items), problems, err
}

// remoteOf returns what the servers now have where they had lost an item, or where its file has gone. It is nil until it is known what they lost.
func (q Questions) remoteOf(item quarantine.Item) (now *wire.Revision) {
	if item.Reason != losthistory.RescuedReason {
		return nil
	}
	q.r.core.Locked(func() {
		e, err := q.r.core.Lookup(item.Path)
		for _, f := range q.r.core.Folders() {
			if err != nil && f.Id == item.Folder && item.Source != 0 {
				e, err = q.r.core.Get(f.Key(item.Source)), nil
			}
		}
		if err == nil && e.Entry != nil && e.Alive() && e.Kind == wire.Kind_FILE && !e.Folder.RolledBack && !q.r.core.IsHeld(e.Folder) {
			now = e.Remote
		}
	})
	return now
}
