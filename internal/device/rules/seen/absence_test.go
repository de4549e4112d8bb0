package seen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func TestASearchBindsTheCommandsOfItsOwnJob(t *testing.T) {
	const maker, recipe, command = 20, 21, 22
	for group, stale := range map[seen.Process]bool{maker: true, recipe: false} {
		m := newMachine()
		m.processes[maker] = seen.ProcessInfo{Stamp: 1, Group: maker}
		m.processes[recipe] = seen.ProcessInfo{Stamp: 1, Parent: maker, IsShell: true, Group: group}
		m.processes[command] = seen.ProcessInfo{Stamp: 1, Parent: recipe, Group: group}
		m.Miss(maker, recent.Path)
		m.Program(command).Create(recent)
		require.Equal(t, stale, m.Program(command).Stale(recent, seen.Replace))
	}
}
