package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

const (
	markerName               = "marker.bin"
	marker     content.Shape = "0000000000000006*4"
	half       content.Shape = "0000000000000005*2"
)

// pipeline has dev1 save the file and then a marker. dev2 reads the marker at second 53, and then the file.
func (s *story) pipeline(found content.Shape) {
	s.wait("dev2", 45)
	s.save("dev1", 50, 5, second, later)
	s.save("dev1", 51, 6, content.Absent, marker).Save.Path = markerName
	s.revise("r4", "r2", name, later)
	s.revise("m1", "", markerName, marker)
	s.read("dev2", 53, marker).Read.Path = markerName
	s.read("dev2", 54, found)
}

// overtake has a pipeline's marker committed first.
func (s *story) overtake() {
	s.pipeline(later)
	s.log[3], s.log[4] = s.log[4], s.log[3]
}

// lateWithout has a read come late while block1 is out in z1, and meta1 in some zone.
func (s *story) lateWithout(zone string) {
	for server, zone := range map[string]string{"block1": "z1", "meta1": zone} {
		s.add(server, 49, record.Event{Fault: &record.Fault{Kind: record.EmptyDisk, Server: true, Zone: zone}}).End = at(70)
	}
	s.saveLater()
	s.read("dev2", 66, second)
}

// failRead has dev2 paused from second 62 to 64, after a save by dev1 that is dated 60, and a read fail there.
func (s *story) failRead(from, to float64, shape content.Shape) {
	s.saveLater()
	s.add("dev2", 62, record.Event{Fault: &record.Fault{Kind: record.CutOff}}).End = at(64)
	e := s.read("dev2", from, shape)
	e.End, e.Err = at(to), eio
}

// readDraft has dev2 read the file just after its writer was killed.
func (s *story) readDraft(shape content.Shape) { s.read("dev2", 31, shape).Read.Draft = true }

// mark has a program that never fails make a save that gets a mark.
func (s *story) mark(node string, shape content.Shape) {
	s.save(node, 50, 5, second, shape).Save.Program = 1
	s.revise("r4", "r2", name, shape)
	s.doubts = map[string]string{"r4": "it may be unfinished"}
}

// markUnseen has a save vouched for, its client killed at second 70, and its program end at another.
func (s *story) markUnseen(exit float64, isSynced bool) {
	e := s.save("dev1", 50, 5, second, later)
	e.Save.Program, e.Save.Fsync = 1, isSynced
	s.wait("dev1", 51)
	s.fault("dev1", 70, record.Kill)
	s.add("dev1", exit, record.Event{Exit: &record.Exit{Program: 1}})
	s.revise("r4", "r2", name, later)
	s.doubts = map[string]string{"r4": "Vouch could not learn how the program writing it ended"}
}

// markOnTop has dev2's save marked, over one by dev1. Program 2 on dev1 then fails.
func (s *story) markOnTop(program uint64, reason string) {
	s.save("dev1", 50, 5, second, later).Save.Program = program
	s.save("dev2", 51, 6, later, marker).Save.Program = 1
	e := s.read("dev1", 52, content.Absent)
	e.Read.Program, e.Err = 2, eio
	s.fault("dev1", 52, record.Kill)
	s.revise("r4", "r2", name, later)
	s.revise("r5", "r4", name, marker)
	s.doubts = map[string]string{"r5": reason}
}

