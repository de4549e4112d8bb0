package doubt

import (
	"strings"

	"vouch/internal/wire"
)

// Without undoes With.
func Without(mark *wire.Doubt, reason string) *wire.Doubt {
	rest := strings.Replace("; "+mark.GetReason(), "; "+reason, "", 1)
	return &wire.Doubt{Reason: strings.TrimPrefix(rest, "; "), Unread: mark.GetUnread()}
}
