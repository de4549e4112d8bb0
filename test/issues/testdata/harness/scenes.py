"""Steps that many scripts share: faulty disks, wipes, and ways to look at a device."""
import contextlib
import fcntl
import os
import signal
import stat
import struct
import subprocess
import sys
import time

from .nodes import Device, Other, settle
from .programs import read, run
from .verdict import given
from .waiting import eventually
from .world import disk


def words(device):
    return " ".join(device.vouch("status", check=False).stdout.replace(f"{device.mount}/", "").split())


def aside(device):
    return [read(item["file"]) for item in device.quarantine()]


def laptop(cluster, name, user=None, *grants, home=None, more=()):
    """A person's running device, with no folders but theirs and these."""
    device = cluster.enrol(Device(cluster.world, name, cluster.binary, home), *(["--user", user] if user else []), *grants, more=more)
    device.start().wait()
    return device


def on_disk(cluster, name, megabytes, kind="tmpfs"):
    """A device whose state has a disk of its own."""
    device = Device(cluster.world, name, cluster.binary)
    device.disk = cluster.world.root / f"{name}-disk"
    device.state = device.disk / "state"
    disk(device.disk, megabytes, kind)
    settle(cluster.enrol(device, "--write", "shared").start())
    return device


def set_aside(device, path, data):
    """Has a program die while it writes a file, and discards what is held. Returns the item in quarantine."""
    subprocess.run([sys.executable, "-c", "import os, sys; os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), sys.stdin.buffer.read()); os.kill(os.getpid(), 9)", path], input=data)
    given(eventually(lambda: device.status()["held"], 15), "the file was not held")
    device.vouch("discard", path)
    given(eventually(device.quarantine, 10), "the file was not set aside")
    return device.quarantine()[-1]["id"]


def wipe(cluster, device):
    """Orders a stopped device wiped, starts it, and returns the report, if one comes."""
    cluster.must("device", "revoke", device.name, "--wipe")
    device.start()
    eventually(lambda: cluster.rows("device", "wipes", device.name)[0]["wiped"], 25, 1)
    time.sleep(2)
    return " ".join(cluster.must("device", "wipes", device.name).split())


def rot(top, piece):
    """Spoils these bytes in each file under top that has them. Returns how often."""
    count = 0
    for d, _, names in os.walk(top):
        for p in (os.path.join(d, n) for n in names):
            if stat.S_ISREG(os.lstat(p).st_mode):
                with open(p, "r+b") as f:
                    if (at := f.read(64 << 20).find(piece)) >= 0:
                        os.pwrite(f.fileno(), os.urandom(len(piece)), at)
                        os.fsync(f.fileno())
                        count += 1
    return count


def fill(top, leave=0):
    """Another program takes all but some bytes of a disk."""
    fd = os.open(f"{top}/filler", os.O_WRONLY | os.O_CREAT)
    for step in 16 << 20, 1 << 20, 4096:
        with contextlib.suppress(OSError):
            while True:
                os.posix_fallocate(fd, os.fstat(fd).st_size, step)
    if leave:
        os.ftruncate(fd, os.fstat(fd).st_size - leave)
    os.close(fd)


def kill_disk(top):
    """Shuts down an ext4 image that the script has mounted, with no flush, so that every read and write gives EIO."""
    fd = os.open(top, os.O_RDONLY)
    given(os.path.ismount(top) and run("stat", "-fc%T", top).stdout == "ext2/ext3\n", f"{top} is no disk of its own")
    fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2))
    os.close(fd)


def python(world, code, *arguments):
    return Other(world, sys.executable, "-u", "-c", code, *arguments)


def trace(world, node, *how):
    """Has strace slow or fail some calls of a node, as a disk would, until stop()."""
    tracer = Other(world, "strace", "-f", "-qq", "-o", f"{node.log}.strace", "-p", node.pid, *how)
    given(eventually(lambda: "TracerPid:\t0\n" not in open(f"/proc/{node.pid}/status").read(), 15), "strace did not attach")
    return tracer


def start_unreadable(world, server, paths):
    """Starts a server whose reads of these files give EIO, until stop()."""
    given(paths, "no files to fail")
    server.before = ("sh", "-c", 'kill -STOP $$; exec "$@"', "sh")
    server.start()
    server.before = ()
    eventually(lambda: "State:\tT" in open(f"/proc/{server.pid}/status").read(), 10)
    reads = "read,pread64,preadv,preadv2"
    tracer = trace(world, server, "-e", f"trace={reads}", "-e", f"inject={reads}:error=EIO", *[x for p in paths for x in ("-P", p)])
    server.send(signal.SIGCONT)
    return tracer
