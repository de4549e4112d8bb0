package apps

import (
	"errors"
	"testing"

	"vouch/internal/testbed/known"
)

func TestAStumpReplacesNothingWhereItsProgramLooksFinished(t *testing.T) {
	need(t, "dash", "python3")
	bed, a, b := pair(t)
	scripts := map[string]string{
		"converted": `python3 -c 'text = open("held").read(); open("converted", "w").write(text.upper())'`,
		"joined":    `python3 -c 'import threading as t; f = open("joined", "w"); f.write("half"); t.Timer(4, int).start(); f.close(); raise KeyError' || true`,
	}
	for name := range scripts {
		a.Write(name, goodText)
	}
	sh(t, a, `dash -c 'echo half; exit 143' >held || true`)
	bed.Sync()
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			sh(t, a, script)
			bed.Sync()
			var fault error
			if b.Read(name) != goodText {
				fault = errors.New("the stump was published")
			}
			known.Races(t, "stump was published", fault)
		})
	}
}
