"""Programs that use the mounts. The client judges each by what it is and what it has read, so it matters which one acts."""
import ctypes
import hashlib
import json
import os
import shutil
import signal
import stat
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from .verdict import CannotRun, expect
from .waiting import until

VOUCH = os.path.abspath(shutil.which(os.environ.get("VOUCH", "vouch")) or "vouch")
MiB = 1 << 20
libc = ctypes.CDLL(None, use_errno=True)


def run(*argv, check=True, timeout=300, **options):
    done = subprocess.run([str(a) for a in argv], capture_output=True, text=True, errors="replace", timeout=timeout, **options)
    if check and done.returncode:
        raise CannotRun(f"{' '.join(map(str, argv))[-200:]!r} exited {done.returncode}: {(done.stdout + done.stderr)[-500:]!r}")
    return done


def sh(script, cwd, **options):
    return run("bash", "-ec", script, cwd=cwd, **options)


def dash(script, cwd="/", **options):
    """The system's shell, which goes on after a command that fails."""
    return run("sh", "-c", script, cwd=cwd, **options)


def text(done):
    return f"exit {done.returncode}: {(done.stdout + done.stderr).strip()}"


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False


def end_with_parent():
    libc.prctl(1, signal.SIGKILL)


# In the script's own process.

def save(path, data, sync=True):
    with open(path, "wb", buffering=0) as f:
        f.write(data)
        if sync:
            os.fsync(f.fileno())


def get(path):
    with open(path, "rb", buffering=0) as f:
        return f.read()


def sha(data):
    return hashlib.sha256(data).hexdigest()


def facts(top):
    """Each name's kind, mode, bytes, time and attributes. A directory's time is per device, so it is left out."""
    found = {}
    for parent, directories, files in os.walk(top, onerror=lambda error: expect(False, f"listing failed: {error}")):
        for name in directories + files:
            path = os.path.join(parent, name)
            info = os.lstat(path)
            if stat.S_ISLNK(info.st_mode):
                these = ("link", os.readlink(path))
            else:
                these = (oct(info.st_mode), sorted((k, os.getxattr(path, k)) for k in os.listxattr(path)))
                if stat.S_ISREG(info.st_mode):
                    these += (info.st_size, sha(get(path)), info.st_mtime_ns)
            found[os.path.relpath(path, top)] = these
    return found


def differences(one, other):
    return [(name, one.get(name), other.get(name)) for name in sorted(one.keys() | other.keys()) if one.get(name) != other.get(name)]


# In a program of their own, so that the script has known no file.

def put(path, data):
    """Saves a file, with fsync."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    subprocess.run(["dd", f"of={path}", "bs=1M", "conv=fsync", "status=none"], input=data if isinstance(data, bytes) else data.encode(), check=True)


def read(path):
    """A file's bytes, or None."""
    done = subprocess.run(["cat", path], capture_output=True, timeout=100)
    return None if done.returncode else done.stdout


def digest(path):
    done = run("sha256sum", path, check=False)
    return None if done.returncode else done.stdout[:64]


def holding(top, phrase):
    """The files under a directory that have a phrase."""
    return run("grep", "-rlaF", "-D", "skip", phrase, top, check=False).stdout.split("\n")[:-1]


def brief(data):
    """What tree says of a file with these bytes."""
    return data.decode("latin1") if len(data) <= 60 else f"{len(data)}:{hashlib.md5(data).hexdigest()}"


def tree(top):
    """A short description of each name."""
    code = """
import hashlib, json, os, stat, sys
out = {}
for d, ds, fs in os.walk(sys.argv[1]):
    for n in ds + fs:
        p = os.path.join(d, n); k = os.path.relpath(p, sys.argv[1])
        try:
            m = os.lstat(p).st_mode
            if stat.S_ISLNK(m): out[k] = 'link:' + os.readlink(p)
            elif stat.S_ISDIR(m): out[k] = 'dir'
            else:
                b = open(p, 'rb').read()
                out[k] = b.decode('latin1') if len(b) <= 60 else f'{len(b)}:{hashlib.md5(b).hexdigest()}'
        except OSError as e: out[k] = 'ERROR:' + e.strerror
print(json.dumps(out))"""
    return json.loads(run(sys.executable, "-c", code, top).stdout)


def forked(function, *arguments, seconds=600):
    """Calls a function in a fork, and returns its result by way of JSON. That is None if it failed, or ran out of time."""
    with tempfile.TemporaryFile() as out:
        if not (pid := os.fork()):
            try:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                end_with_parent()
                out.write(json.dumps(function(*arguments)).encode())
                out.flush()
                os._exit(0)
            except BaseException:
                traceback.print_exc()
                os._exit(1)
        if not until(lambda: os.waitpid(pid, os.WNOHANG)[0], seconds, 0.005):
            os.kill(pid, signal.SIGKILL)
            return None
        out.seek(0)
        return json.loads(out.read() or "null")
