package story

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"vouch/test/independent/record"
)

// stored is where the device keeps a file, beneath the mount.
func (u user) stored(name string) string { return filepath.Join(u.State, "files", u.dir, name) }

// spoil changes one byte of text, in its stored file too, and returns the result.
func (u user) spoil(name, text string, at int) string {
	data := []byte(text)
	data[at] ^= 0xff // One bit alone would be mended.
	file := got(os.OpenFile(u.stored(name), os.O_WRONLY, 0))
	got(file.WriteAt(data[at:at+1], int64(at)))
	must(file.Close())
	return string(data)
}

func (u user) reports(name string) bool {
	return slices.ContainsFunc(u.status().Problems, func(p record.Problem) bool { return p.Path == filepath.Join(u.dir, name) })
}

// damage follows Touch, Rot and Lost in "The verdicts" of internal/device/store/README.md, and "Scrubbing".
func damage(t *telling, ann, bob user) {
	const page = 4096
	text := noise(100 * page)
	for _, name := range []string{"read", "cold", "offline", "touched", "unlinked", "unsent"} {
		ann.write(name, text)
	}
	t.sync(ann, bob)
	before, touched := ann.tree(""), got(describe(bob.at("touched")))

	bob.vouch("pause")
	remains := map[string]string{"offline": bob.spoil("offline", text, 50*page), "stray": "stray"}
	file := got(os.Open(bob.at("offline")))
	defer file.Close()
	readPage := func(n int) (bool, error) {
		data := make([]byte, page)
		_, err := file.ReadAt(data, int64(n*page))
		return string(data) == text[n*page:][:page], err
	}
	right, err := readPage(50)
	t.claim("offline, a rotten page is never read", true, right || errors.Is(err, syscall.EIO))
	t.claim("and the next one is", true, got(readPage(51)))
	bob.vouch("resume")
	t.sync(bob)
	t.claim("connected, all of it is", brief([]byte(text)), bob.read("offline"))

	remains["read"], remains["cold"] = bob.spoil("read", text, 7), bob.spoil("cold", text, len(text)-1)
	must(os.Chtimes(bob.stored("touched"), time.Time{}, time.Unix(1e9, 0)))
	must(os.Remove(bob.stored("unlinked")))
	must(os.WriteFile(bob.stored("stray"), []byte("stray"), 0o644))
	t.claim("a read of rot is answered", brief([]byte(text)), bob.read("read"))
	bob.vouch("scrub")
	t.sync(bob, ann)
	for name, want := range remains {
		_, texts := bob.setAside(name)
		t.claim(name+" is in quarantine", true, slices.Contains(texts, want))
	}
	t.claim("a scrub makes the stored files whole", before, user{t, Device{Mount: filepath.Join(bob.State, "files")}, bob.dir}.tree(""))
	t.claim("times beneath the mount mean nothing", touched, got(describe(bob.at("touched"))))
	t.claim("nothing was uploaded", before, ann.tree(""))
	t.claim("not even a touch", 1, len(ann.log("touched")))
	t.within(promised, "the servers hear of the damage", func() bool {
		return strings.Contains(t.admin("device", "incidents", bob.Name, "--json"), filepath.Join(t.name, "cold"))
	})

	bob.vouch("pause")
	work := noise(100 * page)
	bob.write("unsent", work)
	t.within(promised, "a save is linked", func() bool { data, _ := os.ReadFile(bob.stored("unsent")); return string(data) == work })
	spoiled := bob.spoil("unsent", work, page)
	bob.vouch("resume")
	t.sync(bob, ann)
	if ann.read("unsent") != brief([]byte(work)) {
		_, texts := bob.setAside("unsent")
		t.claim("a lost save gives way to the last good one", before+before, ann.tree("")+bob.tree(""))
		t.claim("its remains are kept", true, slices.Contains(texts, spoiled))
		t.claim("and its owner is told", true, bob.reports("unsent"))
	}
}

// lostIndex follows "A lost or stale index" in internal/device/store/README.md.
func lostIndex(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	const size = 5 << 20
	for name, text := range map[string]string{"large": noise(size), "deleted": "1", "edited": "1", "moved": "1", "old": "1"} {
		ann.write(name, text)
	}
	t.sync(ann, guest)
	guest.vouch("pause")
	guest.remove("deleted")
	guest.move("moved", "elsewhere")
	guest.write("edited", "work")
	guest.write(".DS_Store", "local")
	// The manual excepts the last second.
	time.Sleep(2 * time.Second)
	guest.Stop()
	must(os.RemoveAll(filepath.Join(guest.State, "index")))
	ann.write("old", "2")
	t.sync(ann)
	tree, history := ann.tree(""), ann.log("")

	must(guest.StartResumed())
	t.sync(guest, ann)
	t.claim("nothing found on the disk is uploaded", history, ann.log(""))
	t.claim("every file is current, and an ignored one is kept", ".DS_Store=local, "+tree, guest.tree(""))
	var status struct {
		Quarantined int
		Received    int `json:"received_bytes"`
	}
	guest.list(&status, "status")
	t.claim("what matches is adopted, and not fetched", true, status.Received < size/10)
	_, texts := guest.setAside("edited")
	t.claim("the unsent save is in quarantine", true, slices.Contains(texts, "work"))
	t.claim("and nothing else", len(texts), status.Quarantined)
	undone := string(got(os.ReadFile(filepath.Join(guest.State, "undone.txt"))))
	t.claim("the deletion and the move are listed as undone", true, strings.Contains(undone, "deleted") && strings.Contains(undone, "elsewhere"))
}
