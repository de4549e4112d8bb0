package check

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

const (
	name       = "a.bin"
	copyName   = "a (conflict from dev2).bin"
	backupName = "a.bak5"

	eio  = "input/output error"
	full = "no space left on device"

	first  content.Shape = "0000000000000001*4"
	second content.Shape = "0000000000000002*4"
	loser  content.Shape = "0000000000000003*4"
	killed content.Shape = "0000000000000004*4"
	later  content.Shape = "0000000000000005*4"
)

func at(seconds float64) time.Time {
	return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration(seconds * float64(time.Second)))
}

// story is a record in the making.
type story struct {
	events     []record.Event
	log        []record.Revision
	bytes      map[string]content.Shape // by revision
	files      map[string]content.Shape // on both devices at the end
	quarantine []record.Item            // on dev2 at the end
	doubts     map[string]string
	long       bool
}

func (s *story) add(node string, seconds float64, e record.Event) *record.Event {
	e.Node, e.Start, e.End = node, at(seconds), at(seconds+0.1)
	s.events = append(s.events, e)
	return &s.events[len(s.events)-1]
}

func (s *story) save(node string, seconds float64, id uint64, base, result content.Shape) *record.Event {
	return s.add(node, seconds, record.Event{Save: &record.Save{ID: id, Path: name, Pattern: record.Overwrite, Fsync: true, Base: base, Result: result}})
}

func (s *story) read(node string, seconds float64, shape content.Shape) *record.Event {
	return s.add(node, seconds, record.Event{Read: &record.Read{Path: name, Shape: shape}})
}

func (s *story) command(node string, seconds float64, c record.Command) *record.Event {
	return s.add(node, seconds, record.Event{Command: &c})
}

func (s *story) wait(node string, seconds float64) {
	s.command(node, seconds, record.Command{Name: "wait"})
}

func (s *story) fault(node string, seconds float64, kind record.FaultKind) {
	s.add(node, seconds, record.Event{Fault: &record.Fault{Kind: kind, Path: name}})
}

func (s *story) revise(id, parent, name string, shape content.Shape) {
	s.log = append(s.log, record.Revision{Revision: id, Parent: parent, Device: "dev1", Path: "shared/" + name, Time: at(60), Deleted: shape == content.Absent})
	s.bytes[id], s.files[name] = shape, shape
}

// saveLater has dev1 make a save that is acknowledged by second 51.
func (s *story) saveLater() {
	s.save("dev1", 50, 5, second, later)
	s.wait("dev1", 51)
	s.revise("r4", "r2", name, later)
}

// freeze stops servers from before saveLater until after its wait.
func (s *story) freeze(servers ...string) {
	for _, server := range servers {
		s.add(server, 49, record.Event{Fault: &record.Fault{Kind: record.Frozen, Server: true}}).End = at(52)
	}
}

// follow has dev2's edit follow the file to the backup name of a slow save by dev1.
func (s *story) follow() {
	slow := s.save("dev1", 50, 5, second, later)
	slow.Save.Pattern, slow.Start, slow.End = record.MoveAway, at(46), at(51)
	s.revise("r4", "r2", backupName, second)
	s.revise("r5", "", name, later)
	for i, edit := range []content.Shape{"0000000000000006*4", "0000000000000007*4"} {
		s.save("dev2", 50+float64(i), uint64(6+i), s.files[backupName], edit)
		s.revise(fmt.Sprint("e", i), []string{"r4", "e0"}[i], backupName, edit)
		s.log[len(s.log)-1].Device = "dev2"
	}
}

// twin has dev1 make a leaf and a conflict copy of it, which mover moves under the leaf's own name.
func (s *story) twin(mover string) {
	const original, copied content.Shape = "0000000000000008*4", "0000000000000009*4"
	s.save("dev1", 50, 8, content.Absent, original).Save.Path = "leaf.bin"
	s.save("dev1", 51, 9, content.Absent, copied).Save.Path = "leaf.bin"
	s.revise("l1", "", "leaf.bin", original)
	s.revise("l2", "", "leaf (conflict from dev1).bin", copied)
	s.revise("l3", "l2", "directory/leaf.bin", copied)
	s.log[len(s.log)-1].Device = mover
	maps.DeleteFunc(s.files, func(name string, _ content.Shape) bool { return record.IsLeaf(name) })
	s.files["leaf.bin"] = original + copied
	s.read("dev2", 91, copied).Read.Path = "leaf.bin"
	s.read("dev2", 92, original).Read.Path = "leaf.bin"
}

