package files_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/meta/folder"
)

// farm has two nodes, and a frame that the first one's worker has read and the second has made again since.
func farm(s *servers, rules string) (worker, other *member) {
	first, other := s.join("node1"), s.join("node2")
	first.write(".vouchoutputs", rules)
	first.mkdir("out")
	worker = first.as(newEditor())
	worker.write("out/1.exr", "first")
	worker.read("out/1.exr")
	settle(first, other)
	other.write("out/1.exr", "second")
	settle(other, first)
	return worker, other
}

func TestAnOutputIsMadeAgainWithNoMarkOrCopy(t *testing.T) {
	for name, redo := range map[string]func(worker *member){
		"in place":         func(worker *member) { worker.write("out/1.exr", "third") },
		"by rename":        func(worker *member) { worker.replace("out/1.exr", "third") },
		"by a new program": func(worker *member) { worker.as(newEditor()).write("out/1.exr", "third") },
		"deleted first": func(worker *member) {
			worker.remove("out/1.exr")
			worker.write("out/1.exr", "third")
		},
	} {
		for rules, isOutput := range map[string]bool{"out/": true, "\ufeff*.exr\r\n": true, "*.exr\n!1.exr": false} {
			t.Run(name, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					worker, other := farm(s, rules)
					redo(worker)
					settle(worker, other)
					status := other.Status()
					require.Equal(t, isOutput, other.read("out/1.exr") == "third" && status.Conflicts+status.Doubted == 0, rules)
				})
			})
		}
	}
}

func TestOutputsThatReallyRaceAreBothKept(t *testing.T) {
	for name, race := range map[string]func(worker *member, meanwhile func()){
		"in place": func(worker *member, meanwhile func()) {
			f := worker.open("out/1.exr", os.O_WRONLY|os.O_TRUNC)
			f.write("third")
			meanwhile()
			f.close()
		},
		"by rename": func(worker *member, meanwhile func()) {
			f := worker.open("out/1.exr.tmp", os.O_WRONLY|os.O_CREATE)
			f.write("third")
			meanwhile()
			f.close()
			worker.rename("out/1.exr.tmp", "out/1.exr")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				worker, other := farm(s, "out/")
				race(worker, func() {
					other.write("out/1.exr", "fourth")
					settle(other, worker)
				})
				settle(worker, other)
				require.Equal(t, "fourth", other.read("out/1.exr"))
				require.Equal(t, 1, other.Status().Conflicts)
			})
		})
	}
}

// shot has outputs beside their own rules.
func shot(s *servers) (node, coordinator *member) {
	node, coordinator = s.join("node"), s.join("coordinator")
	node.mkdir("shot")
	node.mkdir("shot/beauty")
	for name, text := range map[string]string{".vouchoutputs": "*.exr", "1.exr": "1", "beauty/2.exr": "2", "3.exr": "3", "notes": "by hand"} {
		node.write("shot/"+name, text)
	}
	settle(node, coordinator)
	return node, coordinator
}

// deletedOutputs names the deletions that the brake was told are of outputs.
func (s *servers) deletedOutputs() (names []string) {
	entries, err := folder.EntriesSince(s.meta.View(), folderID, 0, 0, uint64(len(s.revisions())), 100)
	require.NoError(s.t, err)
	for _, e := range entries {
		if e.Output && e.Revision.Deleted {
			names = append(names, string(e.Revision.Place.Name))
		}
	}
	return names
}

func TestDeletedRulesListOnlyWhatIsDeletedWithThem(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		_, coordinator := shot(s)
		for _, name := range []string{".vouchoutputs", "1.exr", "beauty/2.exr", "beauty", "notes"} {
			coordinator.remove("shot/" + name)
		}
		coordinator.wait()
		time.Sleep(time.Hour)
		coordinator.remove("shot/3.exr")
		coordinator.wait()
		require.ElementsMatch(t, []string{"1.exr", "2.exr"}, s.deletedOutputs())
	})
}

func TestADeletionThatIsSentAgainIsStillOfAnOutput(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		node, coordinator := shot(s)
		strike := s.disaster(node, coordinator)
		require.NoError(t, coordinator.tryRemoveAll("shot"))
		coordinator.wait()
		require.Len(t, s.deletedOutputs(), 3)
		strike()
		connectInTurn(coordinator)
		require.Len(t, s.deletedOutputs(), 3)
	})
}

func TestAnOutputThatIsWrittenOverWithoutBeingEmptiedIsMadeAgain(t *testing.T) {
	for _, c := range []struct {
		name   string
		pieces []string
		cut    bool
		isNew  bool // Its program has never read it.
		redone bool
	}{
		{name: "and then shortened", pieces: []string{"3rd"}, cut: true, redone: true},
		{name: "by a new program", pieces: []string{"3rd"}, cut: true, isNew: true, redone: true},
		{name: "in pieces", pieces: []string{"3rd", "one"}, redone: true},
		{name: "only in part", pieces: []string{"3rd"}},
		{name: "in part, by a new program", pieces: []string{"3rd"}, isNew: true},
	} {
		t.Run(c.name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				worker, other := farm(s, "*.exr")
				worker.read("out/1.exr")
				worker.write("out/1.exr", "its own, and longer")
				settle(worker, other)
				other.write("out/1.exr", "second")
				settle(other, worker)
				if c.isNew {
					worker = worker.as(newEditor())
				}
				frame, whole := worker.open("out/1.exr", os.O_WRONLY), strings.Join(c.pieces, "")
				for _, piece := range c.pieces {
					frame.write(piece)
				}
				if c.cut {
					require.NoError(t, worker.setAttr("out/1.exr", files.Change{Size: new(int64(len(whole))), Handle: frame.handle}))
				}
				frame.close()
				settle(worker, other)
				status := other.Status()
				require.Equal(t, c.redone, status.Conflicts+status.Doubted == 0)
				require.Equal(t, c.redone, other.read("out/1.exr") == whole)
			})
		})
	}
}
