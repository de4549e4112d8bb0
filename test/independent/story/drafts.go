package story

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"vouch/test/independent/record"
)

// dieWriting has a shell open name with a redirection, write "xx" and be killed.
func (u user) dieWriting(redirection, name string) {
	_ = exec.Command("sh", "-c", "exec "+redirection+`"$0"; printf xx; kill -KILL $$`, u.at(name)).Run()
}

// setAside finds the items of name in quarantine, and what they hold.
func (u user) setAside(name string) (ids, texts []string) {
	var items []record.Item
	u.list(&items, "quarantine", "list")
	for _, item := range items {
		if item.Path == filepath.Join(u.dir, name) {
			ids, texts = append(ids, item.ID), append(texts, string(got(os.ReadFile(item.File))))
		}
	}
	return ids, texts
}

// drafts follows "The verdicts" in internal/device/store/README.md.
func drafts(t *telling, ann, bob user) {
	for _, name := range []string{"accepted", "discarded", "emptied", "overtaken", "patched", "resumed"} {
		ann.write(name, "old")
	}
	t.sync(ann, bob)
	saved := bob.tree("")
	ann.dieWriting(">", "emptied")
	ann.dieWriting("1<>", "patched")
	ann.dieWriting(">", "new")
	for _, name := range []string{"accepted", "discarded", "overtaken", "resumed"} {
		ann.dieWriting(">>", name)
	}
	t.sync(ann, bob)
	t.claim("no draft leaves", saved, bob.tree(""))
	t.claim("torn drafts give way, and held ones stay",
		"accepted=oldxx, discarded=oldxx, emptied=old, new=xx, overtaken=oldxx, patched=old, resumed=oldxx", ann.tree(""))

	bob.write("overtaken", "bob")
	t.sync(bob, ann)
	ann.vouch("accept", ann.at("accepted"), ann.at("new"), ann.at("overtaken"))
	ann.vouch("discard", ann.at("discarded"))
	must(exec.Command("sh", "-c", `printf yy >>"$0"`, ann.at("resumed")).Run())
	for name, want := range map[string]string{"emptied": "xx", "patched": "xxd", "discarded": "oldxx"} {
		ids, texts := ann.setAside(name)
		t.claim(name+" is in quarantine", []string{want}, texts)
		if name == "patched" && slices.Contains(texts, want) {
			ann.vouch("quarantine", "restore", ids[0])
		}
	}
	log := got(os.Create(ann.at("open")))
	defer log.Close()
	got(log.WriteString("line"))
	must(log.Sync())
	t.sync(ann, bob)
	const released = "accepted=oldxx, discarded=old, emptied=old, new=xx, overtaken (conflict from ann)=oldxx, overtaken=bob, patched=xxd, resumed=oldxxyy"
	t.claim("released drafts arrive, and an open file does not", released, bob.tree(""))
	ann.vouch("accept", ann.at("open"))
	t.sync(ann, bob)
	t.claim("an open file can be accepted", "line", bob.read("open"))
}

// twoWriters follows "When a change leaves" in internal/device/sync/README.md.
func twoWriters(t *telling, ann, bob user) {
	ann.write("pair", "....")
	t.sync(ann, bob)
	first, second := got(os.OpenFile(ann.at("pair"), os.O_RDWR, 0)), got(os.OpenFile(ann.at("pair"), os.O_RDWR, 0))
	defer second.Close()
	got(first.WriteAt([]byte("1"), 0))
	got(second.WriteAt([]byte("2"), 3))
	must(errors.Join(first.Sync(), first.Close()))
	t.claim("writers on one device see each other", "1..2", ann.read("pair"))
	t.sync(ann, bob)
	t.claim("nothing leaves while one still writes", "....", bob.read("pair"))
	got(second.WriteAt([]byte("2"), 2))
	must(second.Close())
	t.sync(ann, bob)
	t.claim("the save leaves with its last writer", "pair=1.22", bob.tree(""))
	t.claim("as one revision", 2, len(bob.log("pair")))
}

// killedClient follows "What survives" in internal/device/store/README.md, and a lasting pause in docs/using.md.
func killedClient(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	guest.vouch("pause", "--persist")
	synced := got(os.Create(guest.at("synced")))
	got(synced.WriteString("work"))
	must(errors.Join(synced.Sync(), synced.Close()))
	text, large := noise(13<<20+999), got(os.Create(guest.at("large")))
	defer large.Close()
	for piece := range slices.Chunk([]byte(text), 256<<10) {
		got(large.Write(piece))
	}
	guest.Kill()
	must(guest.Start())

	t.claim("a file is held as far as it was written", brief([]byte(text)), guest.read("large"))
	_, _ = guest.try("wait", "--timeout", "1s")
	t.sync(ann)
	t.claim("the pause outlasts the restart", "file=1", ann.tree(""))
	guest.vouch("resume")
	t.sync(guest, ann)
	t.claim("the synced save arrives, and the held file does not", "file=1, synced=work", ann.tree(""))
	t.claim("as one revision", 1, len(ann.log("synced")))
	guest.vouch("accept", guest.at("large"))
	t.sync(guest, ann)
	t.claim("until it is accepted", brief([]byte(text)), ann.read("large"))
}
