package apps

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/device/front/process"
	"vouch/internal/testbed"
)

const goodText = "the whole good file, as everybody has it\n"

// ending is a script that writes the file $f, which starts as goodText, or is new if the name says so.
// Its w is testdata/writer.py.
type ending struct {
	script string
	// synced is what the other device must get. Otherwise it keeps what it had, and kept is held in place or, if torn, in quarantine.
	synced, kept string
	torn         bool
	// hiddenHolds is for a known end that is only doubt if the kernel never gives a hidden program's status.
	hiddenHolds bool
	// needs is what the client cannot do without to get this right.
	needs sight
}

type sight int

const (
	laterStatus  sight = 1 << iota // Of a program that has been waited for.
	tracing                        // The right to look into a program.
	processTable                   // Every program's entry in /proc.
)

// awaitOver waits for what is inside >(…), which a shell does not.
const awaitOver = `until [ -e $OUTSIDE/over ]; do sleep 0.01; done`

// sponge opens its file when its producer is long gone.
const sponge = `perl -e '@all = <STDIN>; select undef, undef, undef, 0.1; open F, ">", shift; print F @all' $f`

var endings = map[string]ending{
	"killed":                          {script: `w open=$f say=half signal=KILL`, kept: "half", torn: true, hiddenHolds: true},
	"crashed in a thread":             {script: `w open=$f say=half thread=signal=ABRT`, kept: "half", torn: true, hiddenHolds: true},
	"killed under bash":               {script: `w say=half signal=KILL >$f`, kept: "half", torn: true, hiddenHolds: true},
	"killed under dash":               {script: `dash -c "w say=half signal=KILL >$f; true"`, kept: "half", torn: true, hiddenHolds: true},
	"killed before it wrote":          {script: `dash -c "w signal=KILL >$f; true"`, torn: true, hiddenHolds: true},
	"killed under subprocess.run":     {script: `w open=$f run=say=half,signal=KILL close`, kept: "half", torn: true, hiddenHolds: true},
	"killed after a header":           {script: `w open=$f say=head run=say=half,signal=KILL close`, kept: "headhalf"},
	"killed under a careless wrapper": {script: `dash -c "w say=half signal=KILL; true" >$f`, kept: "half"},
	"killed between its children":     {script: `dash -c "w run=say=half signal=KILL >$f; true"`, kept: "half"},
	"killed with a mapping":           {script: `w edit=$f store=HALF close signal=KILL`, kept: "HALF" + goodText[4:], torn: true, hiddenHolds: true},
	"timed out":                       {script: `timeout 60 w say=half alarm sleep=60 >$f`, kept: "half"},
	"exits 143 with it open":          {script: `w open=$f say=half exit=143`, kept: "half", needs: tracing},
	"exits 143 after closing":         {script: `w open=$f say=half close exit=143`, kept: "half", needs: laterStatus},
	"Ctrl-C":                          {script: `w open=$f say=half signal=INT`, kept: "half", needs: laterStatus},
	"Ctrl-C in a longer file":         {script: `w open=$f say=$long signal=INT`, kept: longText, needs: laterStatus | processTable},
	"new: Ctrl-C":                     {script: `w open=$f say=half signal=INT`, kept: "half", needs: laterStatus | processTable},
	"new: killed under dash":          {script: `dash -c "w say=half signal=KILL >$f; true"`, kept: "half"},
	"Ctrl-C in dd":                    {script: `(w say=half size=4; kill -INT $(<$OUTSIDE/dd); sleep 1) | sh -c "echo \$\$ >$OUTSIDE/dd; exec dd bs=1 of=$f"`, kept: "half", needs: laterStatus},
	"an uncaught exception":           {script: `w open=$f say=half nonsense`, kept: "half", needs: laterStatus},
	"curl loses its connection":       {script: `curl -s -o $f $(broken-download $long)`, kept: longText, needs: laterStatus | processTable},
	"new: curl loses it":              {script: `curl -s -o $f $(broken-download half)`, kept: "half", needs: laterStatus | processTable},
	"curl loses it under dash":        {script: `dash -c "curl -s $(broken-download half) >$f; true"`, kept: "half", needs: tracing},
	"curl loses it before tee":        {script: `{ echo; while [ -s $f ]; do sleep 0.1; done; exec curl -s $(broken-download half); } | { read; exec tee $f; }`, kept: "half", needs: laterStatus | tracing | processTable},
	"curl gets nothing":               {script: `dash -c "curl -s file://$OUTSIDE/absent >$f; true"`, needs: tracing},
	"Ctrl-C in a shell's loop":        {script: `for i in 1; do w say=half; perl -e '$SIG{INT} = "DEFAULT"; kill INT, $$'; done >$f`, kept: "half", needs: tracing},
	"a group's last step crashes":     {script: `{ echo half; w signal=SEGV; } >$f`, kept: "half\n", needs: laterStatus | processTable},
	"killed before tee":               {script: `w say=half size=4 signal=KILL | tee $f`, kept: "half", needs: laterStatus | tracing | processTable},
	"killed while it feeds a child":   {script: `w pipe=$f say=half signal=KILL 2>&1 | cat`, kept: "first half", needs: laterStatus | tracing | processTable},
	"killed far up a pipeline":        {script: `w say=-half size=0 signal=KILL | cat | { read -n 1; exec sort >$f; }`, kept: "half\n", needs: laterStatus | tracing | processTable},

	"Ctrl-C before a buffer is written":  {script: `python3 -c 'import signal as s, sys; s.signal(2, s.default_int_handler); f = open(sys.argv[1], "w"); f.write("half"); s.raise_signal(2)' $f`, kept: "half", needs: laterStatus | processTable},
	"dd syncs as it gives up":            {script: `dd if=$OUTSIDE conv=fsync of=$f`, needs: laterStatus | processTable},
	"make has no such target":            {script: `make -f /dev/null absent >$f`, needs: laterStatus | processTable},
	"an exception after feeding a child": {script: `w pipe=$f say=half wait exit=1`, kept: "first half", needs: laterStatus | tracing | processTable},
	"killed while it feeds its file":     {script: `python3 -c 'import os, subprocess as s, sys; p = s.Popen("sort", stdin=s.PIPE, stdout=open(sys.argv[1], "w")); os.write(p.stdin.fileno(), b"half"); os.kill(os.getpid(), 9)' $f 2>&1 | cat`, kept: "half\n", needs: laterStatus | tracing | processTable},
	"that through a shell":               {script: `w shell="tee -p $f; true" say=half wait exit=1`, kept: "first half", needs: laterStatus | tracing | processTable},
	"that with the shell's redirection":  {script: `w shell="tee -p /dev/fd/3 3>&1 >$f" say=half wait exit=1`, kept: "first half", needs: laterStatus | tracing | processTable},
	"that through its pipeline":          {script: `w shell="cat | tee -p $f" say=half wait exit=1`, kept: "first half", needs: laterStatus | tracing | processTable},
	"killed while it feeds a shell":      {script: `w shell="timeout 60 tee -p $f; true" say=half signal=KILL 2>&1 | cat`, kept: "first half", needs: laterStatus | tracing | processTable},
	"Ctrl-C in a loop's $(…)":            {script: `for i in 1; do echo half; x=$(exec perl -e '$SIG{INT} = "DEFAULT"; kill INT, $$'); done >$f`, kept: "half\n", needs: laterStatus | processTable},
	"killed before a script's pipeline":  {script: `w say=half size=4 signal=KILL | dash -c 'cat | tee $f; true'`, kept: "half", needs: laterStatus | tracing | processTable},
	"killed before a group's sort":       {script: `{ echo head; perl -e 'syswrite STDOUT, q{half}; select undef, undef, undef, 0.1; kill 9, $$' | sort; } >$f`, kept: "head\nhalf\n", needs: laterStatus | tracing | processTable},
	"killed inside a producer":           {script: `dash -c 'w say=half size=4 sleep=1 signal=KILL | cat' | tee $f`, kept: "half", needs: laterStatus | tracing | processTable},
	"killed before a sponge":             {script: `w read=$f say=half signal=KILL | ` + sponge, kept: "half", needs: laterStatus | tracing | processTable},
	"an exception before a sponge":       {script: `w read=$f say=half exit=1 | ` + sponge, kept: "half", needs: laterStatus | tracing | processTable},

	"an exception in a longer file":     {script: `w open=$f say=$long nonsense`, kept: longText, needs: laterStatus | processTable},
	"new: an exception":                 {script: `w open=$f say=half nonsense`, kept: "half", needs: laterStatus | processTable},
	"an exception, redirected":          {script: `w say=[$long] exit=1 >$f`, kept: "[" + longText + "]", needs: tracing},
	"a script named like a tool":        {script: `echo 'print(end="half"); raise KeyError' >$OUTSIDE/robot.py; python3 $OUTSIDE/robot.py >$f`, kept: "half", needs: tracing},
	"that with no extension":            {script: `echo 'print(end="half"); raise KeyError' >$OUTSIDE/merge; python3 $OUTSIDE/merge >$f`, kept: "half", needs: tracing},
	"that named like a linter":          {script: `echo 'print(end="half"); raise KeyError' >$OUTSIDE/black; python3 $OUTSIDE/black >$f`, kept: "half", needs: tracing},
	"that run by its first line":        {script: `printf '#!/bin/sh\nprintf half; exit 1' >$OUTSIDE/robot; chmod +x $OUTSIDE/robot; $OUTSIDE/robot >$f`, kept: "half", needs: tracing},
	"an exception beside a thread":      {script: `python3 -c 'import sys, threading as t; f = open(sys.argv[1], "w"); f.write(sys.argv[2]); t.Timer(0.1, int).start(); f.close(); raise KeyError' $f $long`, kept: longText, needs: laterStatus | tracing | processTable},
	"an exception after checkpoints":    {script: `w open=$f say=ha fsync say=lf fsync nonsense`, kept: "half", needs: laterStatus},
	"cat misses a part":                 {script: `cat <(echo half) $OUTSIDE/absent >$f`, kept: "half\n", needs: laterStatus | processTable},
	"cat finds nothing":                 {script: `dash -c "cat $OUTSIDE/absent >$f; true"`, needs: laterStatus | processTable},
	"a mistyped command":                {script: `no-such-command >$f`, needs: tracing},
	"that under dash":                   {script: `dash -c "no-such-command >$f; true"`, needs: laterStatus | tracing | processTable},
	"a script that may not be run":      {script: `: >$OUTSIDE/plain; dash -c "$OUTSIDE/plain >$f; true"`, needs: tracing},
	"a mistyped producer":               {script: `no-such-command | sort >$f`, needs: laterStatus | tracing | processTable},
	"that two steps up":                 {script: `no-such-command | sort | uniq >$f`, needs: laterStatus | tracing | processTable},
	"an exception in a loop before tee": {script: `for i in 1; do w say=half size=4 sleep=1 exit=1; done | tee $f`, kept: "half", needs: laterStatus | tracing | processTable},
	"a script stops at a failure":       {script: `dash -ec 'echo half; ls $OUTSIDE/absent; echo rest' >$f`, kept: "half\n", needs: tracing},
	"an exception before tee":           {script: `w say=half size=4 exit=1 | tee $f`, kept: "half", needs: laterStatus | tracing | processTable},
	"killed before an fsync":            {script: `w say=half size=4 signal=KILL | dd bs=4 conv=fsync of=$f`, kept: "half", needs: laterStatus | tracing | processTable},
	"killed behind a named pipe":        {script: `mkfifo $OUTSIDE/p; w say=half size=4 signal=KILL >$OUTSIDE/p & cat $OUTSIDE/p >$f; wait`, kept: "half", needs: laterStatus | tracing | processTable},
	"an exception, after its reader":    {script: `mkfifo $OUTSIDE/p; cat <$OUTSIDE/p >$f & w open=$OUTSIDE/p say=half size=4 exit=1; wait`, kept: "half", needs: laterStatus | tracing | processTable},
	"killed before >(…)":                {script: `w say=half size=4 signal=KILL > >(cat >$f; touch $OUTSIDE/over); ` + awaitOver, kept: "half", needs: laterStatus | tracing | processTable},
	"killed with that as its argument":  {script: `w open=>(cat >$f; touch $OUTSIDE/over) say=half size=4 signal=KILL; ` + awaitOver, kept: "half", needs: laterStatus | tracing | processTable},
	"killed before tee and >(…)":        {script: `w say=half size=4 signal=KILL | tee >(cat >$f; touch $OUTSIDE/over); ` + awaitOver, kept: "half", needs: laterStatus | tracing | processTable},
	"a named pipe from another shell":   {script: `mkfifo $OUTSIDE/p; (cat $OUTSIDE/p >$f; true) & w say=half size=4 sleep=1 signal=KILL >$OUTSIDE/p; wait`, kept: "half", needs: laterStatus | tracing | processTable},
	"that with a tee that starts late":  {script: `w say=half size=4 signal=KILL | tee >(cat >$f; touch $OUTSIDE/over) $(while [ -s $f ]; do sleep 0.01; done; sleep 0.1); ` + awaitOver, kept: "half", needs: laterStatus | tracing | processTable},
	"killed before a subshell":          {script: `w say=half size=4 signal=KILL | (tee $f; true)`, kept: "half", needs: laterStatus | tracing | processTable},
	"killed in a substitution":          {script: `cat <(w say=half size=4 signal=KILL) >$f`, kept: "half", needs: laterStatus | tracing | processTable},
	"Ctrl-C in a synchronous dd":        {script: `(w say=half size=4; kill -INT $(<$OUTSIDE/sync); sleep 1) | sh -c "echo \$\$ >$OUTSIDE/sync; exec dd bs=4 oflag=dsync of=$f"`, kept: "half", needs: laterStatus},
	"killed after its child's fsync":    {script: `dash -c 'echo half | dd conv=fsync; kill -9 $$' >$f`, kept: "half\n"},
	"a fork dies with the mapping":      {script: `python3 -c 'import ctypes as c, os, sys; mmap = c.CDLL(None).mmap; mmap.restype = c.c_void_p; fd = os.open(sys.argv[1], os.O_RDWR); at = mmap(None, c.c_size_t(4), 3, 1, fd, c.c_long(0)); os.close(fd); os.fork() or (c.memmove(at, b"HALF", 4), os.kill(os.getpid(), 9)); os.wait()' $f`, kept: "HALF" + goodText[4:], needs: laterStatus | tracing | processTable},

	"a failing build's log":           {script: `make -sf <(printf 'a:\n\techo built; false') 2>/dev/null >$f`, synced: "built\n", needs: processTable},
	"that log through tee":            {script: `dash -c 'sleep 0.1; echo failed >&2; exit 1' 2>&1 | tee $f`, synced: "failed\n"},
	"a log of errors alone":           {script: `dash -c 'echo failed >&2; exit 1' 2>$f`, synced: "failed\n", needs: laterStatus | tracing | processTable},
	"diff in a script":                {script: `dash -ec 'echo a | diff /dev/null -; true' >$f`, synced: "0a1\n> a\n", needs: processTable},
	"grep in a pipeline":              {script: `grep -c x /dev/null | cat >$f`, synced: "0\n"},
	"closes":                          {script: `w open=$f say=whole close`, synced: "whole"},
	"exits with it open":              {script: `w open=$f say=whole exit=0`, synced: "whole"},
	"exits from a thread":             {script: `w open=$f say=whole thread=exit=0`, synced: "whole", needs: tracing},
	"writes from a thread":            {script: `w open=$f thread=say=whole thread=close`, synced: "whole"},
	"closes by exec":                  {script: `w open=$f say=whole exec=true`, synced: "whole"},
	"stores and unmaps":               {script: `w edit=$f store=THE unmap close`, synced: "THE" + goodText[3:]},
	"stores and exits":                {script: `w edit=$f store=THE exit=0`, synced: "THE" + goodText[3:]},
	"killed after closing":            {script: `w open=$f say=whole close signal=KILL`, synced: "whole"},
	"terminated after closing":        {script: `w open=$f say=whole close signal=TERM`, synced: "whole"},
	"Ctrl-C long after closing":       {script: `w open=$f say=whole close sleep=3 signal=INT`, synced: "whole"},
	"Ctrl-C after fsync and close":    {script: `w open=$f say=whole fsync close signal=INT`, synced: "whole"},
	"Ctrl-C in the next file":         {script: `w open=$f say=whole close open=$f.next say=next fsync close signal=INT`, synced: "whole"},
	"mends it and exits 1":            {script: `ln -sf $(command -v perl) $OUTSIDE/ruff; $OUTSIDE/ruff -e 'open F, ">", shift; print F "mended"; close F; exit 1' $f`, synced: "mended", needs: processTable},
	"a report exits with a count":     {script: `perl -e 'print "3 faults\n"; exit 3' >$f 2>&1`, synced: "3 faults\n"},
	"a JSON report exits with one":    {script: `echo 'import sys; print([]); sys.exit(16)' >$OUTSIDE/pylint.py; PYTHONPATH=$OUTSIDE python3 -m pylint >$f`, synced: "[]\n", needs: processTable},
	"an installed script's report":    {script: `mkdir $OUTSIDE/bin; printf '#!/usr/bin/perl\nprint "E1"; exit 1' >$OUTSIDE/bin/flake8; chmod +x $OUTSIDE/bin/*; $OUTSIDE/bin/flake8 >$f`, synced: "E1", needs: processTable},
	"printf, then exit 3":             {script: `bash -c "printf whole >$f; exit 3"`, synced: "whole"},
	"a download is tried again":       {script: `{ curl -s $(broken-download wh) || w say=ole; } >$f`, synced: "whole"},
	"redirected under bash":           {script: `w say=whole >$f`, synced: "whole"},
	"redirected under dash":           {script: `dash -c "w say=whole >$f"`, synced: "whole"},
	"a builtin, then exit 1":          {script: `dash -c "echo whole >$f; exit 1"`, synced: "whole\n"},
	"diff":                            {script: `diff /dev/null <(echo a) >$f`, synced: "0a1\n> a\n", needs: processTable},
	"grep under dash":                 {script: `dash -c "grep -c x /dev/null >$f"`, synced: "0\n", needs: processTable},
	"a loop whose last test is false": {script: `for i in 1 2; do sleep 0.1; [ $i = 1 ] && echo whole; done | cat >$f`, synced: "whole\n"},
	"a traced shell empties it first": {script: `dash -xc ": >$f; echo whole >>$f"`, synced: "whole\n"},
	"a pipeline":                      {script: `echo whole | gzip | zcat | tee $f`, synced: "whole\n"},
	"a loop's $(…) fails":             {script: `for i in 1; do echo whole; x=$(w exit=1); done >$f`, synced: "whole\n"},
	"an answer before a group's sort": {script: `{ echo whole; grep absent /dev/null | sort; } >$f`, synced: "whole\n"},
	"a failure inside a producer":     {script: `dash -c 'w say=whole size=5 sleep=0.1 exit=1 | cat' | tee $f`, synced: "whole"},
	"a group counts what is absent":   {script: `{ cat $f absent | perl -e '@all = <STDIN>; select undef, undef, undef, 0.1; print "whole"'; } >$f`, synced: "whole"},
	"a sponge":                        {script: `w read=$f say=whole | ` + sponge, synced: "whole"},
	"an answer before a sponge":       {script: `grep -c absent $f | ` + sponge, synced: "0\n"},
	"a log before a sponge":           {script: `w read=$f say=failed exit=1 2>&1 | ` + sponge, synced: "failed"},
	"a script feeds a shell":          {script: `w shell="tee -p $f; true" say=whole wait`, synced: "first whole"},
	"a named pipe":                    {script: `mkfifo $OUTSIDE/p; cat $OUTSIDE/p >$f & w say=whole size=5 >$OUTSIDE/p; wait`, synced: "whole"},
	"tee and >(…)":                    {script: `w say=whole size=5 | tee >(cat >$f; touch $OUTSIDE/over); ` + awaitOver, synced: "whole"},
	"errors through >(…)":             {script: `dash -c 'echo failed >&2; w size=7; exit 3' 2> >(cat >$f; touch $OUTSIDE/over); ` + awaitOver, synced: "failed\n"},
	"errors through tee in that":      {script: `{ dash -c 'echo failed >&2; w size=7; exit 3' 2> >(exec tee $f); } | cat`, synced: "failed\n"},
	"a script's log through that":     {script: `bash -c 'exec > >(cat >$f; touch $OUTSIDE/over); w say=whole size=5 exit=3; true'; ` + awaitOver, synced: "whole"},
	"a copy of a running job's log":   {script: `w say=whole sleep=60 >$OUTSIDE/log & until [ -s $OUTSIDE/log ]; do sleep 0.01; done; cp $OUTSIDE/log $f; sleep 0.5; kill $!`, synced: "whole"},
	"a pipeline that is synced":       {script: `w say=whole size=5 | dd bs=5 conv=fsync of=$f`, synced: "whole"},
	"feeds a child":                   {script: `w pipe=$f say=whole wait`, synced: "first whole"},
	"feeds its file through a child":  {script: `python3 -c 'import subprocess as s, sys; s.run("sort", input=b"whole", stdout=open(sys.argv[1], "w"))' $f`, synced: "whole\n"},
	"a pipeline cut by head":          {script: `yes | head -n 2 | cat >$f`, synced: "y\ny\n"},
	"a worker wrote last":             {script: `w pool=whole >$f`, synced: "whole"},
	"a worker wrote last, in dash":    {script: `dash -c "w pool=whole >$f"`, synced: "whole"},
	"a pool in the opener":            {script: `w open=$f pool=whole close`, synced: "whole", needs: processTable},
	"a job that killed a child":       {script: `w run=say=one,signal=KILL say=two >$f`, synced: "onetwo"},
	"a group that goes on":            {script: `{ echo a; timeout 60 w say=b alarm sleep=60; echo c; } >$f`, synced: "a\nbc\n"},
	"a group that ends a child":       {script: `{ echo a; timeout 60 w say=b alarm sleep=60; } >$f`, synced: "a\nb", needs: laterStatus},
	"a group that ends a helper":      {script: `{ echo a; timeout 60 w alarm sleep=60; } >$f`, synced: "a\n"},
	"a script with pipefail":          {script: `bash -o pipefail -c 'echo a; yes | head -n 1' >$f`, synced: "a\ny\n"},
	"many children":                   {script: `for i in {1..300}; do /bin/echo -n x; done >$f`, synced: strings.Repeat("x", 300)},
	"xargs":                           {script: `seq 20 | xargs -P4 -n1 printf 'x%.0s' >$f`, synced: strings.Repeat("x", 20)},
	"a Go program":                    {script: `gofmt <<<"package  a" >$f`, synced: "package a\n"},
	"perl":                            {script: `perl -e 'open F, ">", shift; print F "whole"' $f`, synced: "whole"},
	"truncate":                        {script: `perl -e 'truncate shift, 3' $f`, synced: "the"},
	"never waited for":                {script: `perl -e 'fork or exec @ARGV; sleep 5' w open=$f say=whole exit=0`, synced: "whole", needs: processTable},
}

