#!/usr/bin/env python3
"""Offline, a file in a new directory is saved with fsync and deleted. The directory then has an ignored name for a second.
The save must be in history or in quarantine. CONTROL=1: the passing name is not ignored."""
import subprocess

from harness import CONTROL, get, play_on_demo, save


def story(demo, a, b):
    save(f"{a.shared}/.vouchignore", b"parked\n", sync=False)
    a.wait(), a.vouch("pause")
    aside = "aside" if CONTROL else "parked"
    subprocess.run(["sh", "-ec", f"""mkdir job; echo notes >job/notes.txt; echo the essay | dd of=job/essay.txt conv=fsync status=none
        sleep 1; rm job/essay.txt; sleep 1; mv job {aside}; sleep 1; mv {aside} job; sleep 1"""], cwd=a.shared, check=True)
    a.vouch("resume")
    assert a.in_sync() and b.in_sync() and get(f"{b.shared}/job/notes.txt") == b"notes\n"
    path = f"{a.shared}/job/essay.txt"
    kept = [a.cat(path, r["revision"]) for r in a.history(path)]
    kept += [get(item["file"]) for item in a.json("quarantine", "list")]
    if b"the essay\n" in kept:
        return True, "the deleted file's save can be brought back"
    return False, f"an fsynced save is in no revision and no quarantine, and status says {a.status()}"


play_on_demo(story, limit=170)
