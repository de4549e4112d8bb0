package apps

import (
	"errors"
	"testing"

	"vouch/internal/testbed/known"
)

func TestAStumpReplacesNothingThoughItsProgramTakesLongToEnd(t *testing.T) {
	need(t, "python3")
	bed, a, b := pair(t)
	a.Write("doc", goodText)
	bed.Sync()
	sh(t, a, `python3 -c 'import threading as t; f = open("doc", "w"); f.write("half"); t.Timer(4, int).start(); f.close(); raise KeyError' || true`)
	bed.Sync()
	var fault error
	if b.Read("doc") != goodText {
		fault = errors.New("the stump was published")
	}
	known.Races(t, "stump was published", fault)
}

func TestAProducerThatIsKilledBehindANamedPipePublishesNothing(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("doc", goodText)
	bed.Sync()
	sh(t, a, `mkfifo $OUTSIDE/pipe; sh -c 'echo half; kill -9 $$' >$OUTSIDE/pipe & cat $OUTSIDE/pipe >doc; wait`)
	bed.Sync()
	var fault error
	if b.Read("doc") != goodText {
		fault = errors.New("the stump was published")
	}
	known.Fails(t, "stump was published", fault)
}
