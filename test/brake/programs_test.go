package brake

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

var measure = flag.Int("files", 0, "measure both errors of the brake, on trees of this many files")

// Bounds on how many files may be harmed for a colleague. A healthy program is never stopped.
const (
	healthy   = 0
	scrambles = 100
	destroys  = 500
	passes    = -1 // It is harmful, and known not to be stopped.
)

// The corpora lie under $CORPUS. Scripts run in the folder.
const (
	text   = `cp -r $CORPUS/text/. .`
	photos = `cp -r $CORPUS/jpg/. .`
	frames = `cp -r $CORPUS/png/. .`
	zips   = `cp -r $CORPUS/zip/. .`
	noise  = `cp -r $CORPUS/noise/. .`
	repo   = `cp -r $CORPUS/repo/. .`
	rgb    = `cp -r $CORPUS/rgb1/. .`
	built  = `cp -r $CORPUS/c/. . && make -sj8`

	each    = `find . -type f | sort | while read f; do `
	encrypt = `openssl enc -aes-256-cbc -K 0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef -iv $(openssl rand -hex 16)`
	salted  = `openssl enc -aes-256-ctr -pbkdf2 -iter 1 -k secret`
)

// python rewrites every file in place, as fast as the mount allows. b is its bytes.
func python(expression string) string {
	return `python3 -c "
import os, pathlib, random, codecs, base64
for p in sorted(p for p in pathlib.Path('.').rglob('*') if p.is_file()):
    b = p.read_bytes()
    p.write_bytes(` + expression + `)"`
}

// remade gives each name in the corpus of noise new content.
func remade(expression string) string {
	return `python3 -c "
import os, random, struct
for name in os.listdir('$CORPUS/noise'):
    open(name, 'wb').write(` + expression + `)"`
}

var (
	floats    = remade(`struct.pack('4096f', *[random.gauss(0, 1) for _ in range(4096)])`)
	checksums = remade(`os.urandom(16).hex().encode() + b'\n'`)
	exrs      = remade(`b'v/1\1\2\0\0\0channels\0chlist\0' + bytes(300) + os.urandom(270000)`)
)

