package story

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"
)

// neighbours follows docs/deploy.md. A removed member asks for a file that it knows of, and that its neighbour has.
func neighbours(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	neighbour := user{t, got(t.Enrol("neighbour-"+t.name, t.name)), t.name}
	defer neighbour.Stop()
	t.admin("site", "add", t.name, "--replace")
	t.admin("site", "assign", t.name, ann.Name, guest.Name, neighbour.Name)
	t.within(lease+promised, "devices learn their site", func() bool {
		return ann.status().Site == t.name && guest.status().Site == t.name && neighbour.status().Site == t.name
	})
	// A block that a fault makes late comes from the servers.
	for n := 0; n < 8 && guest.status().Received.Site == 0; n++ {
		film := noise(9<<20 + n)
		ann.write("film", film)
		t.sync(ann, neighbour, guest)
		t.claim("a large file arrives whole", brief([]byte(film)), guest.read("film"))
	}
	t.claim("and from the site", true, guest.status().Received.Site > 0)

	// The kernel has nothing of a file that was never read.
	ann.write("unread", noise(6<<20))
	t.sync(ann, neighbour, guest)
	guest.vouch("evict", guest.at("unread"))
	revision := guest.log("file")[0].Revision
	t.admin("member", "remove", t.name, guest.Name)
	time.Sleep(lease)
	before := guest.status().Received
	_, err := os.ReadFile(guest.at("unread"))
	t.claim("a removed member cannot read what it had evicted", true, err != nil)
	sequel := noise(7 << 20)
	ann.write("sequel", sequel)
	t.sync(ann, neighbour)
	t.claim("the others go on", brief([]byte(sequel)), neighbour.read("sequel"))
	t.shutOut("a removed member", guest, ann, revision)
	t.claim("it receives no byte from anyone", before, guest.status().Received)
}

// people follows "Grants" and "People" in docs/access.md.
func people(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	person, group, revision := "ana-"+t.name, "crew-"+t.name, guest.log("file")[0].Revision
	soon(func() bool {
		// A try whose answer was lost may have added her.
		err := t.adminOnce("user", "add", person)
		return err == nil || strings.Contains(err.Error(), "already exists")
	})
	t.admin("user", "assign", person, guest.Name)
	t.admin("group", "add", group, person)
	t.admin("member", "add", t.name, "group:"+group)
	t.admin("member", "remove", t.name, guest.Name)

	has := func(who string) {
		ann.write("file", who)
		t.sync(ann)
		t.within(lease+promised, who+" is updated", func() bool { return guest.read("file") == who })
	}
	lacks := func(who string) {
		time.Sleep(lease)
		t.shutOut(who, guest, ann, revision)
	}
	time.Sleep(lease)
	has("one of a group")
	t.admin("group", "remove", group, person)
	lacks("one who left a group")

	t.admin("member", "add", t.name, "user:"+person)
	has("one with a grant")
	const left = 2 * time.Second
	t.admin("member", "add", t.name, "user:"+person, "--until", left.String())
	time.Sleep(left)
	lacks("one whose grant ended")

	t.admin("group", "add", group, person)
	has("one who came back")
	t.admin("user", "disable", person)
	lacks("a disabled person")
	t.admin("user", "enable", person)
	lacks("one who was disabled")
}

// shutOut claims that guest, whose lease on the folder has run out, fetches, hears and sends nothing.
func (t *telling) shutOut(who string, guest, ann user, revision string) {
	late, secret := fmt.Sprint("by ", who), fmt.Sprint("not for ", who)
	_ = os.WriteFile(guest.at(late), []byte("late"), 0o644)
	ann.write(secret, "secret")
	_, err := guest.try("cat", guest.at("file"), "--revision", revision)
	t.claim(who+" cannot fetch a revision", true, err != nil)
	t.sync(ann)
	_, _ = guest.try("wait", "--timeout", "1s")
	_, err = os.Stat(guest.at(secret))
	t.refused(who+" hears of no new file", syscall.ENOENT, err)
	t.sync(ann)
	_, err = os.Stat(ann.at(late))
	t.refused("the save of "+who+" reaches nobody", syscall.ENOENT, err)
}
