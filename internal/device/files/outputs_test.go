package files_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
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
