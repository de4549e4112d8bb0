package story

import (
	"os"
	"slices"
	"strings"
	"time"
)

// whole waits until `cluster status` finds nothing wrong.
func (t *telling) whole() { t.admin("cluster", "status") }

func (t *telling) adminOnce(args ...string) error {
	_, err := t.Run(slices.Concat([]string{"admin"}, args, []string{"--admin", t.AdminDir})...)
	return err
}

// loseDisks restarts metadata servers with empty disks, and any that were down as they are.
func (t *telling) loseDisks(lost []string, down ...string) {
	for _, name := range lost {
		server := t.Servers[name]
		server.Kill()
		must(os.RemoveAll(server.Data + ".lost"))
		must(os.Rename(server.Data, server.Data+".lost"))
	}
	for _, name := range slices.Concat(lost, down) {
		must(t.Servers[name].Start())
	}
	t.claim("a server says why its shards stop", true, soon(func() bool {
		return slices.ContainsFunc([]string{"meta1", "meta2", "meta3"}, func(name string) bool {
			err := t.Servers[name].Ready()
			return err != nil && strings.Contains(err.Error(), "a majority lost their disks")
		})
	}))
}

// disasters follows "When two fail" in docs/guarantees.md.
func disasters(t *telling, ann, bob user) {
	// queue saves while the shards are stopped.
	queue := func(name string) {
		before := bob.tree("")
		ann.write(name, "1")
		_, err := ann.try("wait", "--timeout", "2s")
		t.claim(name+" is not acknowledged", true, err != nil)
		t.claim("or shown, and nothing is taken away", before, bob.tree(""))
		t.claim("cluster status exits 1", true, t.adminOnce("cluster", "status") != nil)
	}
	recovered := func() {
		t.admin("cluster", "recover", "--accept-loss")
		t.whole()
	}
	old := noise(5 << 20)
	ann.write("a", old)
	ann.write("a", "1")
	t.sync(ann, bob)
	history := ann.log("a")

	t.whole()
	t.loseDisks([]string{"meta1", "meta2"})
	queue("b")
	returning := t.Servers["meta2"]
	returning.Kill()
	must(os.RemoveAll(returning.Data))
	must(os.Rename(returning.Data+".lost", returning.Data))
	must(returning.Start())
	t.sync(ann, bob)
	t.claim("either disk is enough", "a=1, b=1", bob.tree(""))

	t.whole()
	// No command says that a follower is up to date.
	time.Sleep(2 * time.Second)
	t.loseDisks([]string{"meta2", "meta3"})
	t.claim("recover needs --accept-loss", true, t.adminOnce("cluster", "recover") != nil)
	queue("c")
	recovered()
	t.sync(ann, bob)
	t.claim("a server that was up to date loses nothing", "a=1, b=1, c=1", bob.tree(""))
	t.claim("of the history either", history, bob.log("a"))

	t.Servers["meta3"].Kill()
	ann.write("a", "doomed")
	ann.write("d", "doomed too")
	t.sync(ann, bob)
	t.loseDisks([]string{"meta1", "meta2"}, "meta3")
	queue("e")
	recovered()
	t.sync(ann, bob, ann)
	bob.write("f", "1")
	t.sync(bob, ann)
	t.claim("devices follow a history that lost its end", ann.tree(""), bob.tree(""))
	for name, text := range map[string]string{"a": "doomed", "b": "1", "c": "1", "d": "doomed too", "e": "1", "f": "1"} {
		_, texts := ann.setAside(name)
		shown, _ := os.ReadFile(ann.at(name))
		t.claim(name+" is in the folder or in its author's quarantine", true, slices.Contains(append(texts, string(shown)), text))
	}
	t.admin("gc", "--grace", "0")
	t.claim("what the survivor had can still be fetched", brief([]byte(old)), brief([]byte(bob.vouch("cat", bob.at("a"), "--revision", history[0].Revision))))
	t.admin("fsck")
}