var longText = strings.Repeat("0123456789", 10)

func TestOnlyWhatAProgramEndedOnPurposeSyncs(t *testing.T) {
	need(t, "python3", "curl", "dash", "perl", "gofmt", "gcc", "make", "setpriv", "unshare")
	t.Parallel()
	tools := t.TempDir()
	for name, script := range map[string]string{"w": "writer.py", "broken-download": "broken_download.py"} {
		path, err := filepath.Abs("testdata/" + script)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(tools, name), []byte("#!/bin/sh\nexec python3 -S "+path+` "$@"`), 0o755))
	}
	oldKernel, connectorKernel := buildOldKernel(t, 1), buildOldKernel(t, 8)
	for name, client := range map[string]struct {
		under []string
		lacks sight
	}{
		"as it is":                    {},
		"fewer rights":                {fewerRights, tracing},
		"hidepid":                     {slices.Concat(hidepid, fewerRights), tracing | processTable},
		"Linux 6.8":                   {[]string{connectorKernel}, lackedWithConnector()},
		"Linux 6.8 with fewer rights": {slices.Concat([]string{connectorKernel}, fewerRights), lackedWithConnector() | tracing},
		"Linux 6.1":                   {[]string{oldKernel}, laterStatus},
		"Linux 6.1 with fewer rights": {slices.Concat([]string{oldKernel}, fewerRights), laterStatus | tracing},
	} {
		t.Run(name, func(t *testing.T) {
			if client.under != nil && os.Geteuid() != 0 {
				t.Skip("taking rights from the client needs root")
			}
			if client.under == nil && testbed.AsUser() {
				client.lacks = tracing
			}
			if !process.KeepsStatus() {
				if client.lacks |= laterStatus; client.lacks&processTable != 0 {
					t.Skip("the client refuses to start with hidepid on this kernel")
				}
			}
			bed, a, b := pair(t)
			if client.under != nil {
				bed.Shutdown("dev1")
				bed.RestartUnder("dev1", client.under...)
				a.Wait()
				a.Mount = fmt.Sprintf("/proc/%d/root%s", bed.PID("dev1"), a.Mount)
			}
			playEndings(t, bed, a, b, tools, client.lacks)
		})
	}
}

