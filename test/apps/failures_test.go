package apps

import (
	"fmt"
	"testing"

	"vouch/internal/device/front/process"
	"vouch/internal/testbed"
	"vouch/internal/testbed/known"

	"github.com/stretchr/testify/assert"
)

func TestAScriptThatFailsInTheMiddleOfItsOutputLeavesNoUnmarkedFile(t *testing.T) {
	const dump = `sh -c "echo row; sleep 0.2; exit 3"`
	forms := []string{
		`{ echo header; ` + dump + ` | sort; echo footer; }`,
		`for table in a b; do ` + dump + ` | sort; done`,
		`( echo header; ` + dump + ` | sort; echo footer )`,
		`( echo header; cd absent; echo footer )`,
		`( echo header; ` + dump + ` >/dev/null || exit 1; echo footer )`,
	}
	bed, a, b := pair(t)
	for i, form := range forms {
		sh(t, a, fmt.Sprintf(`bash -c 'set -eo pipefail; %s >%d; echo done' || true`, form, i))
	}
	bed.Sync()
	for name := range contents(t, b) {
		if mark := markOn(b, name); mark == "" && (testbed.AsUser() || !process.KeepsStatus()) {
			known.Races(t, "end was missed", fmt.Errorf("%s: its shell's end was missed", name))
		} else {
			assert.NotEmpty(t, mark, name)
		}
	}
}