func TestTheRulesOfLongRuns(t *testing.T) {
	for _, c := range []struct {
		what   string
		breaks Rule // none, if the record is honest
		tell   func(*story)
	}{
		{"a marker comes with its data", "", func(s *story) { s.pipeline(later) }},
		{"a marker comes alone", CauseFirst, func(s *story) { s.pipeline(second) }},
		{"so it does after its author was killed", CauseFirst, func(s *story) { s.pipeline(second); s.fault("dev1", 52, record.Kill) }},
		{"its reader has gone offline", "", func(s *story) { s.pipeline(second); s.fault("dev2", 53.5, record.CutOff) }},
		{"a marker is committed first", Committed, (*story).overtake},
		{"the save before it had rotted", "", func(s *story) { s.overtake(); s.fault("dev1", 50.5, record.Rot) }},

		{"an append is folded into the next", Acknowledged, func(s *story) {
			s.save("dev1", 50, 5, second, second+" "+later).Save.Pattern = record.Append
			s.save("dev1", 51, 6, second+" "+later, second+" "+later+" "+marker).Save.Pattern = record.Append
			s.revise("r4", "r2", name, second+" "+later+" "+marker)
		}},
		{"a revision has only its last segment", WholeHistory, func(s *story) {
			s.save("dev1", 50, 5, second, second+" "+later).Save.Pattern = record.Append
			s.revise("r4", "r2", name, later)
		}},

		{"a read is late without one zone", TenSeconds, func(s *story) { s.lateWithout("z1") }},
		{"a read is late without two", "", func(s *story) { s.lateWithout("z2") }},

		{"a read gives a wrong byte before it fails", RightBytes, func(s *story) { s.failRead(61, 62.1, half+" wrong*1") }},

		{"a neighbour serves a removed member", Story(record.Sites), func(s *story) {
			s.add(record.Office, 50, record.Event{Claim: &record.Claim{Topic: record.Sites, Want: "{9 0}", Got: "{9 1}"}})
		}},
		{"a disabled person reads on while two servers are out", Story(record.People), func(s *story) {
			s.freeze("meta1", "meta2")
			s.add(record.Office, 50, record.Event{Claim: &record.Claim{Topic: record.People, Want: "true", Got: "false"}})
		}},

		{"a healthy save is marked", Unmarked, func(s *story) { s.mark("dev1", later) }},
		{"it is shorter, after a draft that was read", "", func(s *story) { s.readDraft(killed); s.mark("dev2", half) }},
		{"it is no shorter", Unmarked, func(s *story) { s.readDraft(killed); s.mark("dev2", later) }},
		{"that draft was never shown", Unmarked, func(s *story) { s.readDraft(second); s.mark("dev2", half) }},
		{"that draft was another device's", Unmarked, func(s *story) { s.readDraft(killed); s.mark("dev1", half) }},
		{"a finished save came between", Unmarked, func(s *story) {
			s.readDraft(killed)
			s.save("dev2", 45, 6, second, marker)
			s.mark("dev2", half)
		}},
		{"it is marked in a failed colleague's place", "", func(s *story) { s.markOnTop(2, "on top of a save by dev1") }},
		{"that colleague's program never failed", Unmarked, func(s *story) { s.markOnTop(3, "on top of a save by dev1") }},
		{"the mark has another reason", Unmarked, func(s *story) { s.markOnTop(2, "it replaced a save by dev1") }},
		{"its program ended while no client ran", "", func(s *story) { s.markUnseen(70, false) }},
		{"but the save was synced", Unmarked, func(s *story) { s.markUnseen(70, true) }},
		{"its program ended well before the crash", Unmarked, func(s *story) { s.markUnseen(60, false) }},
		{"its program outlived the crash", Unmarked, func(s *story) { s.markUnseen(75, false) }},
		{"its program failed next", "", func(s *story) {
			s.save("dev1", 50, 5, second, later).Save.Program = 1
			e := s.save("dev1", 51, 6, later, marker)
			e.Save.Program, e.Err = 1, full
			s.fault("dev1", 51, record.FullDisk)
			s.revise("r4", "r2", name, later)
			s.doubts = map[string]string{"r4": "it may be unfinished"}
		}},
	} {
		t.Run(c.what, func(t *testing.T) {
			s := honest()
			s.long = true
			if c.tell(s); c.breaks == "" {
				require.Empty(t, s.broken())
			} else {
				require.Contains(t, s.broken(), c.breaks)
			}
		})
	}
}
