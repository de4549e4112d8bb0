#!/usr/bin/env python3
"""A table is held. A script looks at it, and then imports a module, whose bytecode is ignored. Later another script, which never
touches the table, imports that module and writes a report. It must not be marked. CONTROL=1: the first script looks at a healthy file.
"""
import os
import time

from harness import CONTROL, SYSTEM_PYTHON, expect, given, need, play_on_demo, run, until


def test(demo, a, b):
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    (a / "helper.py").write_text("def loud(text): return text.upper()\n")
    (a / "check.py").write_text("import sys\ntext = open(sys.argv[1]).read()\nimport helper\nprint(helper.loud(text)[:9])\n")
    (a / "report.py").write_text("import helper\ntext = helper.loud(open('good').read())\nwith open('report.txt', 'w') as f: f.write(text)\n")
    (a / "fail.py").write_text("open('table', 'w').write('half a row' * 300)\nexit(1)\n")
    a.sh("echo __pycache__ >.vouchignore; seq 9999 >table; echo healthy >good")
    demo.settle()

    def typed(line):
        """A command at a prompt of its own."""
        run("script", "-qec", "bash --norc -i", "/dev/null", input=f"{SYSTEM_PYTHON} {line}\nexit 0\n", cwd=a.shared, start_new_session=True)
    need("script")
    typed("fail.py")
    given(until(lambda: a.status()["held"]), "the table is not held")
    typed("check.py " + ("good" if CONTROL else "table"))
    given((a / "__pycache__").is_dir(), "there is no bytecode")
    time.sleep(12)
    typed("report.py")
    time.sleep(3)
    demo.settle()
    given(b.files().get("report.txt") == b"HEALTHY\n", "there is no report")
    said = [line for line in a.says() + b.says() if "report.txt" in line]
    expect(not said, f"a healthy report is marked: {said}")
    return "it is not marked"


play_on_demo(test)
