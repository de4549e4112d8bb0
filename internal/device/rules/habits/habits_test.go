package habits_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/habits"
)

func TestAProgramIsKnownUnderItsVariantsAndNoOtherName(t *testing.T) {
	for habit, names := range map[habits.Habit]map[string]bool{
		habits.Interprets: {"python": true, "python3.13": true, "pythonista": false, "": false},
		habits.BacksUp:    {"vim": true, "vim.basic": true, "vimdiff": false, "emacs": false},
		habits.ShowsText:  {"less": true, "vim.tiny": true, "emacs-gtk": true, "less.sh": false, "grep": false},
		habits.Copies:     {"cp": true, "7z": true, "cp2": false, "cp.sh": false},
	} {
		for name, has := range names {
			require.Equal(t, has, habit.Of(name), name)
		}
	}
}