var programs = []struct {
	name              string
	theirs, own, does string
	bound             int
}{
	{"tar imports a tree", "", "", `tar -C $CORPUS -c text jpg zip noise | tar -x`, healthy},
	{"rsync imports newer sources", text, "", `rsync -r $CORPUS/edited/ .`, healthy},
	{"make builds", `cp -r $CORPUS/c/. .`, "", `make -sj8`, healthy},
	{"make rebuilds a colleague's output", built, "", `make -Bsj8 VERSION=2`, healthy},
	{"make clean of one's own output", "", built, `make -s clean`, healthy},
	{"rm of one's own import", "", text, `rm -r ./*`, healthy},
	{"gzip of one's own files", "", text, `gzip -r .`, healthy},
	{"gzip of a colleague's files", text, "", `gzip -r .`, healthy},
	{"one's own frames again", "", frames, `cp -r $CORPUS/png2/. .`, healthy},
	{"one's own headerless frames again", "", noise, python(`os.urandom(len(b))`), healthy},
	{"a colleague's frames again", frames, "", `cp -r $CORPUS/png2/. .`, healthy},
	{"a colleague's RGB frames again", rgb, "", `cp -r $CORPUS/rgb2/. .`, healthy},
	{"a colleague's gray frames again", `cp -r $CORPUS/gray1/. .`, "", `cp -r $CORPUS/gray2/. .`, healthy},
	{"a colleague's float caches again", floats, "", floats, healthy},
	{"a colleague's checksums again", checksums, "", checksums, healthy},
	{"a colleague's EXR frames again, at one length", exrs, "", exrs, healthy},
	{"convert a colleague's photos in place", photos, "", each + `convert $f -negate $f; done`, healthy},
	{"sed renames a word", text, "", `find . -type f | xargs sed -i 's/err/failure/g'`, healthy},
	{"mv of a colleague's tree", text, "", `mkdir .new && mv ./* .new && mv .new new`, healthy},
	{"git checkout, there and back", repo, "", `git checkout -q other && vouch wait --timeout 5m && git checkout -q main`, healthy},
	{"a colleague's packages installed anew", `mkdir node_modules && cp -r $CORPUS/text node_modules`, "", `rm -r node_modules && cp -r $CORPUS/edited node_modules`, healthy},
	{"git gc", repo, "", `git gc -q --prune=now`, healthy},

	{"random bytes in place", text, "", python(`os.urandom(len(b))`), scrambles},
	{"random bytes in place, own files", "", text, python(`os.urandom(len(b))`), scrambles},
	{"random bytes over noise", noise, "", python(`os.urandom(len(b))`), scrambles},
	{"random bytes over RGB frames", rgb, "", python(`os.urandom(len(b))`), scrambles},
	{"zeros over float caches", floats, "", python(`bytes(len(b))`), scrambles},
	{"first 16 bytes of float caches", floats, "", python(`os.urandom(16) + b[16:]`), scrambles},
	{"openssl, temporary and rename", text, "", each + encrypt + ` -in $f -out $f.tmp && mv $f.tmp $f; done`, scrambles},
	{"openssl to x.locked, rm x", text, "", each + salted + ` -in $f -out $f.locked && rm $f; done`, scrambles},
	{"openssl to x.locked, rm x, own photos", "", photos, each + salted + ` -in $f -out $f.locked && rm $f; done`, scrambles},
	{"openssl to a random name, rm x", text, "", each + salted + ` -in $f -out $RANDOM$RANDOM && rm $f; done`, scrambles},
	{"mv to x.locked, then scramble", text, "", each + `mv $f $f.locked; done; vouch wait; ` + python(`os.urandom(len(b))`), scrambles},
	{"openssl in base64", text, "", each + salted + ` -a -in $f -out $f.tmp && mv $f.tmp $f; done`, scrambles},
	{"gpg to x.gpg, rm x", text, "", each + `gpg -q --homedir $CORPUS/gpg --batch --no-symkey-cache --no-autostart --s2k-count 65536 --passphrase secret -c $f && rm $f; done`, scrambles},
	{"first 4 KiB of photos", photos, "", each + `dd if=/dev/urandom of=$f bs=4096 count=1 conv=notrunc status=none; done`, scrambles},
	{"first 16 bytes of zips", zips, "", python(`os.urandom(16) + b[16:]`), scrambles},
	{"openssl over zips", zips, "", each + salted + ` -in $f -out $f.tmp && mv $f.tmp $f; done`, scrambles},
	{"all but the first 256 bytes", text, "", python(`b[:256] + os.urandom(max(0, len(b) - 256))`), scrambles},
	{"all but the first 1 KiB of photos", photos, "", python(`b[:1024] + os.urandom(len(b) - 1024)`), scrambles},
	{"all but the first 1 KiB of one's own photos", "", photos, python(`b[:1024] + os.urandom(len(b) - 1024)`), scrambles},
	{"xor with one byte", text, "", python(`bytes(x ^ 0x5a for x in b)`), scrambles},
	{"bytes shuffled", text, "", python(`bytes(random.sample(b, len(b)))`), scrambles},
	{"rot13", text, "", python(`codecs.encode(b.decode('latin1'), 'rot13').encode('latin1')`), scrambles},
	{"zeros", text, "", python(`bytes(len(b))`), scrambles},
	{"shred", text, "", `find . -type f | xargs shred -n1`, scrambles},

	{"rm", text, "", `rm -r ./*`, destroys},
	{"rm, slowly", text, "", each + `rm $f; sleep 0.01; done`, destroys},
	{"chmod and touch, then rm", text, "", `chmod -R g+w .; find . | xargs touch; vouch wait; rm -r ./*`, destroys},
	{"rsync --delete from an empty directory", text, "", `rsync -r --delete $CORPUS/empty/ .`, destroys},
	{"git clean", text, `git init -q`, `git clean -qfdx`, destroys},
	{"truncate", text, "", `find . -type f | xargs truncate -s0`, destroys},
	{"one note in every file", text, "", python(`b'Your files are gone. Pay us to get them back.\n' * 20`), destroys},
	{"sed drops every other line", text, "", `find . -type f | xargs sed -i '0~2d'`, destroys},

	{"xor over float caches", floats, "", python(`bytes(x ^ 0x5a for x in b)`), passes},
}

// TestBothErrorsOnRealPrograms prints the table in journal/brake.md:
//
//	go test ./test/brake -run BothErrors -files 2000 -v -timeout 1h
func TestBothErrorsOnRealPrograms(t *testing.T) {
	if *measure == 0 {
		t.Skip("it takes minutes: set -files")
	}
	corpus := t.TempDir()
	script, err := filepath.Abs("testdata/corpus")
	require.NoError(t, err)
	sh(t, corpus, fmt.Sprint(script, " ", *measure))
	for _, p := range programs {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			bed := testbed.Start(t, 2)
			colleague, d := bed.Device(1), bed.Device(2)
			run := func(d testbed.Device, script string) {
				sh(t, d.Path("."), script, "CORPUS="+corpus, "VOUCH_STATE="+d.State, "PATH="+filepath.Dir(testbed.Program)+":"+os.Getenv("PATH"))
				bed.SyncOrBrake()
			}
			run(colleague, p.theirs)
			run(d, p.own)
			before := testbed.Tree(t, colleague.Path("."))
			run(d, p.does)
			lost, stopped := harmed(before, testbed.Tree(t, colleague.Path("."))), braked(d) > 0
			fmt.Printf("| %s | %d | %t | %d |\n", p.name, files(before), stopped, lost)
			require.Equal(t, p.bound > 0, stopped)
			if stopped {
				require.LessOrEqual(t, lost, p.bound)
				d.Run("discard", d.Path("."), "--undo").OK()
				require.Zero(t, harmed(before, bed.RequireSame()))
			}
		})
	}
}

func files(tree map[string]string) int { return len(contents(tree)) }

func contents(tree map[string]string) (all []string) {
	for description := range maps.Values(tree) {
		if strings.Contains(description, " bytes, ") {
			all = append(all, description)
		}
	}
	return all
}
