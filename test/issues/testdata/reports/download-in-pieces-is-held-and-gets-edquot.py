#!/usr/bin/env python3
"""A new archive of 100 MiB comes as a torrent client or a segmented downloader may bring it: room is reserved, and the pieces are written in any order, each in an open of its own.
Once the first piece shows its format, it is held for replacing a "whole" file: itself, a piece earlier. Later opens then give EDQUOT.

After https://github.com/qbittorrent/qBittorrent/issues/6577. CONTROL=1: the file has no known format.
"""
import os
import sys
import zipfile

from harness import CONTROL, digest, expect, play_on_demo, run

DOWNLOAD = """import os,random,sys,time
source,name=sys.argv[1:]; size=os.path.getsize(source); piece=4<<20
with open(name,'wb') as f: f.truncate(size)
places=list(range(0,size,piece)); last=places.pop(); random.Random(1).shuffle(places)
for n,at in enumerate(places+[last]):
    time.sleep(.1); print('piece',n+1,'of',len(places)+1,flush=True)
    with open(source,'rb') as s, open(name,'r+b') as f: os.pwrite(f.fileno(),os.pread(s.fileno(),piece,at),at)
"""


def test(demo, a, b):
    name = "assets.zip"
    with zipfile.ZipFile(demo.plain / "new.zip", "w") as z:
        z.writestr("footage", footage := os.urandom(100 << 20))
    if CONTROL:
        (demo.plain / "new.zip").write_bytes(footage)
    done = run(sys.executable, "-Sc", DOWNLOAD, demo.plain / "new.zip", a / name, check=False)
    demo.settle()
    aside = a.json("quarantine", "list") or []
    expect(done.returncode == 0, f"the download failed at {done.stdout.splitlines()[-1:]} with {done.stderr.splitlines()[-1:]}, and quarantine has {len(aside)} copies of it. Status says {a.says()[:2]}")
    expect(digest(b / name) == digest(demo.plain / "new.zip"), f"the whole archive did not sync: {a.says()}")
    return f"the archive synced, and quarantine has {len(aside)} items"


play_on_demo(test)
