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

func TestAProducerThatIsKilledBeforeItsFileIsOpenedPublishesNothing(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("doc", goodText)
	bed.Sync()
	sh(t, a, `sh -c 'echo half; kill -9 $$' | perl -e '@all = <STDIN>; open F, ">doc"; print F @all' || true`)
	bed.Sync()
	var fault error
	if b.Read("doc") != goodText {
		fault = errors.New("the stump was published")
	}
	known.Fails(t, "stump was published", fault)
}
