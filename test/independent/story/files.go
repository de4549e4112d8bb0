package story

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

// onDemand follows "Files on demand" in docs/using.md.
func onDemand(t *telling, ann, bob user) {
	first, second := noise(4<<20+999), noise(70000)
	ann.write("film", first)
	t.sync(ann, bob)
	bob.vouch("evict", bob.at("film"))
	bob.vouch("pause")
	t.claim("an evicted file is listed in full", len(first), got(os.Stat(bob.at("film"))).Size())
	bob.write("unsent", "work")
	_, err := os.ReadFile(bob.at("film"))
	t.refused("offline, it cannot be read", syscall.EIO, err)
	bob.write("without", "no film")
	t.within(promised, "what its reader then saves is held", func() bool { return bob.reports("without") })
	bob.vouch("accept", bob.at("without"))
	_, _ = bob.try("evict", bob.at("unsent"))
	t.claim("unsaved content is never evicted", "work", bob.read("unsent"))
	bob.vouch("resume")
	t.sync(bob)

	opened := got(os.Open(bob.at("film")))
	defer opened.Close()
	ann.write("film", second)
	t.sync(ann, bob)
	t.claim("an open file fetches the revision that it opened", brief([]byte(first)), brief(got(io.ReadAll(opened))))
	bob.vouch("pin", bob.at("film"))
	t.sync(bob)
	_, _ = bob.try("evict", bob.at(""))
	bob.vouch("pause")
	t.claim("a pinned file is there offline", brief([]byte(second)), bob.read("film"))
	bob.vouch("resume")
}

// unaided follows promise 4 in a folder where nothing else happens, and nobody waits.
func unaided(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	reads := func(name, want string) func() bool {
		return func() bool {
			data, _ := os.ReadFile(guest.at(name))
			return string(data) == want
		}
	}
	for _, text := range []string{"2", noise(1<<20 + 1)} {
		ann.write("file", text)
		t.within(promised, "a save arrives", reads("file", text))
	}
	ann.move("file", "moved")
	t.within(promised, "a move arrives", reads("file", ""))
	ann.remove("moved")
	t.within(promised, "a deletion arrives", reads("moved", ""))

	const files = 300
	for i := range files {
		ann.write(fmt.Sprint("burst/", i), fmt.Sprint(i))
	}
	arrived := 0
	t.within(promised, "a burst arrives", func() bool {
		for arrived < files && reads(fmt.Sprint("burst/", arrived), fmt.Sprint(arrived))() {
			arrived++
		}
		return arrived == files
	})
}

