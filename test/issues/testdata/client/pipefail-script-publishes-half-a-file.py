#!/usr/bin/env python3
""""To be sure of a save ... in a script, use set -eo pipefail" (internal/device/programs/README.md).

Each script has that line, fails in the middle of its only output, and exits non-zero at once. No colleague may get
the half file without a mark. CONTROL=1: the failing step is a plain command, which Vouch does hold.
"""
import subprocess
import time

from harness import CONTROL, expect, given, play_on_demo, run

DUMP = "sh -c 'echo row 1; echo row 2; exit 3'"
FORMS = {
    "group": "{ echo header; DUMP | sort; echo footer; } > group",
    "loop": "for table in a b; do DUMP | sort; done > loop",
    "subshell": "( echo header; DUMP | sort; echo footer ) > subshell",
    "failed-cd": "( echo header; cd absent; echo footer ) > failed-cd",
    "exit-1": "( echo header; DUMP > /dev/null || exit 1; echo footer ) > exit-1",
} if not CONTROL else {"group": "{ echo header; DUMP; echo footer; } > group"}


def test(demo, a, b):
    a.sh("echo good | tee " + " ".join(FORMS))
    demo.settle()
    for form in FORMS.values():
        (demo.plain / "export.sh").write_text(f"set -eo pipefail\n{form.replace('DUMP', DUMP)}\necho done\n")
        given(run("bash", demo.plain / "export.sh", cwd=a.shared, check=False, start_new_session=True, stdin=subprocess.DEVNULL).returncode, "a script did not fail")
    time.sleep(3)
    demo.settle()
    spread = {name: data for name, data in b.files().items() if data != b"good\n" and not b.json("log", b / name)[-1]["doubt"]}
    expect(not spread, f"scripts with set -eo pipefail failed, and their half files replaced good ones on dev2 with no mark: {spread}")
    return "every half file was held or marked"


play_on_demo(test)
