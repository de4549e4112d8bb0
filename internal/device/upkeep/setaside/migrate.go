package setaside

import (
	"log/slog"
	"strings"
	"time"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/tree"
)

// MigrateQuarantine brings the items of earlier releases up to date. The core is not locked.
func (l *List) MigrateQuarantine(namedSince func(*tree.Folder, time.Time) bool, log *slog.Logger) {
	older, err := l.Quarantine.Migrate(func(item quarantine.Item) uint64 { return l.folderOf(item, namedSince) })
	if err != nil {
		log.Warn("cannot bring the quarantine up to date until the next start", "error", err)
	}
	l.Core.Locked(func() { l.Core.Spawn(func() { l.Quarantine.SumOlder(l.Core.Context(), older) }) })
}

// folderOf goes by an item's file, or else by a name that its folder had by then. It is zero in doubt.
func (l *List) folderOf(item quarantine.Item, namedSince func(*tree.Folder, time.Time) bool) (id uint64) {
	name, _, _ := strings.Cut(item.Path, "/")
	l.Core.Locked(func() {
		for _, f := range l.Core.Folders() {
			if item.Source != 0 && l.Core.Peek(f.Key(item.Source)) != nil {
				id = f.Id
				return
			} else if f.Name == name && !namedSince(f, item.Time) {
				id = f.Id
			}
		}
	})
	return id
}
