package rendezvous

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"vouch/internal/clock"
)

// Time is counted in roll calls, so that a host which stalls blames nobody else.
const (
	rollInterval = 5 * time.Second
	// patientRolls is how many pass before the host names a party that is silent or awaited, and again names it.
	patientRolls = 3
	mostNamed    = 6
)

func (h *Host) callRolls(ctx context.Context, say func(string)) {
	for clock.Sleep(ctx, rollInterval) {
		for _, remark := range h.callRoll() {
			say(remark)
		}
	}
}

func (h *Host) callRoll() (remarks []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	remark := func(format string, applies func(party string) bool) {
		if parties := slices.DeleteFunc(slices.Clone(h.parties), func(party string) bool { return !applies(party) }); len(parties) > 0 {
			remarks = append(remarks, fmt.Sprintf(format, len(parties), len(h.parties), strings.Join(parties[:min(len(parties), mostNamed)], ", ")))
		}
	}
	h.roll++
	remark("WARNING: %d of %d parts are silent, and may be lost: %s", func(party string) bool {
		return !h.handedIn[party] && h.roll-h.heard[party] > patientRolls
	})
	for name, p := range h.phases {
		if (h.roll-p.firstRoll)%patientRolls == 0 {
			remark("waiting for %d of %d parts to reach "+name+": %s", h.awaits(p))
		}
	}
	return remarks
}

func (h *Host) hearFrom(party string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.heard[party] = h.roll
}

func (p *Party) answerRolls(ctx context.Context) {
	for clock.Sleep(ctx, rollInterval) {
		_, _ = p.post(ctx, "clock", "", nil) // The host reports a silence.
	}
}
