package story

import (
	"os"
	"path/filepath"
	"strings"
	"time"
)

// collisions plays "When changes collide" in internal/device/sync/README.md, and `vouch conflicts resolve`.
// Each case starts from a/f.txt=0 and b/g=0. Bob is offline, so Ann's change is first.
func collisions(t *telling, ann, bob user) {
	write := func(name, text string) func(user) { return func(u user) { u.write(name, text) } }
	move := func(from, to string) func(user) { return func(u user) { u.move(from, to) } }
	remove := func(name string) func(user) { return func(u user) { u.remove(name) } }
	touch := func(u user) { must(os.Chtimes(u.at("a/f.txt"), time.Time{}, time.Unix(1e9, 0))) }
	const f, both = "a/f.txt", "a/f (conflict from bob).txt=bob, a/f.txt=ann, b/g=0"
	cases := []struct {
		name     string
		bob, ann func(user)
		want     string
	}{
		{"keep-original", write(f, "bob"), write(f, "ann"), both},
		{"keep-copy", write(f, "bob"), write(f, "ann"), both},
		{"equal-edits", write(f, "same"), write(f, "same"), "a/f.txt=same, b/g=0"},
		{"touch-edit", touch, write(f, "ann"), "a/f.txt=ann, b/g=0"},
		{"edit-touch", write(f, "bob"), touch, "a/f.txt=bob, b/g=0"},
		{"edit-move", write(f, "bob"), move(f, "b/h"), "b/g=0, b/h=bob"},
		{"move-edit", move(f, "b/h"), write(f, "ann"), "b/g=0, b/h=ann"},
		{"edit-move-directory", write(f, "bob"), move("a", "c"), "b/g=0, c/f.txt=bob"},
		{"copy-move", write("b/h", "0"), move(f, "b/h"), "b/g=0, b/h=0"},
		{"edit-delete", write(f, "bob"), remove("a"), "a/f.txt=bob, b/g=0"},
		{"new-delete", write("a/n", "bob"), remove("a"), "a/n=bob, b/g=0"},
		{"delete-edit", remove("a"), write(f, "ann"), "a/f.txt=ann, b/g=0"},
		{"delete-move", remove(f), move(f, "b/h"), "b/g=0, b/h=0"},
		{"delete-new", remove("a"), write("a/n", "ann"), "a/n=ann, b/g=0"},
		{"new-new", write("n", "bob"), write("n", "ann"), "a/f.txt=0, b/g=0, n (conflict from bob)=bob, n=ann"},
		{"equal-new", write("n", "same"), write("n", "same"), "a/f.txt=0, b/g=0, n=same"},
		{"move-new", move(f, "n"), write("n", "ann"), "b/g=0, n (conflict from bob)=0, n=ann"},
		{"directories", write("c/x", "bob"), write("c/y", "ann"), "a/f.txt=0, b/g=0, c/x=bob, c/y=ann"},
		{"cycle", move("a", "b/a"), move("b", "a/b"), "a/b/g=0, a/f.txt=0"},
	}
	within := func(u user, name string) user { return u.in(filepath.Join(u.dir, name)) }
	for _, c := range cases {
		within(ann, c.name).write(f, "0")
		within(ann, c.name).write("b/g", "0")
	}
	t.sync(ann, bob)
	bob.vouch("pause")
	for _, c := range cases {
		c.bob(within(bob, c.name))
		c.ann(within(ann, c.name))
	}
	t.sync(ann)
	bob.vouch("resume")
	t.sync(bob, ann)
	for _, c := range cases {
		t.claim(c.name+", for ann", c.want, ann.tree(c.name))
		t.claim(c.name+", for bob", c.want, bob.tree(c.name))
	}
	for name, kept := range map[string]string{"keep-original": "ann", "keep-copy": "bob"} {
		ann.vouch("conflicts", "resolve", within(ann, name).at(f), "--keep", strings.TrimPrefix(name, "keep-"))
		t.sync(ann, bob)
		t.claim(name+" resolves the conflict", "a/f.txt="+kept+", b/g=0", bob.tree(name))
	}
}
