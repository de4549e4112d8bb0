package safe

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompare(t *testing.T) {
	var none Position
	known := Position{5, "a", 1}
	for name, c := range map[string]struct {
		known, head, retained Position
		want                  History
	}{
		"a new device":                    {none, Position{9, "z", 1}, none, Same},
		"an empty folder":                 {none, none, none, Same},
		"up to date":                      {known, known, none, Same},
		"behind":                          {known, Position{9, "z", 1}, known, Same},
		"behind, and not yet asked":       {known, Position{9, "z", 1}, none, Unknown},
		"its position has expired":        {known, Position{9, "z", 1}, Position{8, "y", 1}, Unknown},
		"restored":                        {known, Position{3, "c", 1}, none, Diverged},
		"restored to nothing":             {known, none, none, Diverged},
		"restored, and grown just as far": {known, Position{5, "b", 1}, none, Diverged},
		"restored, and grown further":     {known, Position{9, "z", 1}, Position{5, "b", 1}, Diverged},
		"its op sent again, to its place": {known, Position{5, "a", 2}, none, Diverged},
		"stored without a time":           {Position{5, "a", 0}, known, none, Same},
		"restored, and its op sent again": {known, Position{4, "a", 1}, none, Diverged},
	} {
		require.Equal(t, c.want, Compare(c.known, c.head, c.retained), name)
	}
}

func TestContradicts(t *testing.T) {
	for name, c := range map[string]struct {
		newest      Position
		knownNewest string
		want        bool
	}{
		"unchanged":                 {Position{3, "a", 1}, "a", false},
		"changed since":             {Position{6, "b", 1}, "a", false},
		"made since":                {Position{6, "b", 1}, "", false},
		"gone back":                 {Position{3, "b", 1}, "a", true},
		"made at a position passed": {Position{5, "b", 1}, "", true},
	} {
		require.Equal(t, c.want, Contradicts(Position{5, "x", 1}, c.newest, c.knownNewest), name)
	}
}

func TestHolds(t *testing.T) {
	for name, c := range map[string]struct {
		answer, local Revision
		want          bool
	}{
		"that revision":         {Revision{"a", "x"}, Revision{"a", "x"}, true},
		"no such revision":      {Revision{}, Revision{"a", "x"}, false},
		"no id on either side":  {Revision{}, Revision{}, false},
		"another revision":      {Revision{"b", "x"}, Revision{"a", "x"}, false},
		"its id, other content": {Revision{"a", "y"}, Revision{"a", "x"}, false},
	} {
		require.Equal(t, c.want, Holds(c.answer, c.local), name)
	}
}

func TestHistoriesPartAfterTheFirstForkThatOnlyOneHas(t *testing.T) {
	first, second, third := Fork{1, 10}, Fork{2, 20}, Fork{3, 30}
	require.Zero(t, Parting(nil, nil))
	require.Zero(t, Parting([]Fork{second}, []Fork{first, second}), "an earlier release passed the first")
	require.EqualValues(t, 21, Parting([]Fork{first}, []Fork{first, second, third}))
	require.EqualValues(t, 11, Parting([]Fork{first}, []Fork{second}), "a newer backup was restored")
	require.EqualValues(t, 11, Parting([]Fork{second}, []Fork{{3, 10}}), "an older one was")
}