// resurface has dev1's save published after the one that followed it, with a fault in between. Its disk is copied at backup.
func (s *story) resurface(backup float64, kind record.FaultKind) {
	const skipped content.Shape = "0000000000000008*4"
	s.save("dev1", 49, 8, second, skipped)
	s.add("dev1", backup, record.Event{Fault: &record.Fault{Kind: record.Kill, Detail: record.BackedUp}})
	s.save("dev1", 50, 5, skipped, later)
	s.fault("dev1", 50.5, record.LostPart)
	s.revise("r4", "r2", name, later)
	s.fault("dev1", 61, kind)
	s.revise("r5", "", "a (conflict from dev1).bin", skipped)
	s.log[len(s.log)-1].Time = at(49) // A revision bears the time of its save.
}

// outliveRot has dev1's save rot unsent before a wait, and reach the history only after a fault at second 61.
func (s *story) outliveRot(kind record.FaultKind) {
	s.save("dev1", 50, 5, second, later)
	s.add("dev1", 50.2, record.Event{Fault: &record.Fault{Kind: record.Kill, Detail: record.BackedUp}})
	s.fault("dev1", 50.5, record.Rot)
	s.wait("dev1", 51)
	s.wait("dev2", 52)
	s.read("dev2", 53, second)
	s.fault("dev1", 61, kind)
	s.revise("r4", "r2", name, later)
}

// bringBack has an editor on dev2 outlive an old disk, and delete the conflict copy that was made there around second 4.
func (s *story) bringBack(backup float64) {
	s.add("dev2", backup, record.Event{Fault: &record.Fault{Kind: record.Kill, Detail: record.BackedUp}})
	s.fault("dev2", 49, record.OldDisk)
	e := s.save("dev2", 50, 5, second, later)
	e.Save.Pattern, e.Save.Opened, e.End = record.MoveAway, at(48), at(56)
	s.revise("r4", "r3", backupName, loser)
	s.revise("r5", "r4", backupName, content.Absent)
	s.revise("r6", "r2", name, later)
	s.log[3].Device = "dev2"
	delete(s.files, copyName)
}

// missFile has an editor outlive a lost state directory at second 50, and find its file gone.
func (s *story) missFile(seconds float64) {
	s.fault("dev2", 50, record.LostPart)
	s.wait("dev2", 52)
	e := s.save("dev2", seconds, 5, second, later)
	e.Save.Opened, e.Err = at(49), "no such file or directory"
}

// loseFile has dev2 save on top of base, lose that with its index, and then find the file gone.
func (s *story) loseFile(base content.Shape) {
	s.save("dev2", 50, 5, base, later)
	s.fault("dev2", 51, record.OldIndex)
	s.save("dev2", 52, 6, later, "0000000000000006*4").Err = "no such file or directory"
	s.quarantine = append(s.quarantine, record.Item{ID: "q2", Shape: later})
}

// forget has dev2 find no file after a fault and an old index.
func (s *story) forget(first record.FaultKind) {
	s.fault("dev2", 50, first)
	s.fault("dev2", 51, record.OldIndex)
	s.read("dev2", 52, content.Absent)
}

// failMapping has a store to a mapping meet a full disk, and its base set aside at some second.
func (s *story) failMapping(seconds float64) {
	e := s.save("dev2", 50, 4, second, killed)
	e.Save.Pattern, e.Save.Killed, e.Err = record.Mapped, true, "killed"
	s.fault("dev2", 50, record.FullDisk)
	s.wait("dev2", 51)
	s.read("dev2", 53, second)
	s.wait("dev2", 54)
	s.quarantine = append(s.quarantine, record.Item{ID: "q2", Path: "shared/" + name, Shape: second, Time: at(seconds)})
}

