package story

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"vouch/test/independent/record"
)

// Vault is a cluster's vault, in a directory beside the cluster's settings.
type Vault struct{ AdminDir string }

func (v Vault) settings() string          { return filepath.Dir(v.AdminDir) }
func (v Vault) beside(name string) string { return filepath.Join(filepath.Dir(v.settings()), name) }
func (v Vault) place() string             { return v.beside("vault") }
func (v Vault) key() string               { return v.beside("vault.key") }
func (v Vault) authority() string         { return v.beside("authority.pem") }

// Make follows "Setting it up" in docs/vault.md, and keeps what a restore needs.
func (v Vault) Make(admin func(args ...string) (string, error)) error {
	if err := os.Mkdir(v.place(), 0o755); err != nil {
		return err
	}
	if _, err := admin("vault", "init", v.place(), "--key", v.key()); err != nil {
		return err
	}
	servers, err := filepath.Glob(filepath.Join(v.settings(), "block*"))
	for i := 0; err == nil && i < len(servers); i++ {
		err = v.GiveKey(servers[i])
	}
	if err != nil {
		return err
	}
	return copyFile(filepath.Join(v.settings(), "meta1", "authority.pem"), v.authority())
}

// GiveKey copies the key beside a block server's settings.
func (v Vault) GiveKey(dir string) error { return copyFile(v.key(), filepath.Join(dir, "vault.key")) }

func copyFile(from, to string) error {
	data, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, data, 0o600)
}

// servers lists those of a role, or all.
func (t *telling) servers(role string) (servers []Server) {
	for _, name := range slices.Sorted(maps.Keys(t.Servers)) {
		if strings.HasPrefix(name, role) {
			servers = append(servers, t.Servers[name])
		}
	}
	return servers
}

func destroy(servers []Server) {
	for _, server := range servers {
		server.Kill()
	}
	for _, server := range servers {
		must(os.RemoveAll(server.Data))
	}
}

func start(servers []Server) {
	for _, server := range servers {
		must(server.Start())
	}
}

// restore destroys this stage's cluster, and follows "Restoring a destroyed cluster". A metadata server dies during the load.
func (t *telling) restore(from Vault, flags ...string) {
	own := Vault{t.AdminDir}
	destroy(t.servers(""))
	must(os.RemoveAll(own.settings()))
	got(t.Run(append([]string{"admin", "restore", "init", from.place(), own.beside("plan.toml"), own.settings(), "--key", from.key(), "--authority", from.authority()}, flags...)...))
	start(slices.Concat(t.servers("meta"), t.servers("block")))
	var loading sync.WaitGroup
	loading.Go(func() { _ = t.adminOnce("restore", "load", from.place()) })
	time.Sleep(rand.N(3 * time.Second))
	victim := t.servers("meta")[rand.N(3):][:1]
	victim[0].Kill()
	start(victim)
	loading.Wait()
	t.admin("restore", "load", from.place())
	t.admin("restore", "open", own.settings(), "--none-revoked")
	start(t.servers("gateway"))
}

// sent is what one program has saved, in order, under each name.
type sent struct {
	mu    sync.Mutex
	saves map[string][]string
}

// plainText is in every save, and must be in no object of the vault.
const plainText = "not for the store's eyes"

// keepSaving has u save its own files until the result is called.
func (s *sent) keepSaving(u user) (stop func()) {
	var isOver atomic.Bool
	var saving sync.WaitGroup
	var err error
	saving.Go(func() {
		for n := 0; err == nil && !isOver.Load(); n++ {
			name, size := fmt.Sprint(u.Name, rand.N(n/3+1)), rand.N(20_000)
			if rand.N(40) == 0 {
				size = rand.N(6 << 20)
			}
			text := plainText + noise(16+size)
			if err = u.save(name, text); err == nil {
				s.mu.Lock()
				s.saves[name] = append(s.saves[name], brief([]byte(text)))
				s.mu.Unlock()
			}
			time.Sleep(rand.N(600 * time.Millisecond))
		}
	})
	return sync.OnceFunc(func() {
		isOver.Store(true)
		saving.Wait()
		u.t.claim("no save of "+u.Name+" fails", nil, err)
	})
}

func (s *sent) soFar() map[string][]string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return maps.Clone(s.saves)
}

