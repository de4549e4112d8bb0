package story

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// SharePort is where the office runs the share host, on loopback.
const SharePort = "4450"

// computer uses a share with smbclient, in one directory.
type computer struct {
	login, config, directory string
	hosted                   user // Its device on the host.
}

const sharePassword = "story"

func (c computer) command(commands string) *exec.Cmd {
	return exec.Command("smbclient", "-s", c.config, "//127.0.0.1/vouch", "-p", SharePort, "-t", "120", "-E", "-U", c.login+"%"+sharePassword, "-D", c.directory, "-c", commands) //nolint:noctx // It has a limit.
}

func (c computer) try(commands, input string) (string, error) {
	cmd := c.command(commands)
	cmd.Stdin = strings.NewReader(input)
	output, err := cmd.Output()
	return string(output), err
}

func (c computer) put(name, text string) { got(c.try("put - "+name, text)) }

// cutSave begins a save of more than smbclient sends at once, and runs an action while that is open.
func (c computer) cutSave(name string, action func()) {
	cmd := c.command("iosize 65536; put - " + name)
	input := got(cmd.StdinPipe())
	must(cmd.Start())
	_, err := io.WriteString(input, noise(1<<20+rand.N(8<<20)))
	action()
	_ = cmd.Process.Kill()
	_ = cmd.Wait()
	must(err)
}

// shares follows "Saves" in docs/shares.md.
func shares(t *telling, ann, _ user) {
	for _, name := range []string{"cut", "crashed", "renamed", "aside", "stale", "linked/kept"} {
		ann.write(name, "base")
	}
	must(os.Mkdir(ann.at("old"), 0o755))
	must(os.Symlink("../linked", ann.at("old/link")))
	t.sync(ann)
	person, scratch := t.person(), got(os.MkdirTemp(filepath.Dir(t.Way.Data), "smbclient"))
	c := computer{login: t.name, config: filepath.Join(scratch, "smb.conf"), directory: ann.dir}
	must(os.WriteFile(c.config, fmt.Appendf(nil, "[global]\ndisable netbios = yes\nname resolve order = host\nclient use kerberos = off\ninterfaces = lo\n"+
		"private dir = %s\nlock directory = %[1]s\nstate directory = %[1]s\ncache directory = %[1]s\n", scratch), 0o600))
	must(os.WriteFile(scratch+"/password", []byte(sharePassword), 0o600))
	var token string
	for n := 0; token == "" && n < 100; n++ { // A try whose answer was lost has taken its name.
		issued, _ := t.Run("admin", "device", "add", fmt.Sprint(t.name, "-mac", n), "--user", person, "--admin", t.AdminDir)
		token = strings.TrimSpace(string(issued))
	}
	soon(func() bool {
		_, err := t.Run("smb", "add", c.login, "--token", token, "--password-file", scratch+"/password", "--dir", t.Way.Data)
		return err == nil
	})
	defer func() { _, _ = t.Run("smb", "remove", c.login, "--dir", t.Way.Data) }()
	var logins []struct{ Login, Device, State string }
	must(json.Unmarshal(got(t.Run("smb", "list", "--json", "--dir", t.Way.Data)), &logins))
	for _, row := range logins {
		if row.Login == c.login {
			c.hosted = user{t, Device{Name: row.Device, State: row.State}, ann.dir}
		}
	}
	isServed := func() bool { text, _ := c.try("get stale -", ""); return text != "" }
	soon(isServed)
	t.sync(c.hosted)
	t.claim("a share reads a colleague's saves", "basebasebasebase", got(c.try("get cut -; get crashed -; get renamed -; get stale -", "")))

	texts := map[string]string{}
	for i, size := range sizes {
		name := fmt.Sprint("whole", i)
		texts[name] = noise(size)
		if c.put(name, texts[name]); size < 1<<20 {
			t.within(promised, "a save arrives", func() bool { return ann.has(name) })
		}
	}
	c.put("~WRD0001.tmp", "by rename")
	got(c.try("rename renamed ~WRL0002.tmp; rename ~WRD0001.tmp renamed; del ~WRL0002.tmp; deltree old", ""))
	c.put("~WRD0003.tmp", "never in its place")
	got(c.try("get aside -; rename aside ~WRL0004.tmp", "")) // The connection ends between the two renames.

	before, after := noise(5<<20), noise(9<<20)
	ann.write("film", before)
	t.sync(ann, c.hosted)
	t.claim("a large save is read whole", brief([]byte(before)), brief([]byte(got(c.try("get film -", "")))))
	t.claim("a colleague reads only whole saves of a file that is replaced", []string{}, readWhile(func() (string, error) {
		text, err := os.ReadFile(ann.at("film"))
		return string(text), err
	}, func() {
		c.cutSave("film", func() {})
		soon(func() bool { return c.hosted.status().Open == 0 }) // Samba may still have writes of that connection.
		t.sync(c.hosted)
		c.put("film", after)
		t.sync(c.hosted, ann)
	}, before, after))
	contents, _ := ann.revisions("film")
	t.claim("the history of a replaced file", []string{brief([]byte(before)), brief([]byte(after))}, contents)
	t.claim("and its last save shows", brief([]byte(after)), ann.read("film")) // Unread, it would outlast its deletion.
	ann.remove("film")

	ann.write("stale", "ann's")
	t.sync(ann, c.hosted)
	c.put("stale", "from an old window")
	c.cutSave("cut", func() {})
	c.cutSave("cut-new", func() {})
	t.sync(c.hosted)
	closed := noise(70_000)
	c.cutSave("crashed", func() {
		c.put("closed", closed)
		t.Way.Kill()
	})
	must(t.Way.Start())
	soon(isServed)
	t.sync(c.hosted, ann)

	halves := 3
	t.claim("a save that was closed outlasts the host", brief([]byte(closed)), brief([]byte(got(c.try("get closed -", "")))))
	if ann.has("closed") {
		texts["closed"] = closed
	} else { // The device had yet to hear that it was closed.
		halves++
	}
	for name, text := range texts {
		contents, _ := ann.revisions(name)
		t.claim(name+" is one whole revision", []string{brief([]byte(text))}, contents)
		ann.remove(name)
	}
	for name, want := range map[string][]string{"aside": {"base"}, "cut": {"base"}, "crashed": {"base"}, "renamed": {"base", "by rename"}, "stale": {"base", "ann's"}} {
		contents, _ := ann.revisions(name)
		t.claim("the history of "+name, want, contents)
	}
	t.claim("no half, temporary name or stale save has spread, and a link's target stays",
		"aside=base, crashed=base, cut=base, linked/kept=base, renamed=by rename, stale (conflict from "+person+")=from an old window, stale=ann's", ann.tree(""))
	t.claim("the halves are held", halves, c.hosted.status().Held)
	c.put("cut", "whole at last")
	t.sync(c.hosted, ann)
	t.claim("until a whole save comes", "whole at last", ann.read("cut"))

	ann.write("news", "fresh")
	t.sync(ann)
	t.within(promised, "a colleague's save can be read", func() bool { text, _ := c.try("get news -", ""); return text == "fresh" })
	t.admin("user", "disable", person)
	t.within(lease+promised, "a disabled person's share ends", func() bool { return !isServed() })
}
