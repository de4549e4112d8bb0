package files_test

import (
	"errors"
	"slices"
	"testing"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestABareRemovalSparesAFileThatCameAfterItsProgramFoundNone(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		program := a.as(newEditor())
		program.play("stat f")
		b.play("u f")
		settle(b, a)
		program.play("rm f")
		var wrong error
		if requireSame(a, b)["f"] != unread {
			wrong = errors.New("a colleague's unread file was deleted")
		}
		known.Fails(t, "unread file", wrong)
	})
}

func TestAMarkerFollowsARenameWhoseNewNameIsDeletedAtOnce(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("current", "result")
		a.wait()
		a.as(newEditor()).play("mv current take;w DONE;rm take;s")
		a.wait()
		first := func(name string) int {
			return slices.IndexFunc(s.revisions(), func(r *wire.Revision) bool { return string(r.Place.Name) == name })
		}
		var wrong error
		if first("take") < 0 || first("take") > first("DONE") {
			wrong = errors.New("the marker passed the rename")
		}
		known.Fails(t, "passed the rename", wrong)
	})
}
