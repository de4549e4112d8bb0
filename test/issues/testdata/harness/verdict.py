"""How a script ends. Its last line says why it exits: with 0 if Vouch is right, 1 if it is wrong, and 2 if the script could not run."""
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback

CONTROL = os.environ.get("CONTROL") == "1"  # The script leaves its trigger out, and must pass.
SYSTEM_PYTHON = "/usr/bin/python3"  # The one that sees Debian's python3-* packages.
_began = time.monotonic()


class Wrong(Exception):
    """Vouch misbehaved."""


class CannotRun(Exception):
    """The script says nothing about Vouch."""


def expect(condition, reason):
    if not condition:
        raise Wrong(reason)


def given(condition, reason):
    """For a step that only sets the scene."""
    if not condition:
        raise CannotRun(reason)


def need(*programs, modules=()):
    missing = [p for p in programs if not shutil.which(p)]
    missing += [m for m in modules if subprocess.run([SYSTEM_PYTHON, "-c", "import " + m], capture_output=True).returncode]
    given(not missing, "not installed: " + ", ".join(missing))


def say(*words):
    print(f"[{time.monotonic() - _began:5.1f}]", *words, flush=True)


def conclude(story, clear_away, limit=0):
    """story returns (right, words), or only the words if Vouch is right. limit is in seconds, and 0 is none."""
    def out_of_time(*_):
        raise CannotRun(f"no verdict within {limit} s")

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal.signal(signal.SIGALRM, out_of_time)
    signal.alarm(limit)
    try:
        found = story()
        right, words = (True, found) if isinstance(found, str) else found
        expect(right, words)
        code, last = 0, "RIGHT: " + words
    except Wrong as error:
        code, last = 1, f"WRONG: {error}"
    except CannotRun as error:
        code, last = 2, f"COULD NOT RUN: {error}"
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc()
        code, last = 2, f"COULD NOT RUN: unexpected {error!r}"
    finally:
        signal.alarm(0)
        signal.signal(signal.SIGTERM, lambda *_: None)
        clear_away()
    print(" ".join(last.splitlines()), flush=True)
    sys.exit(code)
