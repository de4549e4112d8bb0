package apps

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// project has sources, an ignored .env and an ignored directory.
const project = `
	printf '.env\nbuild/\n__pycache__/\n' >.vouchignore
	echo KEY=1 >.env; mkdir build src; echo cached >build/cache
	for i in {1..5}; do echo "int f$i(void) { return 0; }" >src/m$i.c; printf 'import os\nx = %s\n' $i >src/m$i.py; seq 99 >data$i.csv; done
	echo 'int main(void) { return 0; }' >src/main.c; printf '#!/bin/sh\necho $1\n' >run.sh`

// chores are by the program that each needs. None uses the file that is held.
var chores = map[string]string{
	"make":       `. ./.env; printf 'all: $(patsubst src/%%.c,build/%%.o,$(wildcard src/*.c))\n\tar rcs lib.a $^; gcc -o app $^; strip app\nbuild/%%.o: src/%%.c\n\tgcc -MD -c -o $@ $<\n' >Makefile; make -j4 >made; touch src/m1.c; make | tee made`,
	"git":        `git init -q; git add src; git commit -qm 1; git status >/dev/null; echo >>src/m1.c; git stash -q; git stash pop -q; git diff >change.patch; git checkout -q src; git apply change.patch; git commit -qam 2; git clone -q . clone; git gc -q; git archive HEAD | gzip >src.tgz`,
	"vim":        `vim -es -u NONE -c 'set backup' -c 'e .env' -c 'e data1.csv' -c '%s/1/2/' -c w -c 'sav notes.txt' -c 'set nobackup bkc=no' -c 's/9/8/' -c w -c q`,
	"sed":        `. ./.env; sed -i s/1/2/ data*.csv; perl -pi -e s/2/3/ data1.csv; sort -o data2.csv data2.csv; sort data3.csv >sorted.tmp; mv sorted.tmp data3.csv; t=$(mktemp -p .); cut -c1 data4.csv >$t; mv $t data4.csv; split -l 50 data5.csv part; : >data5.csv`,
	"patch":      `cp -r src new; sed -i s/0/1/ new/*.c; diff -ru src new >fix.diff || true; patch -bd src -p1 <fix.diff`,
	"tar":        `tar czf src.tgz src .env; mkdir out; tar xzf src.tgz -C out src; tar cf - src | gzip >piped.tgz; tar c src | (cd out; tar x); gzip -k data1.csv; gunzip -f data1.csv.gz; tar cf >(gzip >side.tgz; touch $OUTSIDE/over) src; ` + awaitOver,
	"zip":        `zip -qr all.zip src build .env; zip -q all.zip data1.csv; zip -qd all.zip .env; zip -qsf all.zip >list`,
	"rsync":      `rsync -a src build .env copy/; echo >>src/m1.c; rsync -a --link-dest=../copy src build .env second/; rsync -a --inplace src copy/; cp -al src links; echo >>links/m2.c; cp -a src third`,
	"cp":         `cp -al src build/linked; echo >>src/m1.c; sed -i s/0/1/ src/m2.c; install -D run.sh bin/run; ln data1.csv build/input; sort build/input >sorted`,
	"flake8":     `flake8 src >report.txt || true; flake8 --output-file=more.txt src || true; flake8 src | tee third.txt || true; flake8 src | sort >sorted.txt || true`,
	"shellcheck": `shellcheck run.sh >report.txt || true; shellcheck -f diff run.sh | patch -p1 || true; find . -name '*.sh' | xargs shellcheck >all.txt || true`,
	"python3": `python3 -m compileall -q src; python3 -m zipapp src -m m1:x -o app.pyz; python3 -c 'import json, os, tempfile
open(".env").read(); json.dump({}, open("out.json", "w"))
f = tempfile.NamedTemporaryFile("w", dir=".", delete=False); f.write("1"); f.close(); os.replace(f.name, "state")'`,
	"sqlite3":  `. ./.env; sqlite3 db 'create table t(a)' '.import data1.csv t' vacuum '.backup copy.db'; sqlite3 db .dump | gzip >dump.gz; cp db old.db; zcat dump.gz | sqlite3 new.db; sqlite3 db 'pragma journal_mode=wal' 'delete from t'; cp db later.db`,
	"dpkg-deb": `mkdir -p p/DEBIAN; printf 'Package: a\nVersion: 1\nArchitecture: all\nMaintainer: a\nDescription: a\n' >p/DEBIAN/control; cp -r src p; dpkg-deb -b p a.deb; dpkg-deb -x a.deb out`,
	"bash":     `. ./.env; exec > >(tee run.txt) 2>&1; mkfifo $OUTSIDE/p; gzip <$OUTSIDE/p >rows.gz & cat data*.csv >$OUTSIDE/p; wait $!; grep x data1.csv | sort >none.txt || true; grep -r KEY src >found.txt || true; find . -type f | wc -l >count; du -s >size`,
	"wget":     `touch -d yesterday src/*; python3 -u -m http.server -b 127.0.0.1 -d src 0 >$OUTSIDE/port & trap "kill $!" EXIT; until [ -s $OUTSIDE/port ]; do sleep 0.1; done; u=$(grep -o 'http://[^)]*' $OUTSIDE/port); export no_proxy=127.0.0.1; wget -q $u/m1.c; wget -qO list.html $u; wget -qrnH -P site $u; wget -qO- $u/m2.c >m2.c; wget -q $u/m3.c $u/absent $u/m4.c || true; aria2c -q $u/m1.py; curl -sO $u/m2.py`,
}

func TestEverydayProgramsSyncUnaided(t *testing.T) {
	for program, script := range chores {
		t.Run(program, func(t *testing.T) {
			need(t, program)
			bed, a, _ := pair(t)
			sh(t, a, project)
			sh(t, a, `perl -e 'open F, ">stump"; print F "half"; exit 1' || true`)
			bed.Sync()
			sh(t, a, "export HOME=$OUTSIDE; "+script)
			bed.Sync()
			var troubles []string
			for _, problem := range a.Status().Problems {
				if !strings.HasSuffix(problem.Path, "/stump") {
					troubles = append(troubles, fmt.Sprint(problem))
				}
			}
			assert.Empty(t, troubles)
		})
	}
}
