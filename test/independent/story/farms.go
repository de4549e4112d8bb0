package story

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

// render is a job that reads nothing, and writes text under name.
func (u user) render(name, text string) {
	must(exec.Command("sh", "-c", `printf %s "$1" >"$0"`, u.at(name), text).Run())
}

// outputs follows "Outputs" in docs/farm.md.
func outputs(t *telling, ann, _ user) {
	node, ann := t.guest(ann)
	defer node.Stop()
	ann.write(".vouchoutputs", "*.out\n")
	t.sync(ann, node)
	for _, name := range []string{"again.out", "deleted.out", "raced.out", "unlisted"} {
		ann.render(name, "1")
	}
	t.sync(ann, node)
	node.render("again.out", "2")
	node.render("unlisted", "2")
	must(exec.Command("rm", node.at("deleted.out")).Run())
	node.dieWriting(">", "killed.out")
	t.sync(node, ann)
	t.claim("a killed job's output stays on its node", []bool{true, false}, []bool{node.has("killed.out"), ann.has("killed.out")})
	node.vouch("pause")
	node.render("raced.out", "node's")
	ann.render("raced.out", "ann's")
	ann.render("again.out", "3")
	ann.render("killed.out", "whole")
	t.sync(ann)
	node.vouch("resume")
	t.sync(node, ann, node)
	for _, u := range []user{ann, node} {
		t.claim("only a race makes a conflict copy",
			".vouchoutputs=*.out\n, again.out=3, file=1, killed.out=whole, raced (conflict from "+node.Name+").out=node's, raced.out=ann's, unlisted=2", u.tree(""))
	}
	_, listed := ann.revisions("again.out")
	_, unlisted := ann.revisions("unlisted")
	t.claim("only an unlisted file is marked for being replaced unread", [][]bool{{false, false, false}, {false, true}}, [][]bool{listed, unlisted})
	_, texts := node.setAside("killed.out")
	t.claim("a later revision sends the killed job's output to quarantine", []string{"xx"}, texts)
}

// transfers follows "What crosses the link" in docs/syncing.md. Faults make bytes come twice, so its limits only tell a part from the whole.
func transfers(t *telling, ann, _ user) {
	const size = 48 << 20
	guest, ann := t.guest(ann)
	defer guest.Stop()
	received := func() int { status := guest.status().Received; return status.Servers + status.Site }
	film := noise(size)
	costs := func(what string, most int, action func()) {
		before := received()
		action()
		t.sync(ann, guest)
		t.claim(what+" brings the right bytes", brief([]byte(film)), guest.read("film"))
		t.claim(what+" costs less than the file", "", over(most, received()-before))
	}

	guest.vouch("limit", "--download", "4MiB")
	guest.vouch("pause") // A crash loses what was fetched before the commit: see docs/known-issues.md.
	ann.write("film", film)
	t.sync(ann)
	guest.vouch("resume")
	soon(func() bool { return received() > size/2 })
	time.Sleep(2 * time.Second) // What has just come may not be noted yet.
	guest.Kill()
	must(guest.Start())
	costs("a download that a crash cut", size*3/4, func() { guest.vouch("limit", "--download", "0") })
	costs("an edit", size/8, func() {
		file := got(os.OpenFile(ann.at("film"), os.O_RDWR, 0))
		for at := 1; at < size; at += 4 << 20 {
			got(file.WriteAt([]byte("cut"), int64(at)))
			film = film[:at] + "cut" + film[at+3:]
		}
		must(file.Close())
	})
	costs("an insertion", size/4, func() {
		film = "title" + film
		ann.write("film", film)
	})

	guest.vouch("evict", guest.at(""))
	film = noise(size)
	ann.write("film", film)
	t.sync(ann, guest)
	before, file := received(), got(os.Open(guest.at("film")))
	defer file.Close()
	for _, at := range []int{41 << 20, 4<<20 - 9, 22 << 20} {
		part := make([]byte, 20)
		got(file.ReadAt(part, int64(at)))
		t.claim("a read on demand is right", true, string(part) == film[at:at+len(part)])
	}
	t.claim("and costs less than its blocks", "", over(8<<20, received()-before))
}

func over(most, cost int) string {
	if cost > most {
		return fmt.Sprintf("%d bytes, over %d", cost, most)
	}
	return ""
}

// names follows "Files on demand" in docs/using.md, in a folder so large that a device knows only a part.
func names(t *telling, ann, _ user) {
	const directories, each, writers = 402, 500, 6
	path := func(directory, file int) string { return fmt.Sprint("d", directory, "/", file) }
	guest, ann := t.guest(ann)
	guest.Stop()
	ann.write("over the budget", noise(2<<20))
	var writing sync.WaitGroup
	errs := make([]error, writers)
	for w := range writers {
		writing.Go(func() {
			for n := w * directories * each / writers; errs[w] == nil && n < (w+1)*directories*each/writers; n++ {
				errs[w] = ann.save(path(n/each, n%each), "")
			}
		})
	}
	writing.Wait()
	t.claim("no save fails", make([]error, writers), errs)
	t.sync(ann)

	guest = user{t, got(t.Enrol("late-"+t.name, t.Folder)), t.name}
	defer guest.Stop()
	guest.vouch("limit", "--disk", "1MiB")
	t.admin("member", "add", t.name, guest.Name)
	t.claim("the folder is only partly known", true, soon(func() bool {
		var status struct {
			PartlyKnown []string `json:"partly_known"`
		}
		guest.list(&status, "status")
		return slices.Contains(status.PartlyKnown, t.name)
	}))
	for d := 0; d < 60; d += 3 {
		used, unused, other := fmt.Sprint("d", d), fmt.Sprint("d", d+1), fmt.Sprint("d", d+2)
		t.claim("a directory is listed whole", each, len(got(os.ReadDir(guest.at(used)))))
		ann.write(path(d, 0), "edited")
		ann.write(path(d+1, 0), "edited")
		ann.remove(path(d+1, 1))
		ann.move(path(d+1, 2), used+"/came")
		ann.move(path(d, 2), unused+"/went")
		ann.move(other, used+"/inside")
		ann.write(used+"/marker", "done")
		t.sync(ann)
		t.within(promised, "a marker arrives", func() bool { return guest.has(used + "/marker") })
		t.claim("what came before it shows, where the device had never looked too",
			[]any{"edited", "edited", false, true, true, false, false, each},
			[]any{guest.read(path(d, 0)), guest.read(path(d+1, 0)), guest.has(path(d+1, 1)), guest.has(used + "/came"), guest.has(unused + "/went"),
				guest.has(path(d, 2)), guest.has(other), len(got(os.ReadDir(guest.at(used + "/inside"))))})
		t.refused("a directory that was never listed is not empty", syscall.ENOTEMPTY, syscall.Rmdir(guest.at(fmt.Sprint("d", 100+d))))
		guest.write(path(200+d, 7), "guest's")
		guest.remove(fmt.Sprint("d", 300+d))
		if d%12 == 0 {
			t.sync(guest)
			guest.Kill()
			must(guest.Start())
		}
		t.sync(guest, ann)
		contents, _ := ann.revisions(path(200+d, 7))
		t.claim("a save continues the history of a name that was unknown", []string{"", "guest's"}, contents)
		t.claim("a tree that was unknown is deleted whole", false, ann.has(fmt.Sprint("d", 300+d)))
	}
	guest.vouch("pause")
	_, err := os.Stat(guest.at(path(399, 1)))
	t.claim("offline, an unknown name is never called absent", false, os.IsNotExist(err))
	guest.vouch("resume")
}
