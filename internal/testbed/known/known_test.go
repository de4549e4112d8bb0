package known

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Errorf(string, ...any) { r.failed = true }

func TestAMarkExcusesOnlyTheStatedFault(t *testing.T) {
	stated, other := errors.New("the save was lost"), errors.New("the cluster did not start")
	for name, c := range map[string]struct {
		mark  func(testing.TB, string, error)
		fault error
		fails bool
	}{
		"the stated fault":          {Fails, stated, false},
		"another fault":             {Fails, other, true},
		"a bug that was fixed":      {Fails, nil, true},
		"a race that showed":        {Races, stated, false},
		"another fault than a race": {Races, other, true},
		"a race that did not show":  {Races, nil, false},
	} {
		r := &recorder{TB: t}
		if c.mark(r, "was lost", c.fault); r.failed != c.fails {
			t.Errorf("%s: the test failed: %v, want %v", name, r.failed, c.fails)
		}
	}
}
