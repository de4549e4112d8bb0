package apps

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/front/process"
	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

// lateEndings each leave half a file in $f, which was goodText, in a way that may be told only late or not for sure.
var lateEndings = map[string]string{
	"a slow failure":              `python3 -c 'import sys, threading as t; f = open(sys.argv[1], "w"); f.write("half"); t.Timer(3, int).start(); f.close(); raise KeyError' $f`,
	"a failure after a sleep":     `perl -e 'open F, ">", shift; print F "half" x 99; close F; select undef, undef, undef, 0.4; exit 1' $f`,
	"a failure at once":           `perl -MPOSIX -e 'open F, ">", shift; print F "half" x 99; close F; _exit 130' $f`,
	"killed before a sponge":      laid(`sh -c 'echo half; kill -9 $$'`, sponge),
	"a filter before a sponge":    `sh -c 'echo half; sleep 0.2; exit 18' | cat | ` + sponge,
	"a quick failure":             laid(`perl -e 'print "half"; exit 1'`, sponge),
	"a quick failure at a prompt": `set -m; ` + laid(`perl -e 'print "half"; exit 1'`, sponge),
	"killed as it pipes":          opened(`exec sh -c 'echo half; sleep 0.2; kill -9 $$'`),
	"make into a filter":          `printf 'a:\n\t@echo half; sleep 0.2; kill -9 $$$$' >$OUTSIDE/rules; ` + opened(`exec make -sf $OUTSIDE/rules`),
	"a script's own pipeline":     `bash -c '` + laid(`perl -e "print 1; die"`, "sort") + `; echo end' >$f`,
	"a script's own step":         `bash -c 'perl -e "print 1; die"; echo end' >$f`,
	"a quick step in a loop":      opened(`for i in 1; do sleep 0.2; sh -c 'echo half; kill -9 $$'; echo end; done`),
	"a step inside its producer":  opened(`exec bash -c 'perl -e "print 1; sleep 1; die" | cat'`),
}

// Without the process connector, nothing tells that a hidden program in a script has had a producer.
var neverSeenIfHidden = []string{"killed before a sponge", "a filter before a sponge", "a quick failure", "a script's own pipeline"}

// laid is a pipeline whose producer waits for the shell to start its consumer.
func laid(producer, consumer string) string {
	return `{ until [ -e $OUTSIDE/laid ]; do sleep 0.01; done; exec ` + producer + `; } | { : >$OUTSIDE/laid; exec ` + consumer + `; }`
}

// opened is a pipeline whose producer waits until $f is open. One that has gone by then is like those of neverSeenIfHidden.
func opened(producer string) string {
	return `mkfifo $OUTSIDE/open; { read <$OUTSIDE/open; ` + producer + `; } | { echo >$OUTSIDE/open; exec cat; } >$f`
}

func markOn(d testbed.Device, name string) string {
	var log []struct{ Doubt string }
	d.Run("log", d.Path(name), "--json").JSON(&log)
	return log[len(log)-1].Doubt
}

func TestNoHalfFileReplacesAGoodOneInSilence(t *testing.T) {
	need(t, "python3", "perl", "gcc", "make", "setpriv")
	for name, client := range map[string]struct {
		linux            int
		isHidden, isDeaf bool
	}{
		"as it is": {}, "fewer rights": {0, true, false}, "no connector": {0, false, true}, "Linux 6.8": {8, false, false},
		"Linux 6.1": {1, false, true}, "Linux 6.1 with fewer rights": {1, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			var under []string
			if name != "as it is" && os.Geteuid() != 0 {
				t.Skip("taking rights from the client needs root")
			}
			bed, a, b := pair(t)
			if client.linux != 0 {
				under = append(under, buildOldKernel(t, client.linux))
			}
			if client.isHidden {
				under = append(under, fewerRights...)
			}
			if client.isDeaf {
				under = append(under, "setpriv", "--bounding-set", "-net_admin")
			}
			if under != nil {
				bed.Shutdown("dev1")
				bed.RestartUnder("dev1", under...)
				a.Wait()
			}
			names := slices.Sorted(maps.Keys(lateEndings))
			isDeaf := client.isDeaf || os.Geteuid() != 0 || lackedWithConnector() != 0
			isBlind, forgets := isDeaf && (client.isHidden || testbed.AsUser()), isDeaf && (client.linux != 0 || !process.KeepsStatus())
			isHeld := map[string]bool{
				"a failure at once": !forgets, "killed as it pipes": !forgets, "killed before a sponge": !isDeaf, "a filter before a sponge": !isDeaf,
			}
			for i := range names {
				sh(t, a, fmt.Sprintf(`perl -MIO::Handle -e 'open F, ">f%d"; syswrite F, %q; F->sync; close F'`, i, goodText))
			}
			bed.Sync()
			for i, name := range names {
				require.Empty(t, markOn(b, fmt.Sprint("f", i)))
				sh(t, a, fmt.Sprintf("f=f%d; set +e; %s; true", i, lateEndings[name]))
			}
			bed.Sync()
			for i, name := range names {
				switch file := fmt.Sprint("f", i); {
				case b.Read(file) == goodText:
				case isHeld[name]:
					t.Errorf("%s: it left, with the mark %q", name, markOn(b, file))
				case markOn(b, file) != "":
					known.Races(t, "left with a mark", fmt.Errorf("%s: it left with a mark", name))
				case isBlind && slices.Contains(neverSeenIfHidden, name):
					known.Races(t, "left in silence", fmt.Errorf("%s: it left in silence", name))
				default:
					t.Errorf("%s: it left in silence", name)
				}
			}
		})
	}
}

func TestSambaMayOnlyRead(t *testing.T) {
	need(t, "perl")
	bed, a, b := pair(t)
	sh(t, a, `echo good >doc; mkdir dir`)
	bed.Sync()
	before := commits(b)
	require.Equal(t, "good\n0", sh(t, a, `perl -e '$0 = "smbd[127.0.0.1]"; open F, "doc"; print <F>;
		print scalar grep { $_ } open(F, ">doc"), open(F, "+<doc"), open(F, ">new"), truncate("doc", 1), rename("doc", "new"), unlink("doc"), mkdir("new"), rmdir("dir"), chmod(0, "doc")'`))
	bed.Sync()
	require.Equal(t, before, commits(b))
	require.Len(t, a.Status().Problems, 1)
	require.True(t, reports(a, "Samba may only read"))
}
