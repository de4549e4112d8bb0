"""writer.py STEP... writes to standard output, or to the file that a step opens, and ends as the steps say."""

import mmap
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable

out = 1
mapping: mmap.mmap
consumer: "subprocess.Popen[bytes]"


def say(text: str) -> None:
    os.write(out, text.encode())


def open_as(flags: int) -> Callable[[str], None]:
    def step(name: str) -> None:
        global out
        out = os.open(name, flags, 0o644)

    return step


def store(text: str) -> None:
    global mapping
    mapping = mmap.mmap(out, 0)
    mapping[: len(text)] = text.encode()


def pool(text: str) -> None:
    with multiprocessing.get_context("fork").Pool(3) as workers:  # Leaving this block ends them with SIGTERM.
        workers.map(say, text, chunksize=len(text))


def pipe_to(*command: str) -> None:
    global out, consumer
    consumer = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert consumer.stdin and consumer.stdout
    out = consumer.stdin.fileno()
    say("first ")
    consumer.stdout.read(1)  # So it has opened the file.


def await_size(size: str) -> None:
    while os.stat(os.environ["f"]).st_size != int(size):
        time.sleep(0.01)


def in_thread(step: str) -> None:
    thread = threading.Thread(target=run, args=(step,))
    thread.start()
    thread.join()


STEPS: dict[str, Callable[[str], object]] = {
    "open": open_as(os.O_WRONLY | os.O_CREAT | os.O_TRUNC),
    "edit": open_as(os.O_RDWR),
    "say": say,
    "store": store,
    "unmap": lambda _: mapping.close(),  # noqa: F821
    "fsync": lambda _: os.fsync(out),
    "close": lambda _: os.close(out),
    "sleep": lambda seconds: time.sleep(float(seconds)),
    "exit": lambda code: os._exit(int(code)),
    "signal": lambda name: os.kill(os.getpid(), signal.Signals["SIG" + name]),
    "alarm": lambda _: os.kill(os.getppid(), signal.SIGALRM),  # Tells `timeout` that the time is up.
    "exec": lambda name: os.execvp(name, [name]),
    "run": lambda steps: subprocess.run([sys.executable, __file__, *steps.split(",")], stdout=out, check=False),
    "pool": pool,
    "pipe": lambda name: pipe_to("tee", "-p", name),
    "shell": lambda command: pipe_to("dash", "-c", command),
    "read": lambda name: os.close(os.open(name, os.O_RDONLY)),
    "size": await_size,
    "wait": lambda _: consumer.communicate(),  # noqa: F821
    "thread": in_thread,
}


def run(step: str) -> None:
    name, _, argument = step.partition("=")
    STEPS[name](argument)


signal.signal(signal.SIGINT, signal.default_int_handler)
try:
    for given in sys.argv[1:]:
        run(given)
except BaseException:
    os.close(out)  # As a `with` block does.
    raise
