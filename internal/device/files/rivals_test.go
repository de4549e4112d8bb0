package files_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARuleKeepsFilesBackThoughItsSaveHasNotLanded(t *testing.T) {
	const name, adding = "app/" + rulesName, os.O_WRONLY | os.O_APPEND
	race := func(a, b *member) {
		a.disconnect()
		a.as(newEditor()).open(name, adding).write("*.crt\n").close()
		b.as(newEditor()).open(name, adding).write("*.log\n").close()
		b.wait()
		a.connect()
		settle(a, b)
	}
	hold := func(a, _ *member) { a.program().open(name, adding).write("*.crt\n").closeAndExit(1) }
	for event, c := range map[string]struct{ add, end func(a, b *member) }{
		"held": {hold, func(a, _ *member) { require.NoError(a.t, a.Discard("shared/"+name)) }},
		"lost a race": {race, func(a, _ *member) {
			for _, other := range a.names("app") {
				if strings.Contains(other, "conflict") {
					a.remove(other)
				}
			}
		}},
	} {
		t.Run(event, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withNestedRules(s)
				c.add(a, b)
				for _, stem := range []string{"app/first", "app/after a restart"} {
					time.Sleep(time.Minute)
					a.write(stem+".crt", "secret")
					a.write(stem, "work")
					requireNoLeak(a, b)
					require.Equal(t, "work", b.read(stem))
					a.startAgain()
				}
				c.end(a, b)
				time.Sleep(time.Minute)
				a.write("app/later.crt", "public")
				requireNoLeak(a, b)
				require.Equal(t, "public", b.read("app/later.crt"))
			})
		})
	}
}
