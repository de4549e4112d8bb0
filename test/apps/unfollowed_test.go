package apps

import (
	"errors"
	"strings"
	"testing"

	"vouch/internal/testbed/known"
)

func TestACopyThatComesBackOutOfSightOverwritesNothingUnread(t *testing.T) {
	for name, c := range map[string]struct{ before, after string }{
		"by a second outside":  {"cp d/f $OUTSIDE; cp $OUTSIDE/f $OUTSIDE/g", "cp $OUTSIDE/g d/f"},
		"piped from outside":   {"cp d/f $OUTSIDE", "cat $OUTSIDE/f | sort >d/f"},
		"a backup by sed":      {"sed -i.bak s/first/mine/ d/f", "mv d/f.bak d/f"},
		"a compressed archive": {"tar czf x.tgz d", "tar xf x.tgz"},
		"handed to a child": {
			`coproc python3 -uc "import subprocess; open('d/f', 'w').write('mine'); print(); input(); subprocess.run(['dd', 'of=d/f'], input=b'more')"; read <&$COPROC`,
			"echo >&${COPROC[1]}; wait",
		},
	} {
		t.Run(name, func(t *testing.T) {
			var fault error
			if got := race(t, "mkdir d; echo first >d/f", "set -m; "+c.before, c.after); !strings.HasPrefix(got, "theirs") {
				fault = errors.New("the colleague's save was overwritten")
			}
			known.Fails(t, "was overwritten", fault)
		})
	}
}
