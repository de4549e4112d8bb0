#!/usr/bin/env python3
"""Offline, a file in a new directory is saved with fsync and deleted. The directory then has an ignored name for a second.
The save must be in history or in quarantine. CONTROL=1: the passing name is not ignored."""
from vlib import *
from verdict import CONTROL, run


def check():
    with Demo() as d:
        a, b = d.devs
        put(a.shared + "/.vouchignore", b"parked\n")
        a.wait(), a.cmd("pause")
        aside = "aside" if CONTROL else "parked"
        subprocess.run(["sh", "-ec", f"""mkdir job; echo notes >job/notes.txt; echo the essay | dd of=job/essay.txt conv=fsync status=none
            sleep 1; rm job/essay.txt; sleep 1; mv job {aside}; sleep 1; mv {aside} job; sleep 1"""], cwd=a.shared, check=True)
        a.cmd("resume")
        assert a.wait() is not None and b.wait() is not None and get(b.shared + "/job/notes.txt") == b"notes\n"
        path = a.shared + "/job/essay.txt"
        kept = [a.cmd("cat", path, "--revision", r["revision"]).stdout for r in a.history(path) or []]
        kept += [get(item["file"]) for item in json.loads(a.cmd("quarantine", "list", "--json").stdout)]
        if b"the essay\n" in kept:
            return True, "the deleted file's save can be brought back"
        return False, f"an fsynced save is in no revision and no quarantine, and status says {a.brief()}"


run(check)
