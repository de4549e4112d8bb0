package story

import (
	"crypto/rand"
	"fmt"
	"time"
)

// noise is size bytes that no other call returns.
func noise(size int) string {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	return string(data)
}

// history follows "History" in docs/using.md.
func history(t *telling, ann, bob user) {
	saves := []string{"x", noise(63), noise(4<<20 + 1), noise(4097)}
	t.sync(ann, bob)
	bob.vouch("pause")
	for _, text := range saves {
		bob.write("file", text)
	}
	bob.vouch("resume")
	t.sync(bob, ann)
	log := ann.log("file")
	t.claim("each save made offline is a revision", len(saves), len(log))
	for i, revision := range log[:min(len(log), len(saves))] {
		t.claim("cat prints the revision", brief([]byte(saves[i])), brief([]byte(ann.vouch("cat", ann.at("file"), "--revision", revision.Revision))))
		ann.vouch("restore", ann.at("file"), "--revision", revision.Revision)
		t.claim("a restored revision is there at once", brief([]byte(saves[i])), ann.read("file"))
		t.sync(ann, bob)
		t.claim("and reaches the others", brief([]byte(saves[i])), bob.read("file"))
	}
	after := bob.log("file")
	t.claim("restoring adds revisions", 2*len(log), len(after))
	t.claim("and erases none", log, after[:min(len(log), len(after))])

	ann.write("project/a", "a")
	ann.write("project/deep/b", "b")
	ann.write("project/c", "c")
	t.sync(ann)
	ann.write("project/a", "a2")
	t.sync(ann, bob)
	before := bob.tree("project")
	bob.remove("project")
	t.sync(bob, ann)
	ann.vouch("restore", ann.at("project"))
	t.sync(ann, bob)
	t.claim("a deleted tree comes back as it was", before, bob.tree("project"))
}

// mark is a time with no change near it, by any machine's clock.
func mark() string {
	const skew = 300 * time.Millisecond
	time.Sleep(skew)
	defer time.Sleep(skew)
	return time.Now().Format(time.RFC3339Nano)
}

// rewind follows the same section.
func rewind(t *telling, ann, bob user) {
	for _, name := range []string{"edited", "deleted", "moved", "dir/inside", "bobs"} {
		ann.write(name, "1")
	}
	t.sync(ann, bob)
	first, early := ann.tree(""), mark()
	ann.write("edited", "2")
	ann.write("new", "2")
	ann.remove("deleted")
	ann.move("moved", "dir/moved")
	ann.move("dir", "dir2")
	bob.write("bobs", "2")
	t.sync(bob, ann, bob)
	second, late := ann.tree(""), mark()
	for _, step := range []struct {
		want  string
		flags []string
	}{
		{second, []string{"--to", early, "--dry-run"}},
		{"bobs=2, deleted=1, dir/inside=1, edited=1, moved=1", []string{"--to", early, "--device", ann.Name, "--yes"}},
		{first, []string{"--to", early, "--yes"}},
		{second, []string{"--to", late, "--yes"}},
	} {
		bob.vouch(append([]string{"rewind", bob.at("")}, step.flags...)...)
		t.sync(bob, ann)
		t.claim(fmt.Sprint("rewind ", step.flags), step.want, ann.tree(""))
	}
}
