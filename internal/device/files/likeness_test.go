package files_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/held"
)

func TestHeldTextThatComesBackChangedIsMarked(t *testing.T) {
	discard := func(a *member) { require.NoError(a.t, a.Discard("shared/doc")) }
	for name, c := range map[string]struct {
		meanwhile func(a *member)
		marked    string
	}{
		"still held":         {func(*member) {}, "upper new"},
		"held for long":      {func(*member) { time.Sleep(2 * time.Hour) }, "upper new"},
		"discarded":          {discard, "upper new"},
		"discarded long ago": {func(a *member) { discard(a); time.Sleep(2 * time.Hour) }, "upper"},
		"accepted":           {func(a *member) { require.NoError(a.t, a.Accept("shared/doc")) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				a.write("upper", "THE FIRST HALF OF IT, AND THE REST")
				a.write("grows", "The first")
				a.program().open("doc", overwrite).write("the first half of it").closeAndExit(1)
				a.wait()
				a.program().write("unread", "The first half of it")
				a.wait()
				a.program().read("doc")
				a.wait()
				c.meanwhile(a)
				for name, text := range map[string]string{
					"upper": "THE FIRST HALF OF IT", "new": "a first half of it\r\n",
					"whole": "the first half of it, and the rest", "other": "some other words of that length", "grows": "The first half of it",
				} {
					a.program().write(name, text)
				}
				a.wait()
				for _, name := range []string{"upper", "new"} {
					require.Equal(t, strings.Contains(c.marked, name), strings.Contains(s.markOn(name), held.Resembles), name)
				}
				for _, name := range []string{"unread", "whole", "other", "grows"} {
					require.Empty(t, s.markOn(name), name)
				}
			})
		})
	}
}
