package errand

import (
	"log/slog"
	"strings"

	"vouch/internal/device/quarantine"
)

// MigrateQuarantine brings the items of earlier releases up to date. The core is not locked.
func (l *List) MigrateQuarantine(log *slog.Logger) {
	older, err := l.Quarantine.Migrate(l.folderOf)
	if err != nil {
		log.Warn("cannot bring the quarantine up to date until the next start", "error", err)
	}
	l.Core.Locked(func() { l.Core.Spawn(func() { l.Quarantine.SumOlder(l.Core.Context(), older) }) })
}

// folderOf goes by an item's file, or else by a name that no later folder has taken. It is zero in doubt.
func (l *List) folderOf(item quarantine.Item) (id uint64) {
	name, _, _ := strings.Cut(item.Path, "/")
	l.Core.Locked(func() {
		for _, f := range l.Core.Folders() {
			if item.Source != 0 && l.Core.Peek(f.Key(item.Source)) != nil {
				id = f.Id
				return
			} else if f.Name == name && f.AddedNs <= item.Time.UnixNano() {
				id = f.Id
			}
		}
	})
	return id
}
