#!/usr/bin/env bash
# Prints the device's figures for docs/performance.md, beside its peers. It needs root, and takes about 20 minutes for each run.
#
#   test/performance.sh SCRATCH RUNS [--syncthing PATH] [--seaweedfs PATH] [--vouch OLDER]
set -euo pipefail
cd "$(dirname "$0")/.."
dir=$(mktemp -d "$1/performance.XXXX") runs=$2
shift 2
trap 'rm -rf "$dir"' EXIT
chattr +T "$dir" || true # ext4 is slow to reuse the inodes that the last run freed. This puts each run elsewhere.
CGO_ENABLED=0 go build -o "$dir/" ./cmd/vouch ./cmd/vouch-sim
cc -O2 -pthread journal/mount-floor/nothing.c -o "$dir/nothing"

# The peers get a network with nothing but loopback.
unshare --net sh -c 'ip link set lo up; exec "$@"' - "$dir/vouch-sim" bench pair prompt team untar many git large cold edit idle \
	--dir "$dir" --runs "$runs" --nothing "$dir/nothing" --vouch "$dir/vouch" "$@"

sed 's/^per_second = .*/per_second = 2000/; s/^round_trip = .*/round_trip = "20ms"/' workloads/busy-device.toml >"$dir/busy.toml"
for _ in $(seq "$runs"); do
	"$dir/vouch-sim" run "$dir/busy.toml" --dir "$dir/busy" || echo "That run broke a promise."
	rm -rf "$dir/busy"
done

TMPDIR=$dir go test ./test/kernel -run '^$' -bench 'RestartUnsent|Rebuild/lost' -benchtime 1x -count "$runs" -timeout 1h
