package brake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestAStopRemembersWhatGotThroughBeforeAPause(t *testing.T) {
	d := newDevice()
	d.do(80, 0, scramble)
	d.now += int64(runPause + time.Second)
	d.do(80, 0, scramble)
	earlier, grave := Earlier(d.Brake)
	assert.Equal(t, []any{uint32(0), uint32(80), true}, []any{Through(d.Brake), earlier, grave})
}

func TestADeletionByHandDoesNotDateALaterBurst(t *testing.T) {
	for name, online := range map[string]bool{"online": true, "offline, so that all arrives at once": false} {
		d := newDevice()
		began := d.now + int64(5*time.Minute)
		if !online {
			d.now = began + int64(time.Hour)
		}
		d.do(1, 0, func(e *Event) { e.Harm, e.SavedNs = Destroyed, began-int64(5*time.Minute) })
		d.now = max(d.now, began)
		through := d.do(1000, 0, func(e *Event) { e.Harm, e.SavedNs = Destroyed, began })
		earlier, grave := Earlier(d.Brake)
		assert.Equal(t, []any{began, uint32(through), false}, []any{d.BeganNs, Through(d.Brake), grave}, name)
		assert.LessOrEqual(t, earlier, uint32(1))
	}
}
