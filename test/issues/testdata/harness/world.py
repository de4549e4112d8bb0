"""A script's own corner of the machine: a directory, a mount namespace, and all that it starts. Needs root."""
import contextlib
import os
import random
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .programs import VOUCH, libc, run
from .verdict import conclude, given

NEW_MOUNTS, NEW_NETWORK = 0x20000, 0x40000000


class World:
    """With KEEP=1 its directory, under $TMPDIR, is kept."""

    namespaces = NEW_MOUNTS

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="v")).resolve()
        self.plain, self.home, self.backups = self.root / "plain", self.root / "home", self.root / "backups"
        self.children, self.namespace = [], None
        self.host, self.port = "127.{}.{}.{}".format(*random.SystemRandom().choices(range(20, 251), k=3)), 7500

    def open(self, in_memory=False):
        given(libc.unshare(self.namespaces) == 0, "making namespaces needs root")
        self.namespace = os.readlink("/proc/self/ns/mnt")
        run("mount", "--make-rprivate", "/")
        for shared in "/dev/shm", "/var/tmp":  # Devices leave files there, for programs that outlive them.
            if not any(Path(p).resolve().is_relative_to(shared) for p in (self.root, VOUCH, __file__)):
                run("mount", "-t", "tmpfs", "own", shared)
        if in_memory:
            disk(self.root, 9 << 10)
        for directory in self.plain, self.home, self.root / "run":
            directory.mkdir(mode=0o700)
        os.environ.update(HOME=str(self.home), XDG_RUNTIME_DIR=str(self.root / "run"), TMPDIR=str(self.root / "run"), LC_ALL="C.UTF-8")
        for name in [n for n in os.environ if n.lower().endswith("_proxy")]:
            del os.environ[name]  # Nothing here leaves the machine.

    def new_port(self):
        """It is free on self.host, as is the one above it."""
        self.port += 2
        return self.port

    def place(self, node):
        """Gives a node its address."""
        node.host = self.host

    def start(self, *argv, log=None, **options):
        """Starts a program in a session of its own, which ends with the script."""
        with open(log or self.root / "output", "ab") as file:
            options = dict(stdin=subprocess.DEVNULL, stdout=file, stderr=file, start_new_session=True) | options
            self.children.append(subprocess.Popen([str(a) for a in argv], **options))
        return self.children[-1]

    def output(self):
        return (self.root / "output").read_text(errors="replace")

    def close(self):
        os.chdir("/")
        if self.namespace:
            end_all_in(self.namespace)
        for child in self.children:
            child.kill()
        for child in self.children:
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(10)
        for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
            if Path(point := line.split()[1]).is_relative_to(self.root):
                run("umount", "-l", "--no-canonicalize", point, check=False)
        if os.environ.get("KEEP"):
            print("kept", self.root, file=sys.stderr)
        else:
            run("rm", "-rf", "--one-file-system", self.root, check=False)


def end_all_in(namespace):
    """Kills the other processes of a mount namespace. A number would not do, since a busy machine uses each again within a minute."""
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with contextlib.suppress(OSError), open(os.pidfd_open(pid)) as process:
            if pid != os.getpid() and os.readlink(f"/proc/{pid}/ns/mnt") == namespace:
                signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)


def disk(path, megabytes, kind="tmpfs"):
    """Mounts a new, small disk."""
    os.makedirs(path, exist_ok=True)
    if kind == "tmpfs":
        run("mount", "-t", "tmpfs", "-o", f"size={megabytes}m,mode=700", "disk", path)
    else:
        run("truncate", "-s", f"{megabytes}M", f"{path}.img")
        run("mkfs." + kind, "-q", f"{path}.img")
        run("mount", "-o", "loop", f"{path}.img", path)


def play(story, limit=0, kind=World, in_memory=False):
    """Ends the script with the verdict of story(world)."""
    world = kind()

    def opened():
        world.open(in_memory)
        return story(world)
    conclude(opened, world.close, limit)
