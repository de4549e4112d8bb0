"""Vouch's own processes."""
import contextlib
import json
import os
import pickle
import re
import select
import shutil
import signal
import subprocess
import sys
import urllib.error
import urllib.request
from pathlib import Path

from .programs import VOUCH, alive, dash, run, sh, tree
from .verdict import expect, given
from .waiting import until

http = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Process:
    proc = pid = handle = None
    binary = VOUCH
    before = ()  # A command that ends by running its arguments.

    def __init__(self, world, name, log):
        self.world, self.name, self.log = world, name, log

    def spawn(self, *arguments, **options):
        self.follow(self.world.start(*self.before, self.binary, *arguments, log=self.log, cwd="/", **options))

    def follow(self, child):
        self.proc, self.pid, self.handle = child, child.pid, None

    def adopt(self, pid):
        """Takes one that another program started. The handle keeps a signal from reaching the number's next owner."""
        self.pid, self.handle = pid, os.pidfd_open(pid)

    def alive(self):
        if self.handle:
            return not select.select([self.handle], [], [], 0)[0] and alive(self.pid)
        return bool(self.proc) and self.proc.poll() is None

    def send(self, number):
        if self.handle:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self.handle, number)
        elif self.proc:
            self.proc.send_signal(number)

    def stop(self, how=signal.SIGTERM):
        self.send(how)
        expect(until(lambda: not self.alive(), 30, 0.01), f"{self.name} did not stop")

    def kill(self):
        self.stop(signal.SIGKILL)

    def tail(self, lines=10):
        with open(self.log, errors="replace") as log:
            return "".join(log.readlines()[-lines:])


class Other(Process):
    """Any other program, which takes its cues line by line."""

    def __init__(self, world, *argv, **options):
        super().__init__(world, argv[0], None)
        self.follow(world.start(*argv, **dict(cwd="/", stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) | options))

    def hear(self):
        return self.proc.stdout.readline().strip()

    def go(self):
        print(file=self.proc.stdin, flush=True)
        return self.hear()


class Server(Process):
    def __init__(self, world, name, role, home, port, binary):
        super().__init__(world, name, Path(f"{home}.log"))
        self.role, self.home, self.data, self.port, self.binary = role, home, home / "data", port, binary
        world.place(self)
        self.address, self.http = f"{self.host}:{port}", f"{self.host}:{port + 1}"

    def start(self):
        self.spawn("server", "--config", self.home / "server.toml")
        return self

    def why(self):
        """200, or why it is not ready."""
        try:
            return http.open(f"http://{self.http}/ready", timeout=6).status
        except urllib.error.HTTPError as e:
            return e.read().decode().strip()
        except OSError as e:
            return str(e)

    def ready(self, seconds=60):
        return until(lambda: self.why() == 200, seconds, 0.1)

    def metric(self, name):
        page = http.open(f"http://{self.http}/metrics", timeout=5).read().decode()
        return sum(float(x) for x in re.findall(rf"^{name}(?:{{.*}})? (\S+)$", page, re.M))

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)


class Device(Process):
    """Names and shells start from its top: its mount, or in a demo the folder `shared`."""

    def __init__(self, world, name, binary=VOUCH, home=None):
        home = world.root / (home or name)
        super().__init__(world, name, Path(f"{home}.log"))
        self.binary, self.state, self.mount, self.shared = binary, home / "state", home / "mount", home / "mount/shared"
        self.top = self.mount
        world.place(self)

    def __truediv__(self, name):
        return self.top / name

    def vouch(self, *argv, **options):
        return run(self.binary, *argv, "--state", self.state, **options)

    def json(self, *argv):
        return json.loads(self.vouch(*argv, "--json", check=False).stdout)

    def answer(self, *argv):
        """Like json, but None if the command printed nothing."""
        return json.loads(self.vouch(*argv, "--json", check=False).stdout or "null")

    def status(self):
        return self.answer("status") or {}

    def says(self):
        return [f"{p['path']}: {p['message']}" for p in self.status()["problems"] or []]

    def history(self, name):
        return self.answer("log", self / name) or []

    def revisions(self, folder="shared"):
        """Every revision that has content, oldest first, as (path, bytes)."""
        return [(e["path"], self.cat(self.mount / e["path"], e["revision"])) for e in self.json("log", self.mount / folder) or [] if e["size"] and not e["deleted"]]

    def cat(self, path, revision):
        return subprocess.run([self.binary, "cat", path, "--revision", revision, "--state", self.state], capture_output=True).stdout

    def quarantine(self):
        return self.answer("quarantine", "list") or []

    def quarantined(self):
        return [(item["path"], Path(item["file"]).read_bytes()) for item in self.json("quarantine", "list") or [] if os.path.isfile(item["file"])]

    def sh(self, script, **options):
        return sh(script, self.top, **options)

    def dash(self, script):
        return dash(script, self.top).stdout

    def tree(self, folder="shared"):
        return tree(self.mount / folder)

    def files(self, under=""):
        """Each file's bytes by its path. Another process reads them, so that this one has known none."""
        code = ("import os,sys,pickle; t=sys.argv[1]; sys.stdout.buffer.write(pickle.dumps({os.path.relpath(p,t): open(p,'rb').read()"
                " for d,_,fs in os.walk(t) for f in fs if not os.path.islink(p:=os.path.join(d,f))}))")
        done = subprocess.run([sys.executable, "-S", "-c", code, self / under], capture_output=True, timeout=100)
        expect(done.returncode == 0, f"reading on {self.name} failed: {done.stderr[-200:]}")
        return pickle.loads(done.stdout)

    def in_sync(self, seconds=60):
        """Runs `vouch wait`, which may leave files held or quarantined."""
        done = self.vouch("wait", "--timeout", f"{seconds}s", check=False, timeout=seconds + 60)
        self.said = done.stderr
        return done.returncode in (0, 3)

    def wait(self, seconds=60):
        if not self.in_sync(seconds):
            expect(False, f"vouch wait failed on {self.name}: {self.said[-300:]} {str(self.status())[:500]}")

    def pause(self):
        self.vouch("pause")

    def resume(self):
        self.vouch("resume")
        given(until(lambda: self.status()["connected"], 30), f"{self.name} did not connect")

    def enrol(self, token, *more):
        self.vouch("enrol", token, "--mount", self.mount, *more)

    def start(self, **options):
        self.spawn("device", "--state", self.state, **options)
        is_up = until(lambda: not self.alive() or self.vouch("status", check=False, cwd="/").returncode == 0 and os.path.ismount(self.mount), 40)
        expect(is_up and self.alive(), f"{self.name} did not start: {self.tail()[-400:]}")
        return self

    def restart(self, how=signal.SIGTERM, meanwhile=lambda: None):
        self.stop(how)
        meanwhile()
        self.start()
        expect(until(lambda: os.path.isdir(self.shared), 30), f"{self.name} did not mount again")

    def shared_memory(self):
        """The names in /dev/shm that the running client has open."""
        held = Path(f"/proc/{self.pid}/maps").read_text() + " ".join(os.path.realpath(fd) for fd in Path(f"/proc/{self.pid}/fd").iterdir())
        return set(re.findall(r"/dev/shm/vouch-v1-\d+-[0-9a-f]{32}", held))


def settle(*devices, seconds=60):
    """Two rounds, so that each has what the others sent."""
    for device in devices * 2:
        device.wait(seconds)


def all_in_sync(*devices, seconds=60):
    """Like settle, but it goes on past a failure, and says whether there was none."""
    return all([device.in_sync(seconds) for device in devices * 2])
