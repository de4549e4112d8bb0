#!/usr/bin/env python3
"""Two devices are reading a large file over thin links: on one it is still arriving, and on the other it is on demand.
Both are cut off for 55 s. Needs root. The reads must go on, and give every byte. CONTROL=1: nothing is cut."""
import hashlib
import os
import subprocess
import time

from harness import CONTROL, Network, eventually, play, save, spread

SIZE = 48 << 20
READER = "import hashlib, sys; f = open(sys.argv[1], 'rb'); start = f.read(1 << 20); print(flush=True); print(hashlib.sha256(start + f.read()).hexdigest())"


def story(world):
    c = spread(world, 3, metas=1, blocks=3, gateways=1, shards=2)
    author, arriving, on_demand = c.devices
    assert on_demand.vouch("evict", on_demand.shared, check=False).returncode == 0
    film, readers = os.urandom(SIZE), {}
    for dev in arriving, on_demand:
        dev.link.slow("20mbit")
    save(f"{author.shared}/film", film, sync=False)
    for name, dev in ("arriving", arriving), ("on demand", on_demand):
        assert eventually(lambda: os.stat(f"{dev.shared}/film").st_size == SIZE, 60), "the file did not show"
        readers[name] = subprocess.Popen(["/usr/bin/python3", "-c", READER, f"{dev.shared}/film"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    assert all(reader.stdout.readline() == "\n" and reader.poll() is None for reader in readers.values()), "a read is not under way"
    if not CONTROL:
        [dev.link.cut([*c.servers.values(), author]) for dev in (arriving, on_demand)]
        time.sleep(55)
    for dev in arriving, on_demand:
        dev.link.mend(), dev.link.slow(None)
    said = {name: reader.communicate(timeout=120)[0].splitlines()[-1] for name, reader in readers.items()}
    failed = {name: last for name, last in said.items() if last != hashlib.sha256(film).hexdigest()}
    return not failed, f"the outage cut these reads: {failed}" if failed else "both reads gave every byte"


play(story, kind=Network)
