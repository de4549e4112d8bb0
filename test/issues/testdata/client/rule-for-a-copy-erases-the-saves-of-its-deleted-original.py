#!/usr/bin/env python3
"""Offline, essay.txt is saved with fsync, copied to scratch.txt and deleted. scratch.txt gets other text, and then a rule.
No rule ever matched essay.txt, so its save must be in history or in quarantine. CONTROL=1: the rule is for another name."""
from vlib import *
from verdict import CONTROL, run


def check():
    with Demo() as d:
        a = d.devs[0]
        a.cmd("pause")
        subprocess.run(["sh", "-ec", f"""echo the essay | dd of=essay.txt conv=fsync status=none; sleep 1; cp essay.txt scratch.txt; sleep 2
            echo other text >scratch.txt; rm essay.txt; sleep 1; echo {"other" if CONTROL else "scratch"}.txt >.vouchignore; sleep 1"""], cwd=a.shared, check=True)
        a.cmd("resume")
        assert a.wait() is not None
        path = a.shared + "/essay.txt"
        kept = [a.cmd("cat", path, "--revision", r["revision"]).stdout for r in a.history(path) or []]
        kept += [get(item["file"]) for item in json.loads(a.cmd("quarantine", "list", "--json").stdout)]
        if b"the essay\n" in kept:
            return True, "the deleted file's save can be brought back"
        return False, f"an fsynced save that no rule matched is in no file, revision or quarantine, and status says {a.brief()}"


run(check)