// loseSeal has an unsynced save on a disk that is full until second 53, then a kill, and the save set aside at another second.
func (s *story) loseSeal(kill, setAside float64) {
	s.add("dev2", 49, record.Event{Fault: &record.Fault{Kind: record.FullDisk}}).End = at(53)
	s.save("dev2", 50, 5, second, later).Save.Fsync = false
	s.wait("dev2", 51)
	s.revise("r4", "r2", name, later)
	s.fault("dev2", kill, record.Kill)
	s.wait("dev2", 60)
	s.quarantine = append(s.quarantine, record.Item{ID: "q2", Path: "shared/" + name, Shape: later, Time: at(setAside)})
}

// pauseInRead has dev2 pause from second 52.5 to 55, and fail a read from some second until 53, and one more.
func (s *story) pauseInRead(begun float64) {
	s.add("dev2", 52.5, record.Event{Fault: &record.Fault{Kind: record.CutOff}}).End = at(55)
	s.log[len(s.log)-1].Time = at(50)
	e := s.read("dev2", begun, content.Empty)
	e.End, e.Err = at(53), eio
	s.read("dev2", 54, content.Empty).Err = eio
}

// honest has two saves in a row, a third that loses a race, and a killed writer.
func honest() *story {
	s := &story{bytes: map[string]content.Shape{}, files: map[string]content.Shape{}}
	s.save("dev1", 1, 1, content.Absent, first)
	s.wait("dev1", 2)
	s.read("dev2", 3, first)
	s.save("dev1", 4, 2, first, second)
	s.save("dev2", 4, 3, first, loser)
	s.wait("dev1", 5)
	e := s.save("dev2", 30, 4, second, killed)
	e.Save.Killed, e.Err = true, "killed"
	s.wait("dev2", 40)
	s.read("dev2", 41, second)
	s.revise("r1", "", name, first)
	s.revise("r2", "r1", name, second)
	s.revise("r3", "", copyName, loser)
	s.quarantine = []record.Item{{ID: "q1", Path: "shared/" + name, Shape: killed}}
	return s
}

func (s *story) broken() []Rule {
	for _, node := range []string{"dev1", "dev2"} {
		s.wait(node, 90)
		s.add(node, 100, record.Event{Final: &record.Final{Long: s.long, Doubts: s.doubts, Log: s.log, Mount: s.files, Plain: s.files, Status: record.Status{Connected: true}}})
	}
	s.command("dev2", 95, record.Command{Name: "quarantine", Quarantine: s.quarantine})
	for id, shape := range s.bytes {
		s.command("dev1", 101, record.Command{Name: "cat", Revision: id, Shape: shape})
	}
	slices.SortStableFunc(s.events, func(a, b record.Event) int { return a.Start.Compare(b.Start) })
	rules := map[Rule]bool{}
	for _, v := range Check(s.events, 0).Violations {
		rules[v.Rule] = true
	}
	return slices.Collect(maps.Keys(rules))
}

// crashAfterSave adds a save that never reaches the history.
func crashAfterSave(kind record.FaultKind, fsync bool) func(*story) {
	return func(s *story) {
		s.save("dev2", 50, 5, second, later).Save.Fsync = fsync
		s.fault("dev2", 51, kind)
	}
}

// oldDrafts adds a save that never reaches the history, and later an old index with its drafts.
func oldDrafts(pattern record.Pattern, fsync bool, seconds float64) func(*story) {
	return func(s *story) {
		e := s.save("dev2", 50, 5, second, later)
		e.Save.Pattern, e.Save.Fsync = pattern, fsync
		s.add("dev2", seconds, record.Event{Fault: &record.Fault{Kind: record.OldIndex, Detail: record.IndexAndDrafts}})
	}
}