var (
	fewerRights = []string{"setpriv", "--bounding-set", "-sys_ptrace,-wake_alarm"}
	hidepid     = []string{"unshare", "--mount", "sh", "-c", `mount -t proc -o hidepid=invisible,gid=65533 proc /proc && exec "$@"`, "sh"}
)

// lackedWithConnector allows for tests that run in a container, which hears of no exits.
func lackedWithConnector() sight {
	connectors, _ := os.ReadFile("/proc/net/connector")
	if namespace, _ := os.Readlink("/proc/self/ns/pid"); namespace == "pid:[4026531836]" && strings.Contains(string(connectors), "cn_proc") {
		return 0
	}
	return laterStatus
}

func buildOldKernel(t *testing.T, minor int) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "old-kernel")
	output, err := exec.Command("gcc", fmt.Sprint("-DMINOR=", minor), "-o", program, "testdata/old-kernel.c").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return program
}

// applies leaves out what the client cannot see. A later status stands in for the right to look, except into pipes.
func (e ending) applies(lacks sight) bool {
	if lacks&laterStatus == 0 && e.needs&laterStatus == 0 {
		lacks &^= tracing
	}
	return e.needs&lacks == 0
}

func playEndings(t *testing.T, bed *testbed.Bed, a, b testbed.Device, tools string, lacks sight) {
	t.Helper()
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(endings)), func(name string) bool { return !endings[name].applies(lacks) })
	for i, name := range names {
		if !strings.HasPrefix(name, "new:") {
			sh(t, b, fmt.Sprintf("printf %q >f%d", goodText, i))
		}
	}
	bed.Sync()
	for i, name := range names {
		sh(t, a, fmt.Sprintf("export PATH=%s:$PATH no_proxy=127.0.0.1 f=f%d long=%s; set +e; ulimit -c 0; trap : INT; %s; true", tools, i, longText, endings[name].script))
	}
	bed.Sync()
	setAside, held := map[string]string{}, 0
	for _, item := range quarantine(a) {
		kept, err := os.ReadFile(item.File)
		require.NoError(t, err)
		setAside[filepath.Base(item.Path)] = string(kept)
	}
	here, there := contents(t, a), contents(t, b)
	for i, name := range names {
		e, file := endings[name], fmt.Sprint("f", i)
		kept, isAside := setAside[file]
		switch {
		case e.synced != "":
			assert.Equal(t, e.synced, there[file], name)
			continue
		case strings.HasPrefix(name, "new:"):
			assert.NotContains(t, there, file, name)
		default:
			assert.Equal(t, goodText, there[file], name)
		}
		if !e.hiddenHolds || lacks&laterStatus == 0 {
			assert.Equal(t, e.torn, isAside, "%s: in quarantine", name)
		}
		if !isAside {
			kept, held = here[file], held+1
		}
		assert.Equal(t, e.kept, kept, name)
		assert.True(t, reports(a, "/"+file+":"), name)
	}
	assert.Equal(t, held, a.Status().Held)
}

