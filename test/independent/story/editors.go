package story

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// slowEditors plays the saves of a stale program in "When changes collide" of internal/device/sync/README.md, with a pause between their steps.
func slowEditors(t *telling, ann, bob user) {
	saveSlowly(t, ann, bob, func() { time.Sleep(time.Second) })
	outliveDirectory(t, ann, bob)
}

// outliveDirectory has a file's directory moved or deleted, and its path made anew, between a program's read and its save.
func outliveDirectory(t *telling, ann, bob user) {
	names := []string{"renamed/doc", "removed/doc"}
	readThenFallBehind(t, ann, bob, names, func() {
		ann.move("renamed", "elsewhere")
		ann.remove("removed")
		t.sync(ann, bob)
	})
	saveUnread(t, ann, bob, names)
}

// readThenFallBehind has bob read new files, and ann write them again after meanwhile.
func readThenFallBehind(t *telling, ann, bob user, names []string, meanwhile func()) {
	share := func(text string) {
		for _, name := range names {
			ann.write(name, text)
		}
		t.sync(ann, bob)
	}
	share("0")
	for _, name := range names {
		bob.read(name)
	}
	meanwhile()
	share("ann")
}

func saveUnread(t *telling, ann, bob user, names []string) {
	for _, name := range names {
		must(os.WriteFile(bob.at(name), []byte("bob"), 0o644))
	}
	bothKept(t, ann, bob, names)
}

// interruptedEditors has the client killed in that pause, and often a part of its state lost. Then it loses all that is recent.
func interruptedEditors(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	saveSlowly(t, ann, guest, func() {
		t.sync(guest)
		guest.Kill()
		for _, part := range []string{"index", "seen"} {
			if rand.IntN(2) == 0 {
				must(os.RemoveAll(filepath.Join(guest.State, part)))
			}
		}
		must(guest.Start())
		t.sync(guest)
	})
	outliveDisk(t, ann, guest)
}

// outliveDisk puts bob's whole state directory back from a backup, between a program's reads and its saves.
func outliveDisk(t *telling, ann, bob user) {
	names, backup := []string{"file", "newer"}, bob.State+".old"
	bob.Stop()
	must(exec.Command("cp", "-a", bob.State, backup).Run())
	must(bob.Start())
	readThenFallBehind(t, ann, bob, names, func() {})
	bob.Kill()
	must(os.RemoveAll(bob.State))
	must(os.Rename(backup, bob.State))
	must(bob.Start())
	t.sync(bob)
	saveUnread(t, ann, bob, names)
}

func saveSlowly(t *telling, ann, bob user, pause func()) {
	names := []string{"deleted", "moved", "unsent"}
	for _, name := range names {
		ann.write(name, "0")
	}
	t.sync(ann, bob)
	bob.read("deleted")
	bob.read("moved")
	ann.write("deleted", "ann")
	ann.write("moved", "ann")
	t.sync(ann, bob)
	bob.vouch("pause")
	bob.write("unsent", "loser")
	ann.write("unsent", "ann")
	t.sync(ann)

	bob.remove("deleted")
	bob.move("moved", "moved~")
	bob.move("unsent", "unsent~")
	bob.vouch("resume")
	pause()
	for _, name := range names {
		must(os.WriteFile(bob.at(name), []byte("bob"), 0o644))
		bob.remove(name + "~")
	}
	bothKept(t, ann, bob, names)
}

func bothKept(t *telling, ann, bob user, names []string) {
	t.sync(bob, ann)
	tree := strings.Split(ann.tree(""), ", ")
	for _, name := range names {
		t.claim(name+" keeps the colleague's save", true, slices.Contains(tree, name+"=ann"))
		t.claim(name+" has the editor's beside it", true, slices.Contains(tree, name+" (conflict from "+bob.Name+")=bob"))
	}
}
