package files_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestAProgramThatFoundNoDirectoryReplacesNoFileThatCameSince(t *testing.T) {
	requireArrivalKept(t, "d/f", "md d;u d/f", "w d/f")
}

func TestACopyThatLooksAtItsDestinationReplacesNoFileThatCameSince(t *testing.T) {
	requireArrivalKept(t, "f", "u f", "stat f;stat f;w f")
}

func requireArrivalKept(t *testing.T, name, colleague, steps string) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		program := a.as(newEditor())
		require.ErrorIs(t, program.look(name), os.ErrNotExist)
		b.play(colleague)
		settle(b, a)
		program.play(steps)
		var fault error
		if !slices.Contains(contents(requireSame(a, b)), unread) {
			fault = errors.New("the arrival was overwritten")
		}
		known.Fails(t, "the arrival was overwritten", fault)
	})
}
