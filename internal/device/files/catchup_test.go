package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAColleaguesRuleStopsWhatWasQueuedWhileAway(t *testing.T) {
	for way, comeBack := range map[string]func(*member){"reconnecting": (*member).connect, "restarting": (*member).startAgain} {
		for _, directory := range []string{"", "project/"} {
			t.Run(way+"/"+directory, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withSecrets(s)
					a.disconnect()
					b.write(directory+rulesName, rulesText+"*.pem\n")
					b.wait()
					large := "secret" + noise(1, 2*wire.BlockSize)
					a.write("project/a.pem", "secret")
					a.write("project/large.pem", large)
					a.write("done", "work")
					time.Sleep(time.Minute)
					a.beforeFetch = func(wire.Hash) { time.Sleep(time.Second) }
					comeBack(a)
					requireNoLeak(a, b)
					require.Equal(t, "work", b.read("done"))
					require.Equal(t, "secret", a.read("project/a.pem"))
					require.True(t, s.blocks[wire.Sum([]byte(large[:wire.BlockSize]))] == nil, "a block has left")
				})
			})
		}
	}
}

func TestAQueueWaitsInOrderUntilNewRulesCanBeFetched(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("marker", "0")
		settle(a, b)
		a.disconnect()
		b.write(rulesName, "*.pem\n")
		b.wait()
		s.log[len(s.log)-1].Blocks = nil
		a.write("data", "1")
		a.write("site.pem", "secret")
		a.write("marker", "1")
		time.Sleep(time.Minute)
		fetchable := make(chan struct{})
		a.beforeFetch = func(wire.Hash) { <-fetchable }
		a.connect()
		time.Sleep(time.Hour)
		marker := b.read("marker")
		close(fetchable)
		require.Equal(t, "0", marker)
		requireNoLeak(a, b)
		require.Equal(t, "1", b.read("data"))
		require.Equal(t, "1", b.read("marker"))
	})
}

func TestAColleaguesRuleAppliesThoughThisDevicesChangesKeepItFromArriving(t *testing.T) {
	for way, change := range map[string]func(a, b *member){
		"both edit the rules": func(a, b *member) {
			b.write(rulesName, rulesText+"payroll\n")
			a.write(rulesName, rulesText+"*.o\n")
			a.mkdir("new")
		},
		"both make the directory": func(a, b *member) {
			b.mkdir("new")
			b.write("new/"+rulesName, "payroll\n")
			a.mkdir("new")
		},
	} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				a.disconnect()
				change(a, b)
				b.wait()
				a.write("new/payroll", "secret")
				a.write("new/code", "work")
				time.Sleep(time.Minute)
				a.connect()
				requireNoLeak(a, b)
				require.Equal(t, "work", b.read("new/code"))
				require.Equal(t, "secret", a.read("new/payroll"))
			})
		})
	}
}
