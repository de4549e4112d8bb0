package syncer

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/clock"
	"vouch/internal/device/rules/fetch"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func TestACallOutlastsAnOverloadButNotTheLackOfALeader(t *testing.T) {
	for name, c := range map[string]struct {
		refusal *rpc.Error
		after   time.Duration
		ends    bool
	}{
		"an overload":                 {&rpc.Error{Code: rpc.Overloaded}, 0, false},
		"no leader":                   {&rpc.Error{Code: rpc.Overloaded, Reason: wire.Leaderless}, 0, true},
		"failures":                    {&rpc.Error{Code: rpc.Unavailable}, 0, true},
		"a failure after a long wait": {&rpc.Error{Code: rpc.Unavailable}, time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var p patience
				time.Sleep(c.after)
				ends := p.endsWith(c.refusal)
				for range (time.Minute - c.after) / time.Second {
					time.Sleep(time.Second)
					ends = p.endsWith(c.refusal)
				}
				require.Equal(t, c.ends, ends)
			})
		})
	}
}

func TestAPatientCallOutlastsAMinuteOfFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, failure := patience{isPatient: true}, &rpc.Error{Code: rpc.Unavailable}
		for _, ends := range []bool{false, false, true} {
			require.Equal(t, ends, p.endsWith(failure))
			time.Sleep(time.Minute)
		}
	})
}

func TestAPatientCallWaitsOutAShortOutage(t *testing.T) {
	const answer = 2 * time.Minute
	outage := func(r *reach) {
		r.set(link.Status{Connected: true})
		r.welcome()
		r.set(link.Status{})
		time.Sleep(15 * time.Second)
	}
	for name, c := range map[string]struct {
		play              func(*reach)
		ordinary, patient time.Duration
	}{
		"never connected": {func(*reach) {}, outageGrace, outageGrace},
		"a long outage":   {outage, outageGrace, longestOutage},
		"paused in one":   {func(r *reach) { outage(r); r.pause() }, outageGrace, 15 * time.Second},
		"two short ones":  {func(r *reach) { outage(r); outage(r); r.set(link.Status{Connected: true}) }, outageGrace, answer},
		"one of a minute": {func(r *reach) { outage(r); time.Sleep(45 * time.Second); r.set(link.Status{Connected: true}) }, outageGrace, answer},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r, start := newReach(func() {}), time.Now()
				call := func(ctx context.Context) <-chan time.Duration {
					lasted := make(chan time.Duration, 1)
					go func() {
						_, _ = whileOnline(ctx, r, func(ctx context.Context) (any, error) { clock.Sleep(ctx, answer); return nil, ctx.Err() })
						lasted <- time.Since(start)
					}()
					return lasted
				}
				ordinary, patient := call(t.Context()), call(fetch.Arriving.With(t.Context()))
				c.play(r)
				require.Equal(t, c.ordinary, <-ordinary)
				require.Equal(t, c.patient, <-patient)
			})
		})
	}
}
