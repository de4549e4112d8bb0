package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestADeletionOfAFormerNameIsDroppedWhoeverMovedItAndWhateverIsKept(t *testing.T) {
	for _, mover := range []string{"deleter", "colleague"} {
		for _, drops := range []bool{false, true} {
			w := newWorld(t)
			report := w.put("report", "2026")
			w.do(mover, w.move(report, w.place("kept")), wire.Outcome_APPLIED)
			if drops {
				w.Apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: testFolder, DropThrough: uint64(len(w.log))}})
			}
			w.do("deleter", w.on(report, wire.Op_DELETE), wire.Outcome_DROPPED)
			w.do("deleter", w.on(w.at("kept"), wire.Op_DELETE), wire.Outcome_APPLIED)
		}
	}
}

func TestExtendedAttributesThatCrowdOutAColleaguesAreMarked(t *testing.T) {
	for size, want := range map[int]string{100: "", 40_000: crowdedOut} {
		for _, writes := range []bool{false, true} {
			w := newWorld(t)
			tag := func(op *wire.Op, name string) *wire.Op {
				op.Attributes = &wire.Attributes{Xattrs: []*wire.Xattr{{Name: []byte(name), Value: make([]byte, size)}}}
				return op
			}
			file := w.put("f", "text")
			w.do("first", tag(w.on(file, wire.Op_SET_ATTRIBUTES), "user.comments"), wire.Outcome_APPLIED)
			earlier, later := w.at("f"), w.on(file, wire.Op_SET_ATTRIBUTES)
			if writes {
				later = w.write(file, "edited")
			}
			w.do("second", tag(later, "user.preview"), wire.Outcome_APPLIED)
			if require.Equal(t, want, w.at("f").Doubt.GetReason()); want != "" {
				require.Equal(t, earlier.Id, w.at("f").Doubt.Before)
			}
		}
	}
}