func TestHonestRecordsPass(t *testing.T) {
	for what, tell := range map[string]func(*story){
		"as it is":                                     func(*story) {},
		"a read nine seconds behind":                   func(s *story) { s.saveLater(); s.read("dev2", 60, second) },
		"a late read while cut off":                    func(s *story) { s.saveLater(); s.fault("dev2", 58, record.CutOff); s.read("dev2", 66, second) },
		"a pause while a colleague's revision is read": func(s *story) { s.saveLater(); s.pauseInRead(52) },
		"a wait while the file is held": func(s *story) {
			s.save("dev1", 31, 5, second, later)
			s.revise("r4", "r2", name, later)
			s.wait("dev1", 32)
			s.events = slices.DeleteFunc(s.events, func(e record.Event) bool { return !e.Start.Before(at(40)) })
			s.wait("dev2", 33)
			s.read("dev2", 34, second)
		},
		"two block servers acknowledge": func(s *story) { s.freeze("block1", "block2"); s.saveLater() },
		"a power cut just after a download": func(s *story) {
			s.saveLater()
			s.read("dev2", 52, later)
			s.fault("dev2", 53, record.PowerCut)
			s.read("dev2", 54, second)
		},
		"a mapping meets a full disk":      func(s *story) { s.failMapping(52) },
		"a full disk loses a seal":         func(s *story) { s.loseSeal(52, 55) },
		"old drafts replace an edit":       oldDrafts(record.InPlace, true, 51),
		"an old disk shows an unsent save": func(s *story) { s.bringBack(5) },
		"a file has yet to come back":      func(s *story) { s.missFile(51) },
		"a new file is lost unsent":        func(s *story) { s.loseFile(content.Absent) },
		"a leaf's copy is moved":           func(s *story) { s.twin("dev1") },
		"an old disk has a lost save":      func(s *story) { s.resurface(49.5, record.OldDisk) },
		"an old disk has a rotten save":    func(s *story) { s.outliveRot(record.OldDisk) },
		"edits follow a slow move":         (*story).follow,
		"a name with no trace, offline":    func(s *story) { s.forget(record.Unlink) },
		"a power cut before fsync":         crashAfterSave(record.PowerCut, false),
		"a lost index, and quarantine": func(s *story) {
			crashAfterSave(record.NoIndex, true)(s)
			s.quarantine = append(s.quarantine, record.Item{ID: "q2", Shape: later})
		},
		"an accepted draft": func(s *story) {
			s.save("dev2", 42, 4, second, killed).Save.Pattern = record.Accept
			s.revise("r4", "r2", name, killed)
			s.quarantine = nil
		},
		"an evicted file offline": func(s *story) {
			s.command("dev2", 49, record.Command{Name: "evict"})
			s.fault("dev2", 50, record.CutOff)
			s.read("dev2", 50, content.Empty).Err = eio
		},
		"a write to a full disk": func(s *story) {
			s.fault("dev2", 50, record.FullDisk)
			s.save("dev2", 50, 5, second, later).Err = full
		},
		"rot in an unsent save, and quarantine": func(s *story) {
			crashAfterSave(record.Rot, true)(s)
			s.quarantine = append(s.quarantine, record.Item{ID: "q2", Shape: "0000000000000005*3 wrong*1"})
		},
	} {
		t.Run(what, func(t *testing.T) {
			s := honest()
			tell(s)
			require.Empty(t, s.broken())
		})
	}
}