func TestACopyThatVouchFailedReplacesNothing(t *testing.T) {
	bed, a, b := pair(t)
	source := random(1 << 20)
	copies := []string{`cp source $f`, `dash -c "cat source >$f; true"`, `dd if=source of=$f conv=fsync`,
		`perl -e 'open F, ">", shift; open S, "source"; print F <S>' $f`} // It takes the error for the end, and exits with 0.
	if !testbed.AsUser() && process.KeepsStatus() { // Seeing a pipe takes the right to trace.
		copies = append(copies, `cat source | tee $f >/dev/null`, `tar czf $f source`)
	}
	b.Write("source", source)
	b.Write("other", goodText)
	for i := range copies {
		b.Write(fmt.Sprint("f", i), goodText)
	}
	bed.Sync()
	offline(a)
	sh(t, a, fmt.Sprintf(`printf damage | dd of=%s bs=1 seek=600000 conv=notrunc`, a.Stored("source")))
	for i, script := range copies {
		sh(t, a, fmt.Sprintf("f=f%d; %s || true", i, script))
	}
	sh(t, a, `cp source new || cp other healthy`)
	sh(t, a, `perl -MIPC::Open2 -e 'open2 $from, $to, q{exec perl -e "\$| = 1; open F, q{>helped}; syswrite F, 1; print qq{\n}; <STDIN>; close F; print qq{\n}; <STDIN>"};
		<$from>; open S, "source"; @all = <S>; print $to "close\n"; <$from>'`)
	online(a)
	bed.Sync()
	got := contents(t, b)
	for i, script := range copies {
		require.True(t, got[fmt.Sprint("f", i)] == goodText, script)
	}
	require.NotContains(t, got, "new")
	require.Contains(t, got, "healthy")
	require.Contains(t, got, "helped", "the error was that of a parent which only gives orders")
	require.Equal(t, len(copies)+1, a.Status().Held)
}

