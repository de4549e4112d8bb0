package finished

import (
	"slices"

	"vouch/internal/device/rules/habits"
)

// A time limit cuts most commands short. For one that runs until it is stopped, it is the end that was meant.

// noteLimited follows news of a program, whose parent may be such a limit.
func (h *history) noteLimited(p *program) {
	if i, found := slices.BinarySearch(h.limited, p.parent); found {
		h.limited = slices.Delete(h.limited, i, i+1)
	}
	if !p.feeds && !p.delegated && (p.command.Follows || habits.RunsUntilStopped.Of(p.command.tool())) {
		h.limited.add(p.parent)
	}
}

func (h *history) isLimit(id ID, command Command) bool {
	return h.limited.has(id) && command.has(habits.LimitsTime)
}

// asMeant takes the end of such a limit for a success.
func (h *history) asMeant(id ID, status Status) Status {
	if status.Code == habits.TimeIsUp && h.isLimit(id, status.Command) {
		status.Code = 0
	}
	return status
}
