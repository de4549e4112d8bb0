"""Waiting for something to become so."""
import contextlib
import time


def until(condition, seconds=15, pause=0.05):
    """The condition's first true value, or its last."""
    end = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < end:
        time.sleep(pause)
    return result


def eventually(condition, seconds, pause=0.1):
    """Whether the condition became true. Until then it may fail, as on a file that has yet to arrive."""
    def tolerantly():
        with contextlib.suppress(OSError):
            return condition()
    return bool(until(tolerantly, seconds, pause))


def seconds_until(condition, seconds):
    """How long it took to become true, or None."""
    began = time.monotonic()
    return time.monotonic() - began if eventually(condition, seconds, 0.05) else None


def moment():
    """A time that is clear of the saves before and after it."""
    time.sleep(0.3)
    now = time.time()
    time.sleep(0.3)
    return now
