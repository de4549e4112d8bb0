# shellcheck shell=bash
# user.sh DIR VOUCH TESTS [FLAG]... runs a test program as a user that exists only in this mount namespace.
#
# The tests and all that they start have CAP_WAKE_ALARM, as a desktop's programs may, and are not dumpable.
# VOUCH runs with neither. Each is enough to make /proc hide from the client how a program ended.
set -euo pipefail
umask 022
dir=$1 program=$2 tests=$3 id=$((1000000000 + $$))
shift 3

chmod 755 "$dir"
mkdir "$dir"/{home,own,package}
chown "$id:$id" "$dir/home"
mount --bind . "$dir/package"

mount -t tmpfs -o mode=755 own "$dir/own"
cd "$dir/own"
mknod -m 666 fuse c 10 229
mount --bind fuse /dev/fuse
echo "tester:x:$id:$id::$dir/home:/bin/sh" | cat /etc/passwd - >passwd
mount --bind passwd /etc/passwd
mount -t tmpfs shm /dev/shm
mountpoint -q /sys/fs/fuse/connections || mount -t fusectl fusectl /sys/fs/fuse/connections

# Each exec makes a process dumpable again.
gcc -shared -o undumpable.so -x c - <<'C'
#include <sys/prctl.h>
__attribute__((constructor)) static void undumpable(void) { prctl(PR_SET_DUMPABLE, 0); }
C
cat >vouch <<SH
#!/bin/sh
unset LD_PRELOAD
exec setpriv --inh-caps -all --ambient-caps -all '$program' "\$@"
SH
chmod 755 vouch "$program"

cd "$dir/package"
install "$tests" "$dir/own/tests"
exec setpriv --reuid "$id" --regid "$id" --clear-groups --inh-caps +wake_alarm --ambient-caps +wake_alarm \
	env -i "HOME=$dir/home" "TMPDIR=$dir/home" "PATH=$(go env GOROOT)/bin:/usr/sbin:/usr/bin" "CI=${CI-}" "GORACE=${GORACE-}" \
	"LD_PRELOAD=$dir/own/undumpable.so" "VOUCH_TEST_BUILT=$dir/own/vouch" VOUCH_TEST_AS_USER=1 "VOUCH_TEST_SLOTS=$VOUCH_TEST_SLOTS" \
	"$dir/own/tests" "$@"
