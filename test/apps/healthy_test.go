package apps

import (
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/testbed"
)

var (
	healthyRounds = flag.Int("healthy", 0, "count the healthy saves that are held or marked, over so many rounds")
	takesTurns    = flag.Bool("turns", false, "with -healthy, have two devices take turns, so that each replaces the other's outputs")
	areVisible    = flag.Bool("visible", false, "with -healthy and -as-user, give programs no more rights than the client has")
)

// jobs are run again and again, on an input of $N lines that grows and shrinks. Nothing goes wrong in any.
var jobs = map[string]string{
	"sort":       `seq $N | sort >a; seq $N | sort -o b; echo $N | sort >c; sort -r in >d; sort in | uniq -c | sort -rn >e`,
	"head":       `seq 100000 | head -$N >a; yes | head -$N >b; sort in | head -3 >c; tail -n +2 in | cut -c1 >d; cat in | tee e >f`,
	"grep":       `grep 7 in >a; grep -c x in >b; grep x in | sort >c; if grep -q x in; then echo y; else cat in; fi >d; cat in | grep -v 1 | wc -l >e`,
	"awk":        `awk '{ print $1 * 2 }' in >a; cat in | awk '{ print >"part" $1 % 3 }'; sed s/1/x/ in | tr x y >b; paste in in | nl >c`,
	"bash":       `for i in $(seq $N); do echo $i; done >a; while read l; do [ $l = 3 ] && echo $l; done <in >b; { date; cat in; } >c; (cd /; seq $N) >d; cat >e <<<$N; x=$(cat in); echo "$x" >f; cat <(seq $N) >g; echo $N >>run.log; touch DONE`,
	"dash":       `dash -c 'seq $N | sort >a; for i in 1 2; do cat in; done >b; test -e none || cat in >c; command -v none; cat in | cat >d'`,
	"xargs":      `seq 4 | xargs -P4 -I{} sh -c 'seq $N >p{}'; for i in 1 2 3; do sort in >j$i & done; wait; find . -name 'p?' | xargs cat >all`,
	"timeout":    `timeout 60 sort in >a; nice env cat in | timeout 60 sort >b; flock lock sort -o c in; stdbuf -oL cat in >d`,
	"gzip":       `gzip <in >a.gz; gzip -kf in; zcat a.gz >b; cat in | xz >c.xz; xzcat c.xz | gzip >d.gz; tar cf - in | gzip >e.tgz; tar czf f.tgz in b`,
	"sed":        `cp in c; sort -r c >c.tmp && mv c.tmp c; cp in d; sed -i /2/d d; sed -n 1,5p in | sed s/1/2/ >e`,
	"jq":         `jq -s . in >a.json; jq '.[]' a.json | jq -s length >b.json; jq -c . a.json >$OUTSIDE/t; mv $OUTSIDE/t a.json`,
	"diff":       `seq 5 | diff - in >a; diff -u in /dev/null >b.patch; cmp in /dev/null >c 2>&1; sha256sum in >sums; sha256sum -c sums >d`,
	"dd":         `dd if=in of=a; cat in | dd of=b; head -c ${N}k /dev/urandom >c; truncate -s $N d; install in e; base64 in | base64 -d >f`,
	"perl":       `perl -ne 'print if /1/' in >a; perl -e 'open F, "| sort >b"; print F 1 .. $ENV{N}; close F'; perl -e 'system "cat in >c"; fork or do { open F, ">d"; print F 1 .. $ENV{N}; exit }; wait'`,
	"python3":    `python3 -c 'import json, multiprocessing, shutil, subprocess` + "\n" + `def work(i): open(f"w{i}", "w").write(open("in").read())` + "\n" + `json.dump(open("in").readlines(), open("a.json", "w")); shutil.copy("in", "b"); subprocess.run(["sort", "in"], stdout=open("c", "w")); subprocess.run("cat in | sort >d", shell=True)` + "\n" + `with multiprocessing.Pool(2) as pool: pool.map(work, range(4))'; python3 -m json.tool a.json | cat >e`,
	"node":       `node -e 'const fs = require("fs"); fs.writeFileSync("a", fs.readFileSync("in")); fs.createReadStream("in").pipe(fs.createWriteStream("b"))'; node -p '"x".repeat(process.env.N)' >c`,
	"make":       `sed 's/.*/int v&;/' in >m.c; printf 'all: m.o list\n\tar rcs l.a m.o\nlist: in\n\tsort in | uniq >$@\n' >Makefile; make -j2 >build.log 2>&1; gcc -E m.c | grep -v '#' >m.i`,
	"git":        `git init -q; git add in; git commit -qm $N; git log --oneline | head -3 >a; git show HEAD:in >b; git ls-files | sort >c`,
	"sqlite3":    `sqlite3 db 'drop table if exists t' 'create table t(a)' '.import in t' vacuum; sqlite3 -csv db 'select * from t' >a.csv; sqlite3 db .dump | gzip >b.gz`,
	"ffmpeg":     `ffmpeg -v error -y -f lavfi -i sine=d=0.$N a.wav; ffmpeg -v error -y -i a.wav b.flac; ffmpeg -v error -i a.wav -f s16le - | cat >c.raw; ffprobe -v error -show_format a.wav >d`,
	"rsync":      `mkdir -p d; rsync in d/a; rsync --inplace in d/b; rsync -a --delete d/ e/; cp -r d/. f; zip -q a.zip in; unzip -qo a.zip -d g`,
	"vim":        `cp in a; vim -es -u NONE -c 'g/1/d' -c wq a; vim -es -u NONE -c '%!sort' -c 'w! b' -c 'q!' in`,
	"openssl":    `openssl enc -pbkdf2 -k x -in in -out a; cat in | openssl enc -pbkdf2 -k x >b; openssl rand -hex $N >c`,
	"shellcheck": `sed 's/.*/echo $v&/' in >a.sh; shellcheck -s sh a.sh >a; shellcheck -s sh a.sh | sort >b`,
}

