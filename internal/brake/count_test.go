package brake

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vouch/internal/wire"
)

// device commits one event at a time.
type device struct {
	*wire.Brake
	now, elsewhere int64
	files          uint64
}

func newDevice() *device { return &device{Brake: &wire.Brake{}, now: 1e18} }

// do returns how many of n events got through.
func (d *device) do(n int, gap time.Duration, event func(*Event)) int {
	for i := range n {
		d.now, d.files = d.now+int64(gap), d.files+1
		e := Event{File: d.files * 0x9e3779b97f4a7c15, SavedNs: d.now, DatedNs: d.now}
		event(&e)
		if d.Brake = Count(d.Brake, Commit{[]Event{e}, d.now, DefaultThreshold, d.elsewhere, 5, nil}); Stopped(d.Brake) {
			return i
		}
	}
	return n
}

func scramble(e *Event) { e.Harm = Scrambled }
func remove(e *Event)   { e.Harm, e.Deletes = Destroyed, true }

func TestHowManyGetThrough(t *testing.T) {
	for name, c := range map[string]struct {
		gap   time.Duration
		event func(*Event)
		want  int
	}{
		"scrambled at once":             {time.Millisecond, scramble, 80},
		"scrambled, one a minute":       {time.Minute, scramble, 84},
		"scrambled, 20 an hour":         {3 * time.Minute, scramble, 95},
		"deleted at once":               {time.Millisecond, remove, 400},
		"deleted, two a minute":         {30 * time.Second, remove, 464},
		"deleted, a person's 300 a day": {24 * time.Hour / 300, remove, 5000},
		"the same 50 files, often":      {time.Second, func(e *Event) { e.Harm, e.File = Scrambled, e.File%50*8 }, 5000},
		"new noise":                     {time.Millisecond, func(e *Event) { e.Noise = true }, 5000},
	} {
		assert.Equal(t, c.want, newDevice().do(5000, c.gap, c.event), name)
	}
}

func TestADeletionThatNoiseStandsForIsScrambling(t *testing.T) {
	for pause, want := range map[time.Duration]int{time.Second: 80, 2 * noisePause: 400} {
		d := newDevice()
		d.do(1000, 0, func(e *Event) { e.Noise = true })
		d.now += int64(pause)
		assert.Equal(t, want, d.do(1000, 0, remove))
	}
}

func TestOtherFoldersUseTheThresholdToo(t *testing.T) {
	d := newDevice()
	d.elsewhere = Whole / 4 * 3
	assert.Equal(t, 100, d.do(1000, 0, remove))
}

func TestAStopSaysWhenItsRunBegan(t *testing.T) {
	d := newDevice()
	d.do(100, 0, remove)
	first := d.now
	d.now += int64(time.Hour)
	began := d.now
	through := d.do(1000, 0, scramble)
	assert.Equal(t, []any{first, began, uint32(through), true}, []any{d.FirstNs, d.BeganNs, Through(d.Brake), d.ForScrambling})
}

func TestAnApprovalCoversOnlyWhatWasSaved(t *testing.T) {
	for name, c := range map[string]struct {
		gap   time.Duration
		dated func(approved, now int64) int64
		want  int
	}{
		"saved before":                     {time.Second, func(approved, _ int64) int64 { return approved }, 1000},
		"saved after":                      {time.Second, func(_, now int64) int64 { return now }, 80},
		"a released client, without pause": {time.Second, func(_, _ int64) int64 { return 0 }, 1000},
		"a released client, after a pause": {undatedPause + 1, func(_, _ int64) int64 { return 0 }, 84},
	} {
		d := newDevice()
		d.do(1000, 0, scramble)
		approved := d.now
		d.Brake = Resume(Decide(d.Brake, wire.BrakeRequest_APPROVE, approved), approved, approved, 0)
		assert.Equal(t, c.want, d.do(1000, c.gap, func(e *Event) { e.Harm, e.DatedNs = Scrambled, c.dated(approved, d.now) }), name)
	}
}

func TestAnOrderToDiscardSparesLaterWork(t *testing.T) {
	d := newDevice()
	assert.Equal(t, wire.Brake_COUNTING, Decide(d.Brake, wire.BrakeRequest_APPROVE, d.now).State, "nothing is approved in advance")
	d.do(1000, 0, remove)
	told, later := Decide(d.Brake, wire.BrakeRequest_DISCARD, d.now), d.now+int64(time.Hour)
	assert.True(t, Stopped(Resume(told, later, later, d.now)))
	assert.True(t, Stopped(Resume(told, later, later, 0)))
	assert.False(t, Stopped(Resume(told, later, later, later)))
}