func TestAFailingTarReplacesNoArchive(t *testing.T) {
	need(t, "tar", "gzip")
	if testbed.AsUser() || !process.KeepsStatus() {
		t.Skip("seeing a pipe takes the right to trace")
	}
	bed, a, b := pair(t)
	sh(t, a, `echo good | tee source missing partial whole >lost`)
	bed.Sync()
	sh(t, a, `tar czf missing absent || tar czf partial source absent || tar czf lost -C absent . || tar czf whole source`)
	bed.Sync()
	require.Equal(t, "good\ngood\ngood\nsource", sh(t, b, `cat missing partial lost; tar tzf whole`))
	require.Equal(t, 3, a.Status().Held)
}

func TestABatchThatFailsOnAnotherFileSendsWhatItMadeOfADeletedOne(t *testing.T) {
	need(t, "gzip")
	bed, a, b := pair(t)
	sh(t, a, `seq 9999 | tee one | gzip >two.gz`)
	bed.Sync()
	sh(t, a, `gzip absent one || gunzip absent.gz two.gz || true`)
	requireUntroubled(t, bed)
	require.Equal(t, "one.gz\ntwo", sh(t, b, `ls`))
}

func TestAProducerThatHasFailedAndGoneHoldsNoWholeFileOfAnUnpacker(t *testing.T) {
	need(t, "tar")
	bed, a, b := pair(t)
	sh(t, a, `mkdir to; echo whole >doc; pid=`+t.TempDir()+`/pid
		sh -c "echo \$\$ >$pid; exec tar cf - doc absent" | (until [ -s $pid ] && [ ! -e /proc/$(cat $pid) ]; do sleep 0.05; done; exec tar xf - -C to) || true`)
	requireUntroubled(t, bed)
	require.Equal(t, "whole\n", b.Read("to/doc"))
}

