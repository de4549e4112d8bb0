package story

import "time"

// past follows "The past, and labels" in docs/using.md, beside collections that have no grace.
func past(t *telling, ann, _ user) {
	for i, size := range sizes {
		ann.write("then/"+string(rune('a'+i)), noise(size))
	}
	want := ann.tree("then")
	soon(func() bool { // A try whose answer was lost may have added it.
		_, _ = ann.try("label", "add", ann.in(t.Folder).at(""), t.name)
		return ann.in(t.Folder).has(".vouchpast/" + t.name)
	})
	time.Sleep(time.Second) // Longer than the machines' clocks differ.
	moment := time.Now().UTC().Format(time.RFC3339Nano)
	time.Sleep(time.Second)
	ann.write("then/a", "changed")
	ann.move("then/b", "then/c")
	ann.remove("then/d")
	ann.move("then", "now")
	t.sync(ann)
	at := func(when string) string { return ann.in(t.Folder + "/.vouchpast/" + when + "/" + t.name).tree("then") }
	t.claim("a time shows what was there", want, at(moment))
	t.admin("folder", "drop-history", t.Folder, "--yes")
	t.sync(ann)
	t.claim("and so does a label, with the history dropped", want, at(t.name))
}