// vault follows docs/vault.md while two devices go on saving: a keeper dies, every block server loses its disk, and then every server is destroyed.
func vault(t *telling, ann, bob user) {
	v := Vault{t.AdminDir}
	t.sync(ann, bob)
	work := sent{saves: map[string][]string{}}
	stopAnn, stopBob := work.keepSaving(ann), work.keepSaving(bob)
	defer stopAnn()
	defer stopBob()
	// point returns what a restore point surely has.
	point := func() map[string][]string {
		saves := work.soFar()
		t.sync(ann, bob)
		t.admin("backup")
		return saves
	}
	// histories claims that each history begins with these saves, and goes on with later ones in their order.
	histories := func(when string, reader user, saves map[string][]string) {
		for name, want := range saves {
			contents, _ := reader.revisions(name)
			t.claim(when+", "+name+" has each save of the point", want, contents[:min(len(want), len(contents))])
			all := work.soFar()[name]
			t.claim("and nothing else, or out of order", slices.DeleteFunc(slices.Clone(all), func(save string) bool { return !slices.Contains(contents, save) }), contents)
		}
	}
	must(v.Make(t.Admin))
	for _, role := range []string{"block", "meta"} {
		time.Sleep(rand.N(5 * time.Second))
		victim := t.servers(role)[rand.N(3):][:1]
		victim[0].Kill()
		time.Sleep(rand.N(7 * time.Second))
		start(victim)
		t.whole()
	}
	ann.vouch("label", "add", ann.in(t.Folder).at(""), t.name)
	labelled := func(u user) string { return u.in(t.Folder + "/.vouchpast/" + t.name + "/" + t.name).tree("") }
	then, saves := labelled(ann), point()
	time.Sleep(rand.N(3 * time.Second))

	t.restore(v)
	carol := user{t, got(t.Enrol("carol", t.Folder)), ann.dir}
	defer carol.Stop()
	t.sync(ann, bob)
	stopAnn()
	stopBob()
	t.sync(ann, bob, carol, ann)
	histories("after a restore", carol, saves)
	t.claim("a label reads as it did", then, labelled(carol))
	var last []string
	for name, saves := range work.soFar() {
		last = append(last, name+"="+saves[len(saves)-1])
	}
	slices.Sort(last)
	for _, u := range []user{ann, bob, carol} {
		t.claim(u.Name+" ends with each last save, and no conflict copy", strings.Join(last, ", "), u.tree(""))
	}
	t.admin("gc", "--grace", "0")
	t.admin("fsck")
	t.whole()

	point()
	var objects []string
	must(filepath.WalkDir(v.place(), func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			if data, _ := os.ReadFile(name); bytes.Contains(data, []byte(plainText)) || bytes.Contains(data, []byte(t.name)) {
				objects = append(objects, name)
			}
		}
		return err
	}))
	t.claim("no object shows content or a name", []string{}, objects)
	t.admin("vault", "verify")
	destroy(t.servers("block"))
	start(t.servers("block"))
	histories("with every block server's disk lost", carol, saves)
	t.admin("fsck")
}

// Rehearsal restores the vault of the cluster that met the faults, and compares it with that cluster, where ann is.
func Rehearsal(live Vault) Story {
	return Story{record.Vault, func(t *telling, ann, _ user) {
		ann = ann.in(record.Folder)
		t.sync(ann)
		log := ann.log("")
		for _, command := range [][]string{{"backup"}, {"vault", "verify"}} {
			var err error
			soon(func() bool {
				_, err = t.Run(slices.Concat([]string{"admin"}, command, []string{"--admin", live.AdminDir})...)
				return err == nil
			})
			t.claim(fmt.Sprint(command, " succeeds"), nil, err)
		}
		t.restore(live, "--rehearse")
		bob := user{t, got(t.Enrol("rehearser", record.Folder)), record.Folder}
		t.sync(bob)
		restored := bob.log("")
		t.claim("the whole history is there", brief(fmt.Append(nil, log)), brief(fmt.Append(nil, restored[:min(len(log), len(restored))])))
		for n, i := range rand.Perm(len(log)) {
			if revision := log[i]; n < 400 && !revision.Deleted && !record.IsDirectory(revision.Path) {
				cat := func(u user) string { return brief([]byte(u.vouch("cat", u.at(""), "--revision", revision.Revision))) }
				t.claim(revision.Revision+" reads the same", cat(ann), cat(bob))
			}
		}
		// It has no keeper to list the objects, so every block is fetched.
		t.admin("vault", "set", "--local-for", "forever")
		t.admin("fsck", "--repair")
	}}
}