func TestAnErrorBeforeTheOpenHoldsAllThatFollowsUntilItIsAccepted(t *testing.T) {
	bed, a, b := pair(t)
	need(t, "python3")
	b.Write("film", random(4<<20+999))
	bed.Sync()
	a.Run("evict", a.Path("film")).OK()
	offline(a)
	sh(t, a, `python3 -c '
import contextlib, os
for i in range(300):
    with open("film", "rb") as film, contextlib.suppress(OSError):
        os.posix_fadvise(film.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # So that it reads ahead, which fails later.
        film.read()
    with open(f"work{i}", "w") as work:
        work.write("whole")
'`)
	online(a)
	bed.Sync()
	require.Equal(t, 300, a.Status().Held)
	a.Run("accept", a.Path("")).OK()
	bed.Sync()
	require.Zero(t, a.Status().Held)
	require.Equal(t, []string{"whole", ""}, []string{b.Read("work299"), markOn(b, "work299")})
}

func TestBuildsSyncUnaided(t *testing.T) {
	need(t, "make", "gcc", "ld.gold", "go", "git")
	bed, a, _ := pair(t)
	sh(t, a, `
		for i in {1..8}; do seq -f "int f${i}_%g(void) { return 0; }" 200 >m$i.c; done
		echo 'int main(void) { return 0; }' >main.c
		printf '%s\n' 'all: $(patsubst %.c,%.o,$(wildcard *.c))' '	ar rc lib.a $^' '	gcc -o plain $^' '	gcc -fuse-ld=gold -o mapped $^' '	nm mapped | sort >symbols' >Makefile
		printf 'package main\nfunc main() {}\n' >hello.go
		git init -q
		for round in 1 2; do
			make -j4 CFLAGS=-MD >build.log 2>&1
			GOFLAGS= go build -o hello hello.go && gofmt hello.go >formatted
			git add -A && git commit -qm round$round
			sed -i '20,$d' m*.c
		done
		git checkout -q . && git gc -q && ./mapped && ./hello`)
	requireUntroubled(t, bed)
}

