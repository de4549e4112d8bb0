#!/usr/bin/env python3
"""rsync --delay-updates keeps each new version in .~tmp~ until the transfer ends. An ignored file's must not leave from there.

After https://github.com/adobe/node-smb-server/issues/11. CONTROL=1: without --delay-updates.
"""
from harness import CONTROL, Wrong, given, need, play_on_demo, sh


def test(demo, a, b):
    need("rsync")
    a.sh("mkdir -p app/config; echo /config/database.yml > app/.vouchignore")
    demo.settle()
    sh("mkdir -p app/config app/media; echo 'password: PRIVATE-1' > app/config/database.yml; echo x > app/readme", demo.plain)
    a.sh(f"rsync -a {demo.plain}/app/ app")
    demo.settle()
    given(not any(b"PRIVATE" in data for data in b.files().values()), "the rule has no effect")
    sh("echo 'password: PRIVATE-22' > app/config/database.yml; head -c 12M /dev/urandom > app/media/clip.bin", demo.plain)
    copier = demo.start("rsync", "-a", "--bwlimit=1m", "--no-whole-file", *([] if CONTROL else ["--delay-updates"]), f"{demo.plain}/app/", a / "app")
    given(copier.wait() == 0, "rsync failed")
    demo.settle()
    for r in b.json("log", b / "app"):
        if "database" in r["path"] and "PRIVATE" in (text := b.vouch("cat", r["path"], "-r", r["revision"], check=False).stdout):
            raise Wrong(f"the colleague reads {text.strip()!r} from {r['path']}. The author's status says {a.says()}")
    return "the ignored file is in no revision"


play_on_demo(test)