// $VOUCH_TEST_BUILT names another build to count.
func TestHealthyWorkIsCounted(t *testing.T) {
	if *healthyRounds == 0 {
		t.Skip("it is a measurement: give -healthy")
	}
	bed := testbed.Start(t, 2)
	a, saves, troubles := bed.Device(1), 0, map[string]int{}
	run := func(directory, script string) {
		line := `mkdir -p "$1"; cd "$1"; set +euo pipefail; eval "$2"; true`
		cmd := shell(t, a.Path("."), `export HOME=$OUTSIDE; if [ "$1" = true ]; then unset LD_PRELOAD; set -- "$@" setpriv --inh-caps -all --ambient-caps -all; fi; "${@:5}" bash -c "$2" job "$3" "$4"`)
		cmd.Args = append(cmd.Args, fmt.Sprint(*areVisible), line, directory, script)
		output, err := cmd.CombinedOutput()
		require.NoError(t, err, "%s: %s", directory, output)
	}
	for round := range *healthyRounds {
		if *takesTurns {
			a = bed.Device(1 + round%2)
		}
		for kind, scripts := range map[string]map[string]string{"job": jobs, "chore": chores} {
			for _, program := range slices.Sorted(maps.Keys(scripts)) {
				if _, err := exec.LookPath(program); err != nil {
					t.Log("not installed: ", program)
				} else if kind == "job" {
					run("job-"+program, fmt.Sprintf("export N=%d; seq $N >in; %s", []int{900, 400, 90, 30}[round%4], scripts[program]))
				} else if round%4 == 0 {
					run(fmt.Sprintf("chore-%s.%d", program, round), project+"\n"+scripts[program])
				}
			}
		}
		bed.Sync()
		require.NoError(t, filepath.WalkDir(a.Path("."), func(path string, e fs.DirEntry, err error) error {
			name, _ := filepath.Rel(a.Path("."), path)
			if err != nil || !e.Type().IsRegular() {
				return err
			}
			state := make([]byte, 32)
			size, err := unix.Getxattr(path, "user.vouch.state", state)
			if saves++; err == nil && !slices.Contains([]string{"synced", "ignored"}, string(state[:size])) {
				troubles[fmt.Sprintf("%s %s", state[:size], name)]++
				t.Log(name, ": ", markOn(a, name))
				a.Run("accept", path)
			}
			return err
		}))
		sh(t, a, "rm -rf chore-*")
		a.Run("approve")
		bed.Sync()
	}
	totals := map[string]int{}
	for _, trouble := range slices.Sorted(maps.Keys(troubles)) {
		t.Log(troubles[trouble], " ", trouble)
		totals[strings.Fields(trouble)[0]] += troubles[trouble]
	}
	t.Logf("of %d files: %v", saves, totals)
}