func TestAClientThatCannotSeeProgramsTakesOverNoMount(t *testing.T) {
	need(t, "unshare", "gcc")
	if os.Geteuid() != 0 {
		t.Skip("namespaces need root")
	}
	bed, a, _ := pair(t)
	argv := slices.Concat(hidepid, []string{buildOldKernel(t, 1)}, fewerRights, a.Argv)
	a.Write("doc", goodText)
	bed.Sync()
	reader := shell(t, a.Path("."), "exec 3<doc; echo; exec sleep 600")
	said, err := reader.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, reader.Start())
	_, err = said.Read(make([]byte, 1))
	require.NoError(t, err)
	bed.End("dev1", syscall.SIGKILL)

	ctx, cancel := context.WithTimeout(t.Context(), testbed.Patience)
	defer cancel()
	client := exec.CommandContext(ctx, argv[0], argv[1:]...)
	client.WaitDelay = time.Second
	output, err := client.CombinedOutput()
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, string(output), "hidepid")
	require.NoError(t, reader.Process.Kill())
	require.Error(t, reader.Wait())
	bed.Restart("dev1")
}

func TestAClientThatCannotSeeProgramsRefuses(t *testing.T) {
	need(t, "unshare", "nsenter", "gcc")
	if os.Geteuid() != 0 {
		t.Skip("namespaces need root")
	}
	bed, a, b := pair(t)
	a.Write("doc", goodText)
	bed.Sync()
	bed.Shutdown("dev1")
	for reason, under := range map[string][]string{
		"another pid namespace": {"unshare", "--pid", "--fork"},
		"hidepid":               slices.Concat(hidepid, []string{buildOldKernel(t, 1)}, fewerRights),
	} {
		argv := slices.Concat(under, a.Argv)
		output, err := exec.CommandContext(t.Context(), argv[0], argv[1:]...).CombinedOutput()
		require.EqualError(t, err, "exit status 1")
		require.Contains(t, string(output), reason)
	}

	// In a container of its own it serves the programs inside, and lets the others read.
	bed.RestartUnder("dev1", "unshare", "--pid", "--mount-proc", "--kill-child")
	t.Cleanup(func() { bed.Kill("dev1") })
	a.Wait()
	inside := fmt.Sprintf("nsenter --mount=/proc/%d/ns/mnt --pid=/proc/%[1]d/ns/pid_for_children", bed.PID("dev1"))
	outside := a
	outside.Mount = fmt.Sprintf("/proc/%d/root%s", bed.PID("dev1"), a.Mount)
	require.Equal(t, strings.TrimSpace(goodText), sh(t, outside, `cat doc`))
	for _, change := range []string{`echo x >doc`, `echo x >new`, `mv doc other`, `rm doc`, `truncate -s1 doc`} {
		require.Contains(t, sh(t, outside, "{ "+change+"; } 2>&1 || true"), "Permission denied", change)
	}
	sh(t, b, fmt.Sprintf(`%s sh -c 'cd "$0"; echo whole >new; sh -c "exec >doc; echo half; kill -9 \$\$"; true' %s`, inside, a.Path(".")))
	bed.Sync()
	require.Equal(t, map[string]string{"doc": goodText, "new": "whole\n"}, contents(t, b))
}
