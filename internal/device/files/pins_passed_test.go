package files_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPinStaysWithItsNameWhenSyncTakesItsFile(t *testing.T) {
	film := noise(1, 2*megabyte)
	for way, replace := range map[string]func(ana, ben *member, strike func()){
		"equal bytes": func(ana, ben *member, _ func()) {
			ana.write("export", film)
			settle(ana, ben)
			ana.rename("export", "cut")
		},
		"a deletion": func(ana, ben *member, _ func()) {
			ana.remove("cut")
			settle(ana, ben)
			ben.stop()
			ben.start()
			ben.connect()
			ana.write("cut", film)
		},
		"a restore": func(ana, ben *member, strike func()) {
			strike()
			connectInTurn(ben, ana)
		},
	} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				ana, ben := s.join("ana"), s.join("ben")
				strike := s.disaster(ana, ben)
				ana.write("cut", film)
				settle(ana, ben)
				_, err := ben.Evict("shared", nil)
				require.NoError(t, err)
				require.NoError(t, ben.Pin(t.Context(), "shared/cut", nil))
				replace(ana, ben, strike)
				settle(ana, ben)
				ben.disconnect()
				require.Equal(t, brief(tree{"cut": film}), brief(ben.plainTree()))
			})
		})
	}
}

func TestAPinStaysWithItsPathWhenAColleagueReplacesADirectory(t *testing.T) {
	for steps, isPinned := range map[string]bool{
		"md next;u next/f;s;mv d/e old;mv next d/e;s;rm old":                          true,
		"rm d;s;md d;md d/e;u d/e/f":                                                  true,
		"mv d old;s;md d;md d/e;u d/e/f;s;rm old":                                     true,
		"md next;md next/e;u next/e/f;s;rm d;s;mv next d":                             true,
		"md n;s;mv d/e old;mv n d/e;s;rm old;s;md n;s;mv d/e old;s;mv n d/e;s;rm old": true,
		"mv d/e renamed;s;md d/e;u d/e/f":                                             false,
	} {
		inBubble(t, func(t *testing.T, s *servers) {
			ana, ben := s.join("ana"), s.join("ben")
			ana.play("md d;md d/e;w d/e/f")
			settle(ana, ben)
			ben.keepOnDemand("")
			require.NoError(t, ben.Pin(t.Context(), "shared/d/e", nil))
			ana.play(steps)
			ana.write("d/e/f", noise(1, 2*megabyte))
			settle(ana, ben)
			ben.play("s")
			ben.disconnect()
			_, err := ben.tryRead("d/e/f")
			require.Equal(t, isPinned, err == nil, steps)
		})
	}
}

func TestAPinThatWaitsFollowsItsDirectory(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ana.play("md d;w d/f")
		settle(ana, ben)
		ben.keepOnDemand("")
		require.NoError(t, ben.Pin(t.Context(), "shared/d/f", nil))
		ana.play("rm d/f;s;mv d e;s")
		ana.write("e/f", noise(1, 2*megabyte))
		settle(ana, ben)
		ben.disconnect()
		require.Len(t, ben.read("e/f"), 2*megabyte)
	})
}
