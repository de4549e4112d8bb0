package files_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestTakingTurnsReplacesAColleaguesBackupButNotTheirEditOfIt(t *testing.T) {
	for _, first := range []string{"", "rm scene.blend1;"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			editors := []*member{a.as(newEditor()), b.as(newEditor())}
			save := func(turn int) {
				editor := editors[turn%2]
				editor.read("scene.blend")
				editor.write("scene.blend@", fmt.Sprint("turn ", turn))
				editor.play(first + "mv scene.blend scene.blend1;mv scene.blend@ scene.blend;s")
				settle(a, b, a)
			}
			a.write("scene.blend", "first")
			settle(a, b)
			for turn := range 4 {
				save(turn)
			}
			require.Equal(t, tree{"scene.blend": "turn 3", "scene.blend1": "turn 2"}, requireSame(a, b))
			require.False(t, slices.ContainsFunc(s.revisions(), func(r *wire.Revision) bool { return r.Doubt.GetUnread() }))
			b.play("r scene.blend1;u scene.blend1")
			settle(b, a)
			save(4)
			require.Contains(t, contents(requireSame(a, b)), unread)
		})
	}
}

func TestAStaleSaveReplacesNoColleaguesCopyOfAnEarlierRevision(t *testing.T) {
	for _, steps := range []string{"w config.prod", "rm config.prod", "rm config.prod;w config.prod"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			editor := a.as(newEditor())
			editor.play("w config;w config.prod;s")
			for _, step := range []string{"u config", "u config.prod", "w config"} {
				settle(a, b)
				b.play(step)
				settle(b, a)
			}
			editor.play("r config;" + steps)
			require.Equal(t, unread, requireSame(a, b)["config.prod"], steps)
		})
	}
}

func TestAStaleMoveReplacesNoColleaguesFileWithAnotherNumber(t *testing.T) {
	for name, numbered := range map[string]string{"take1": "take12", "take": "take2", "shot.1": "shot.10"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			editor := a.as(newEditor())
			editor.play("w " + name + ";w " + numbered + ";s")
			for _, step := range []string{"u " + name, "u " + numbered, "w " + name} {
				settle(a, b)
				b.play(step)
				settle(b, a)
			}
			editor.play("r " + name + ";mv " + name + " " + numbered)
			require.Equal(t, unread, requireSame(a, b)[numbered], numbered)
		})
	}
}