// attributes follows "Ignored files", "How the mount differs from a disk" and "Limits" in docs/using.md.
func attributes(t *telling, ann, bob user) {
	names := []string{"script", "Case", "case", "-dash", " space ", "line\nbreak", "\xff\xfe", "a\\b:*?", "é", strings.Repeat("n", 255)}
	for i, name := range names {
		ann.write(name, fmt.Sprint(i))
	}
	ann.write("empty", "")
	must(os.Chmod(ann.at("script"), 0o751))
	must(syscall.Setxattr(ann.at("script"), attribute, []byte("red"), 0))
	must(os.Chtimes(ann.at("script"), time.Time{}, time.Unix(1e9, 123456789)))
	must(os.Symlink("../nowhere", ann.at("link")))
	must(os.Link(ann.at("case"), ann.at("twin")))
	ann.write("twin", "both")
	sparse := got(os.Create(ann.at("sparse")))
	got(sparse.WriteAt([]byte("end"), 9<<20))
	must(sparse.Close())
	ann.write(".DS_Store", "local")
	t.sync(ann, bob)

	for _, name := range append(names, "empty", "link", "twin", "sparse") {
		t.claim(fmt.Sprintf("%q arrives as it is", name), got(describe(ann.at(name))), got(describe(bob.at(name))))
	}
	t.claim("bits, time and attributes sync", `-rwxr-x--x 2001-09-09T01:46:40.123456789Z "red" "0"`, got(describe(bob.at("script"))))
	t.claim("a hard link's edit reaches both names", "both", bob.read("case"))
	t.claim("a hole reads as zeros", brief(append(make([]byte, 9<<20), "end"...)), bob.read("sparse"))
	_, err := os.Stat(bob.at(".DS_Store"))
	t.refused("an ignored file stays on its device", syscall.ENOENT, err)
	t.claim("and works there", "local", ann.read(".DS_Store"))

	t.refused("a long name", syscall.ENAMETOOLONG, os.WriteFile(ann.at(strings.Repeat("n", 256)), nil, 0o644))
	t.refused("a pipe", syscall.EPERM, syscall.Mkfifo(ann.at("pipe"), 0o644))
	t.refused("a file over 1 TiB", syscall.EFBIG, os.Truncate(ann.at("empty"), 1<<40+1))
	t.refused("attributes over 64 KiB", syscall.ENOSPC, errors.Join(
		syscall.Setxattr(ann.at("empty"), "user.a", make([]byte, 40<<10), 0), syscall.Setxattr(ann.at("empty"), "user.b", make([]byte, 40<<10), 0)))
	here, there, again := got(os.Open(ann.at("script"))), got(os.Open(bob.at("script"))), got(os.Open(ann.at("script")))
	lock := func(file *os.File) error { return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) }
	t.claim("locks hold on one device only", []error{nil, nil, syscall.EWOULDBLOCK}, []error{lock(here), lock(there), lock(again)})
	must(errors.Join(here.Close(), there.Close(), again.Close()))
	other := ann.in(filepath.Join(Folders[1], t.name))
	other.write("script", "other")
	t.refused("a rename between folders", syscall.EXDEV, os.Rename(ann.at("script"), other.at("moved")))
	t.sync(ann, bob)
	t.claim("folders are apart", "script=other", bob.in(other.dir).tree(""))
}

// symbolicLinks follows "Links are never followed by sync" in docs/using.md, as links and directories take each other's names.
func symbolicLinks(t *telling, ann, bob user) {
	outside := bob.State + "." + t.name
	must(os.Mkdir(outside, 0o755))
	must(os.WriteFile(filepath.Join(outside, "kept"), []byte("outside"), 0o644))
	ann.write("was-directory/kept", "1")
	must(os.Symlink(outside, ann.at("was-link")))
	t.sync(ann, bob)

	bob.vouch("pause")
	bob.write("was-directory/new", "bob")
	ann.remove("was-directory")
	must(os.Symlink(outside, ann.at("was-directory")))
	ann.remove("was-link")
	ann.write("was-link/kept", "ann")
	t.sync(ann)
	bob.vouch("resume")
	t.sync(bob, ann)
	t.claim("a directory takes a link's name", "kept=ann", bob.tree("was-link"))
	found := slices.DeleteFunc(got(filepath.Glob(ann.at("was-directory*/new"))), func(name string) bool { return string(got(os.ReadFile(name))) != "bob" })
	t.claim("a new file outlives the link that took its directory's name", 1, len(found))
	t.claim("nothing is written or removed through a link", "kept=outside", user{t, Device{Mount: outside}, ""}.tree(""))
}

// ignoring follows "Ignored files" in docs/using.md.
func ignoring(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	ann.write("old.o", "1")
	t.sync(ann)
	ann.write(".vouchignore", "b/\n*.o\n!k.o")
	t.sync(ann, guest)
	for _, name := range []string{"b/x", "new.o", "k.o", "old.o"} {
		guest.write(name, "2")
	}
	t.sync(guest, ann)
	t.claim("rules sync, and hold back only new files", ".vouchignore=b/\n*.o\n!k.o, file=1, k.o=2, old.o=2", ann.tree(""))
	ann.write(".vouchignore", "b/")
	t.sync(ann, guest, guest, ann)
	t.claim("removing a rule publishes nothing", ".vouchignore=b/, file=1, k.o=2, old.o=2", ann.tree(""))
	guest.vouch("accept", guest.at("new.o"))
	t.sync(guest, ann)
	t.claim("accept publishes a once-ignored file", ".vouchignore=b/, file=1, k.o=2, new.o=2, old.o=2", ann.tree(""))
}
