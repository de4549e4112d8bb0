package story

import (
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// lease is how long a change of permissions may take, by docs/operations.md.
const lease = 5 * time.Second

// guest enrols a device as the writer of a new folder, which ann joins and saves "file" in.
func (t *telling) guest(ann user) (guest, host user) {
	device := got(t.Enrol("guest-"+t.name, t.name))
	guest, host = user{t, device, t.name}, ann.in(t.name)
	t.admin("member", "add", t.name, ann.Name)
	t.within(lease+promised, "a new member can save", func() bool { return os.WriteFile(host.at("file"), []byte("1"), 0o644) == nil })
	t.sync(host, guest)
	t.claim("a new member's save arrives", "file=1", guest.tree(""))
	return guest, host
}

// permissions follows "Permissions" in docs/using.md, and the tokens of docs/deploy.md.
func permissions(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	t.claim("a device sees only its own folders", 1, len(got(os.ReadDir(guest.Mount))))
	shortLived := t.admin("device", "add", "late-"+t.name, "--valid", "2s")

	guest.vouch("pause")
	guest.write("unsent", "work")
	t.admin("member", "add", t.name, "--read-only", guest.Name)
	time.Sleep(lease)
	guest.vouch("resume")
	ann.write("file", "2")
	t.sync(ann)
	t.within(lease+promised, "a reader is updated", func() bool { return guest.read("file") == "2" })
	t.claim("a reader gets updates, and keeps its unsent work", "file=2, unsent=work", guest.tree(""))
	t.refused("a reader's save", syscall.EROFS, os.WriteFile(guest.at("file"), nil, 0o644))
	t.refused("a reader's deletion", syscall.EROFS, os.Remove(guest.at("file")))
	t.refused("a reader's directory", syscall.EROFS, os.Mkdir(guest.at("dir"), 0o755))
	t.sync(ann)
	t.claim("a reader's work reaches nobody", "file=2", ann.tree(""))
	t.admin("member", "add", t.name, guest.Name)
	t.within(lease+promised, "a writer again sends its work", func() bool { return ann.tree("") != "file=2" })
	t.claim("until it may write again", "file=2, unsent=work", ann.tree(""))

	t.admin("member", "remove", t.name, guest.Name)
	time.Sleep(lease)
	ann.write("file", "3")
	t.sync(ann)
	_, _ = guest.try("wait", "--timeout", "1s")
	t.claim("a removed member keeps its files, and gets no more", "file=2, unsent=work", guest.tree(""))

	token := t.admin("device", "add", "once-"+t.name)
	enrol := func(dir, token string) error {
		_, err := t.Run("enrol", token, "--state", filepath.Join(guest.State+dir, "state"), "--mount", filepath.Join(guest.State+dir, "mount"))
		return err
	}
	must(enrol(".first", token))
	t.claim("a token works only once", true, enrol(".second", token) != nil)
	t.claim("and only until it expires", true, enrol(".late", shortLived) != nil)
	must(enrol(".late", t.admin("device", "add", "late-"+t.name)))
}

// revocation follows "A lost laptop" in docs/operations.md.
func revocation(t *telling, ann, _ user) {
	guest, ann := t.guest(ann)
	defer guest.Stop()
	revision := guest.log("file")[0].Revision
	t.admin("device", "revoke", guest.Name)
	time.Sleep(lease)
	_ = os.WriteFile(guest.at("late"), []byte("late"), 0o644)
	ann.write("secret", "secret")
	t.sync(ann)
	_, err := guest.try("cat", guest.at("file"), "--revision", revision)
	t.claim("it cannot fetch a revision", true, err != nil)
	_, err = guest.try("wait", "--timeout", "1s")
	t.claim("it cannot sync", true, err != nil)
	_, err = os.Stat(guest.at("secret"))
	t.refused("it hears of no new file", syscall.ENOENT, err)
	t.sync(ann)
	t.claim("its save reaches nobody", "file=1, secret=secret", ann.tree(""))
}