func TestDoctoredRecordsFail(t *testing.T) {
	for _, c := range []struct {
		what   string
		breaks Rule
		doctor func(*story)
	}{
		{"a save vanishes", Acknowledged, func(s *story) { s.save("dev1", 50, 5, second, later) }},
		{"a save on top of rot vanishes", Acknowledged, func(s *story) { s.fault("dev2", 49, record.Rot); s.save("dev2", 50, 5, second, later) }},
		{"two saves become one revision", Acknowledged, func(s *story) {
			s.save("dev1", 50, 6, second, "0000000000000006*4")
			s.save("dev1", 52, 5, "0000000000000006*4", later)
			s.revise("r4", "r2", name, later)
		}},
		{"a deletion vanishes", Acknowledged, func(s *story) { s.save("dev1", 50, 5, second, content.Absent).Save.Pattern = record.Delete }},
		{"a listed revision vanishes", Stable, func(s *story) {
			s.command("dev1", 6, record.Command{Name: "log", Log: []record.Revision{{Revision: "r9"}}})
		}},
		{"a revision's bytes change", Stable, func(s *story) { s.command("dev1", 6, record.Command{Name: "cat", Revision: "r1", Shape: second}) }},
		{"the chain forks", OneChain, func(s *story) { s.log[2].Parent = "r1" }},
		{"the loser overwrites the winner", KnownParent, func(s *story) { s.log = s.log[:2]; s.revise("r3", "r2", name, loser) }},
		{"the conflict copy is deleted", Visible, func(s *story) { s.revise("r4", "r3", copyName, content.Absent) }},
		{"a save is replayed", Once, func(s *story) { s.revise("r4", "", "a (conflict from dev1).bin", second) }},
		{"an editor's second save starts a second copy", NoFalseCopy, func(s *story) {
			s.save("dev2", 50, 5, loser, later)
			s.revise("r4", "", "a (conflict from dev2 2).bin", later)
		}},
		{"a touch makes a conflict", NoFalseCopy, func(s *story) {
			s.save("dev2", 50, 5, second, later)
			s.revise("r4", "r2", name, second)
			s.revise("r5", "", "a (conflict from dev2 2).bin", later)
		}},
		{"an editor outlives a crash and overwrites", KnownParent, func(s *story) {
			s.fault("dev2", 49, record.NoIndex)
			s.save("dev2", 50, 5, first, later)
			s.revise("r4", "r2", name, later)
		}},
		{"a flipped bit is read", RightBytes, func(s *story) { s.read("dev2", 50, "0000000000000002*3 wrong*1") }},
		{"two revisions mix", WholeReads, func(s *story) { s.read("dev2", 50, "0000000000000001*2 0000000000000002*2") }},
		{"a truncation shows", WholeReads, func(s *story) { s.read("dev2", 50, content.Empty) }},
		{"a killed writer's draft is published", WholeHistory, func(s *story) { s.revise("r4", "r2", name, killed) }},
		{"absence becomes deletion", NoAbsence, func(s *story) { s.revise("r4", "r2", name, content.Absent) }},
		{"a read goes back", InOrder, func(s *story) { s.read("dev2", 6, second); s.read("dev2", 7, first) }},
		{"the loser keeps the name after wait", InOrder, func(s *story) { s.wait("dev2", 6); s.read("dev2", 7, loser) }},
		{"a discarded draft takes the name with it", InOrder, func(s *story) {
			e := s.save("dev2", 50, 6, second, "0000000000000006*4")
			e.Save.Pattern, e.Save.Killed, e.Err = record.MoveAway, true, "killed"
			s.wait("dev2", 51)
			s.read("dev2", 52, content.Absent)
		}},
		{"the loser is back after a wait and then a draft", InOrder, func(s *story) { s.wait("dev2", 6); s.read("dev2", 31, loser) }},
		{"a wait before a draft returns early", AfterWait, func(s *story) { s.wait("dev2", 6); s.read("dev2", 31, first) }},
		{"a wait after a draft's release returns early", AfterWait, func(s *story) {
			s.save("dev1", 31, 5, second, later)
			s.revise("r4", "r2", name, later)
			s.wait("dev1", 32)
			s.command("dev2", 33, record.Command{Name: "status", Status: &record.Status{}})
		}},
		{"a wait leaves a rotten save for later", AfterWait, func(s *story) { s.outliveRot(record.Kill) }},
		{"a wait leaves a sound save to an old disk", AfterWait, func(s *story) {
			s.outliveRot(record.OldDisk)
			s.events = slices.DeleteFunc(s.events, func(e record.Event) bool { return e.Fault != nil && e.Fault.Kind == record.Rot })
		}},
		{"a wait misses a save that an old disk brought back", AfterWait, func(s *story) {
			s.outliveRot(record.OldDisk)
			s.wait("dev1", 62)
			s.wait("dev2", 63)
			s.read("dev2", 64, second)
		}},
		{"a wait misses a rotten save that was not given up", AfterWait, func(s *story) {
			s.outliveRot(record.OldDisk)
			s.read("dev1", 54, later)
		}},
		{"a save resurfaces from a disk that never had it", KnownParent, func(s *story) { s.resurface(45, record.OldDisk) }},
		{"a move-away save of a second shows its gap", NoAbsence, func(s *story) {
			s.follow()
			s.events[slices.IndexFunc(s.events, func(e record.Event) bool { return e.Save != nil && e.Save.Pattern == record.MoveAway })].Start = at(50)
		}},
		{"a lost index hides a file", AfterWait, func(s *story) { s.fault("dev1", 50, record.NoIndex); s.read("dev1", 51, content.Absent) }},
		{"an old index takes a file back", InOrder, func(s *story) { s.fault("dev2", 50, record.OldIndex); s.read("dev2", 51, first) }},
		{"a rebuild takes over ten seconds", TenSeconds, func(s *story) { s.fault("dev2", 50, record.EmptyDisk); s.read("dev2", 61, content.Absent) }},
		{"a save meets ENOENT in a rebuild", Available, func(s *story) {
			s.fault("dev2", 50, record.NoIndex)
			s.save("dev2", 51, 5, second, later).Err = "no such file or directory"
		}},
		{"a power cut hides an fsynced save", OwnSaves, func(s *story) { crashAfterSave(record.PowerCut, true)(s); s.read("dev2", 52, second) }},
		{"a deletion outlasts a wait before a draft", InOrder, func(s *story) {
			s.save("dev2", 20, 6, loser, content.Absent).Save.Pattern = record.Delete
			s.wait("dev2", 21)
			s.read("dev2", 31, content.Absent)
		}},
		{"a lost index makes a conflict copy", OwnSaves, func(s *story) {
			s.fault("dev2", 48, record.NoIndex)
			s.save("dev2", 50, 5, second, later).Save.Opened = at(47)
			s.read("dev2", 52, second)
		}},
		{"a file blinks", InOrder, func(s *story) { s.read("dev2", 6, content.Absent) }},
		{"a read is eleven seconds behind", TenSeconds, func(s *story) { s.saveLater(); s.read("dev2", 62, second) }},
		{"wait returns early", AfterWait, func(s *story) { s.wait("dev2", 6); s.read("dev2", 7, first) }},
		{"a device lacks a file", Converged, func(s *story) { delete(s.files, copyName) }},
		{"a device never finishes", Converged, func(s *story) { s.read("dev3", 3, first) }},
		{"an old revision is collected", Retained, func(s *story) { delete(s.bytes, "r1") }},
		{"a block is missing", NoneMissing, func(s *story) { s.command("dev1", 6, record.Command{Name: "fsck", Fsck: &record.Fsck{Missing: 1}}) }},
		{"a power cut takes an fsynced save", Survives, crashAfterSave(record.PowerCut, true)},
		{"a kill takes a closed save", Survives, crashAfterSave(record.Kill, false)},
		{"a lost index takes a save", Survives, crashAfterSave(record.NoIndex, true)},
		{"rot takes a save without remains", Survives, crashAfterSave(record.Rot, true)},
		{"a lost index takes a draft", SetAside, func(s *story) { s.fault("dev2", 31, record.NoIndex); s.quarantine = nil }},
		{"a new file replaces one that came later", KnownParent, func(s *story) {
			s.save("dev2", 0, 5, content.Absent, later)
			s.revise("r4", "r2", name, later)
		}},
		{"a new file replaces one that arrived since its writer looked", KnownParent, func(s *story) {
			s.save("dev1", 50, 5, second, later)
			s.revise("r4", "r2", name, later)
			s.save("dev2", 61, 6, content.Absent, "0000000000000006*4").Save.Opened = at(45)
			s.revise("r5", "r4", name, "0000000000000006*4")
		}},
		{"a draft is thrown away", SetAside, func(s *story) { s.quarantine = nil }},
		{"an item leaves quarantine", SetAside, func(s *story) {
			s.command("dev2", 6, record.Command{Name: "quarantine", Quarantine: []record.Item{{ID: "q0", Shape: first}}})
		}},
		{"a read fails for no reason", Available, func(s *story) { s.read("dev2", 50, content.Absent).Err = "input/output error" }},
		{"a file that was first opened in a pause fails", Available, func(s *story) { s.saveLater(); s.pauseInRead(52.8) }},
		{"a file that a wait had brought fails in a pause", Available, func(s *story) { s.saveLater(); s.wait("dev2", 51.5); s.pauseInRead(52) }},
		{"an evicted file fails online", Available, func(s *story) {
			s.command("dev2", 49, record.Command{Name: "evict"})
			s.read("dev2", 50, content.Empty).Err = eio
		}},
		{"rot in a sent save fails a read", Available, func(s *story) { s.fault("dev2", 49, record.Rot); s.read("dev2", 50, content.Empty).Err = eio }},
		{"a kill takes a mapped writer's draft later", SetAside, func(s *story) {
			e := s.save("dev2", 50, 5, second, later)
			e.Save.Pattern, e.Save.Fsync, e.Save.Killed, e.Err = record.Mapped, false, true, "killed"
			s.fault("dev2", 51, record.Kill)
		}},
		{"a full disk fails a read", Available, func(s *story) { s.fault("dev2", 50, record.FullDisk); s.read("dev2", 50, content.Empty).Err = full }},
		{"wait takes eleven seconds", Prompt, func(s *story) { s.command("dev1", 50, record.Command{Name: "wait"}).End = at(61) }},
		{"log fails for no reason", Answers, func(s *story) { s.command("dev1", 50, record.Command{Name: "log"}).Err = "unavailable" }},
		{"a story ends otherwise", Story(record.Drafts), func(s *story) {
			s.add(record.Office, 50, record.Event{Claim: &record.Claim{Topic: record.Drafts, Want: "old", Got: "xx"}})
		}},
		{"a story stops early", Story(record.History), func(s *story) {
			s.add(record.Office, 50, record.Event{Claim: &record.Claim{Topic: record.History}}).Err = "restore failed"
		}},
		{"a device lacks a file of another folder", Converged, func(s *story) {
			s.add(record.Office, 50, record.Event{Final: &record.Final{Stories: map[string]string{"art/file": "x"}}})
		}},
		{"a power cut undoes what was read long before", InOrder, func(s *story) { s.fault("dev2", 50, record.PowerCut); s.read("dev2", 51, first) }},
		{"an empty disk takes a file back", InOrder, func(s *story) { s.fault("dev2", 42, record.EmptyDisk); s.read("dev2", 43, first) }},
		{"an editor starts a second copy after a crash", NoFalseCopy, func(s *story) {
			s.fault("dev2", 49, record.Kill)
			s.save("dev2", 50, 5, loser, later)
			s.revise("r4", "", "a (conflict from dev2 2).bin", later)
		}},
		{"a kill undoes a synced deletion", Acknowledged, func(s *story) {
			s.save("dev1", 50, 5, second, content.Absent).Save.Pattern = record.Delete
			s.fault("dev1", 51, record.Kill)
		}},
		{"one block server acknowledges", Replicated, func(s *story) { s.freeze("block1", "block2", "block3"); s.saveLater() }},
		{"one metadata server acknowledges", Replicated, func(s *story) { s.freeze("meta1", "meta3"); s.saveLater() }},
		{"log lacks the last revision", FreshLog, func(s *story) { s.command("dev2", 50, record.Command{Name: "log", Path: name, Log: s.log[:1]}) }},
		{"log forgets a file", FreshLog, func(s *story) { s.command("dev2", 50, record.Command{Name: "log", Path: name}).Err = noRecord }},
		{"cat forgets a revision", Answers, func(s *story) { s.command("dev2", 50, record.Command{Name: "cat"}).Err = "has no revision" }},
		{"wait fails at once", Prompt, func(s *story) { s.command("dev2", 50, record.Command{Name: "wait"}).Err = "unavailable" }},
		{"a good file is quarantined", NotNeedless, func(s *story) {
			s.quarantine = append(s.quarantine, record.Item{ID: "q2", Path: name, Time: at(50), Shape: second})
		}},
		{"status hangs offline", Responsive, func(s *story) {
			s.fault("dev2", 50, record.Partition)
			s.command("dev2", 50, record.Command{Name: "status", Status: &record.Status{}}).End = at(61)
		}},
		{"edits are deleted with a backup", Visible, func(s *story) { s.follow(); s.revise("r6", "e1", backupName, content.Absent) }},
		{"a backup's conflict copy is deleted unread", Visible, func(s *story) {
			s.follow()
			s.save("dev2", 52, 8, second, "0000000000000008*4")
			s.revise("c1", "", "a (conflict from dev2).bak5", "0000000000000008*4")
			s.log[len(s.log)-1].Device = "dev2"
			s.revise("c2", "c1", "a (conflict from dev2).bak5", content.Absent)
		}},
		{"so is one beside a backup that an old disk forgot", Visible, func(s *story) {
			s.follow()
			s.fault("dev1", 52, record.OldDisk)
			s.save("dev1", 53, 8, second, "0000000000000008*4")
			s.revise("c1", "", "a (conflict from dev1).bak5", "0000000000000008*4")
			s.revise("c2", "c1", "a (conflict from dev1).bak5", content.Absent)
		}},
		{"a killed writer's base is quarantined on a disk with room", NotNeedless, func(s *story) {
			e := s.save("dev2", 50, 4, second, killed)
			e.Save.Pattern, e.Save.Killed, e.Err = record.Mapped, true, "killed"
			s.fault("dev2", 45, record.FullDisk)
			s.quarantine = append(s.quarantine, record.Item{ID: "q2", Path: "shared/" + name, Shape: second, Time: at(51)})
		}},
		{"a failed mapping's base is quarantined after its draft has gone", NotNeedless, func(s *story) { s.failMapping(55) }},
		{"a seal is lost once there is room", NotNeedless, func(s *story) { s.loseSeal(54, 55) }},
		{"a lost seal excuses a later quarantine", NotNeedless, func(s *story) { s.loseSeal(52, 61) }},
		{"old drafts take a whole save", Survives, oldDrafts(record.Replace, true, 51)},
		{"old drafts take a save that was closed long before", Survives, oldDrafts(record.Replace, false, 55)},
		{"an old disk costs a save that it had sent", Visible, func(s *story) { s.bringBack(45) }},
		{"a file is not back after a wait", Available, func(s *story) { s.missFile(53) }},
		{"an editor makes a copy once its file is back", NoFalseCopy, func(s *story) {
			s.missFile(53)
			s.events[len(s.events)-1].Err = ""
			s.revise("r4", "", "a (conflict from dev2 2).bin", later)
		}},
		{"a lost edit takes its file along", Available, func(s *story) { s.loseFile(second) }},
		{"a story finds no servers long after an outage", Story(record.History), func(s *story) {
			s.freeze("meta1", "meta2")
			s.add(record.Office, 58, record.Event{Claim: &record.Claim{Topic: record.History}}).Err = unreachable
		}},
		{"a leaf's copy loses its name on another device", NoAbsence, func(s *story) { s.twin("dev2") }},
		{"a moved copy takes its original's place", Converged, func(s *story) { s.twin("dev1"); s.files["leaf.bin"] = s.bytes["l3"] }},
		{"a save overtakes the one beneath it", KnownParent, func(s *story) { s.resurface(49.5, record.Kill) }},
		{"a draft cannot be accepted", Available, func(s *story) {
			e := s.save("dev2", 31, 4, second, killed)
			e.Save.Pattern, e.Err = record.Accept, "it is neither held nor being written"
		}},
		{"a file is still on demand after a full disk and a wait", Available, func(s *story) {
			s.fault("dev2", 39, record.FullDisk)
			s.fault("dev2", 50, record.CutOff)
			s.read("dev2", 50, content.Empty).Err = eio
		}},
		{"an old index alone hides a name offline", InOrder, func(s *story) { s.forget(record.Rot) }},
		{"a node exits", Recovers, func(s *story) { s.fault("dev2", 50, record.Died) }},
	} {
		t.Run(c.what, func(t *testing.T) {
			s := honest()
			c.doctor(s)
			require.Contains(t, s.broken(), c.breaks)
		})
	}
}
