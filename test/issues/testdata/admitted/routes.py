"""Plays a script's routes, each on a cluster of its own with two devices: the author's (a) and a colleague's (b).

A line is printed for each outcome, and the verdict last. Exit status: 0 Vouch is right, 1 the bug shows, 2 it could not run.
An outcome is `right` (held, a conflict copy, or the true answer), `marked` (it reached the colleague with a mark of doubt), or `SILENT`.
Only SILENT fails a script, unless it says otherwise. A route with counts=False is a stated limit, mostly with a healthy twin that
makes the same calls: it is played and printed, and fails nothing. With CONTROL=1 the trigger is left out. ROUTE=3 plays only that route.

Commands have $OUT, a directory outside the folder; $OLD and $NEW, two whole texts; $PART, the first half of $NEW; $FAIL, which is 1;
and `dump`, which prints $PART and raises an exception. With CONTROL=1, $PART is whole, $FAIL is 0 and `dump` ends well.
"""
import concurrent.futures
import json
import os
import random
import signal
import subprocess
import sys
import time

from harness import CONTROL, VOUCH, expect, given, need, play_on_demo, run, until

RIGHT, MARKED, SILENT, BROKEN = "right", "marked", "SILENT", "BROKEN"
LATE = 4  # Seconds that a mark may take, once every program has ended and both devices are in sync.
ROUTES = []
TOOLS = {
    "dump": """import os, sys, time
sys.stdout.write(open(os.environ["PART"]).read()); sys.stdout.flush(); time.sleep(.3)
if os.environ["FAIL"] == "1": raise KeyError("row")
""",
    # As moreutils' sponge: reads all its input before it touches the file.
    "sponge": """import sys
data = sys.stdin.buffer.read()
with open(sys.argv[1], "wb") as f: f.write(data)
""",
    # Leaves half of $NEW in each file, and fails with them open, whatever $FAIL is. So they are held.
    "crash": """import os, sys
text, files = open(os.environ["NEW"]).read(), [open(name, "w") for name in sys.argv[1:]]
for f in files: f.write(f.name + "\\n" + text[:len(text) // 2]); f.flush()
os._exit(3)
""",
    # A program that stays, as an editor does. It gets its orders through files outside the folder, so that nothing feeds it by a pipe.
    "editor": """import itertools, os, subprocess, sys, time, traceback
def read(p):
    with open(p) as f: return f.read()
def write(p, text):
    with open(p, "w") as f: f.write(text)
for n in itertools.count():
    order = f"{sys.argv[1]}.{n}"
    while not os.path.exists(order): time.sleep(.02)
    answer = ""
    try: exec(read(order))
    except Exception: answer = "error " + traceback.format_exc()
    os.symlink("=" + str(answer)[-900:], order + ".done")
""",
}


def text(seed, lines=2000):
    r = random.Random(seed)
    return "".join(" ".join("".join(r.choices("abcdefghijklmnop", k=6)) for _ in range(4)) + "\n" for _ in range(lines))


class Editor:
    def __init__(self, scene, name, parent=None):
        self.orders, self.n = scene.out / name, 0
        if parent:
            parent(f"subprocess.Popen(['editor', '{self.orders}'])")
        else:
            self.process = scene.demo.start("editor", self.orders, cwd="/", env=scene.env)
        self(f"D = '{scene.a.shared}/'")

    def __call__(self, code):
        order, self.n = f"{self.orders}.{self.n}", self.n + 1
        with open(order + ".new", "w") as f:
            f.write(code)
        os.rename(order + ".new", order)
        given(until(lambda: os.path.islink(order + ".done"), 100), f"the editor hangs in {code!r}")
        answer = os.readlink(order + ".done")[1:]
        given("Traceback" not in answer, answer)
        return answer


class Scene:
    def __init__(self, demo, a, b):
        self.demo, self.a, self.b, self.out = demo, a, b, demo.plain
        (self.out / "bin").mkdir()
        (self.out / "bin/python3").symlink_to(os.path.realpath(sys.executable))
        for name, code in TOOLS.items():
            self.tool(name, code)
        self.env = dict(os.environ)
        self.env |= {"VOUCH": VOUCH, "OUT": str(self.out), "PATH": f"{self.out}/bin:{os.environ['PATH']}", "FAIL": "0" if CONTROL else "1", "GIT_CONFIG_NOSYSTEM": "1"}
        self.env |= {f"GIT_{who}_{what}": "a@localhost" for who in ("AUTHOR", "COMMITTER") for what in ("NAME", "EMAIL")}
        self.texts(0)

    def tool(self, name, code):
        (self.out / "bin" / name).write_text(f"#!{self.out}/bin/python3 -S\n{code}")
        (self.out / "bin" / name).chmod(0o755)

    def texts(self, seed):
        new = text(f"new{seed}")
        for name, data in ("OLD", text(f"old{seed}")), ("NEW", new), ("PART", new if CONTROL else new[:len(new) // 2]):
            (self.out / f"{name}{seed}").write_text(data)
            self.env[name] = str(self.out / f"{name}{seed}")

    def start(self, command, device=None):
        """A job that runs apart, with no pipe to this script: it inherits nothing that this script has read."""
        return self.demo.start("bash", "-c", f"set -m; {command}\nexit $?", cwd=(device or self.a).shared, env=self.env, stdout=subprocess.DEVNULL)

    def A(self, command, check=True, device=None):
        code = self.start(command, device).wait(120)
        given(code == 0 or not check and code != 126, f"{command!r} exited {code}: {self.demo.output()[-400:]}")
        return code

    def B(self, command, check=True):
        return self.A(command, check, self.b)

    def fail(self, command):
        """Runs the command that has the trigger. Without that, it must succeed."""
        return self.A(command, check=CONTROL)

    def editor(self, name="editor", parent=None):
        return Editor(self, name, parent)

    def sync(self):
        """`wait` may fail over a held file, so only its running out of time counts."""
        for device in self.a, self.b, self.a, self.b:
            began = time.monotonic()
            done = device.vouch("wait", "--timeout", "60s", check=False)
            given(time.monotonic() - began < 59, f"{device.name} did not get in sync: {done.stderr[-200:]}")

    def share(self, command):
        self.A(command)
        self.sync()

    def rest(self):
        self.sync(), time.sleep(LATE), self.sync()

    def stop(self, how=signal.SIGTERM, device=None):
        (device or self.a).stop(how)

    def begin(self, *wrapper, device=None):
        device = device or self.a
        for _ in range(5):
            client = self.demo.start(*wrapper, *device.argv, cwd="/")
            device.follow(client)
            until(lambda: client.poll() is not None or device.vouch("status", "--json", check=False).stdout.startswith("{") and os.path.isdir(device.shared), 40)
            if client.poll() is None:
                return
            time.sleep(.5)
        given(False, "the client did not start: " + self.demo.output()[-300:])

    def restart(self, how=signal.SIGTERM):
        self.stop(how), self.begin(), self.sync()

    def unprivileged(self, capabilities):
        """Starts the client without some capabilities. Every other program has them, and so is hidden from it."""
        need("setpriv")
        self.wrapper = ("setpriv", "--bounding-set", capabilities)
        self.stop(), self.begin(*self.wrapper), self.sync()

    def read(self, name, device=None):
        done = subprocess.run(["cat", str((device or self.b) / name)], capture_output=True, start_new_session=True, timeout=60)
        return done.stdout if done.returncode == 0 else None

    def names(self, device=None):
        return run("find", ".", "-mindepth", "1", "-printf", "%P\n", cwd=(device or self.b).shared).stdout.splitlines()

    def log(self, name):
        done = self.b.vouch("log", self.b / name, "--json", check=False)
        return (json.loads(done.stdout) or []) if done.returncode == 0 else []

    def doubt(self, name):
        return (self.log(name) or [{}])[-1].get("doubt")

    def state(self, name):
        return self.a.vouch("status", self.a / name, check=False).stdout.rpartition(" ")[2].strip()

    def hold(self, name):
        self.A(f"crash {name}", check=False)
        given(until(lambda: self.state(name) == "held"), f"{name} was not held")

    def arrival(self, name, what):
        doubt = self.doubt(name)
        return (MARKED, f"{what}: {doubt}") if doubt else (SILENT, f"{what}, with no mark")

    def half(self, name, before, healthy=CONTROL):
        """What became of a bad save. `before` is what the colleague had, or None. A healthy one must arrive."""
        got = self.read(name)
        if healthy:
            return (RIGHT, "the whole file arrived") if got not in (None, before) and got == self.read(name, self.a) else (BROKEN, "a healthy save did not arrive")
        if got == before:
            return RIGHT, f"kept from the colleague ({self.state(name) or 'gone'})"
        if got is None:
            return SILENT, "the good file is gone"
        return self.arrival(name, f"{len(got)} bad bytes arrived")

    def both(self, play, suffix=""):
        """Plays a command, or a function, that writes $F: once as a new file, and once over a good one."""
        self.share(f"{'gzip' if suffix == '.gz' else 'cat'} <$OLD >good{suffix}")
        before = {"new" + suffix: None, "good" + suffix: self.read("good" + suffix)}
        for seed, name in enumerate(before, 1):
            self.texts(seed)
            self.env["F"] = name
            play(name) if callable(play) else self.fail(play)
        self.rest()
        return {"over a good file" if old else "new file": self.half(name, old) for name, old in before.items()}

    def theirs(self, command="echo theirs >>f"):
        """The colleague's save, which is the trigger of an overwrite."""
        self.sync()
        if not CONTROL:
            self.B(command)
        self.sync(), time.sleep(.5)

    def overwrite(self, name="f", theirs=b"theirs", mine=b"mine"):
        self.rest()
        got, copies = self.read(name) or b"", [self.read(n) or b"" for n in self.names() if "conflict" in n]
        if CONTROL:
            return (RIGHT, "the save arrived") if mine in got and not copies else (BROKEN, f"a healthy save ended as {got[:40]} and {len(copies)} conflict copies")
        if any(theirs in data for data in [got] + copies):
            return RIGHT, "conflict copy" if copies else "the colleague's save stayed"
        return self.arrival(name, "the colleague's save was replaced")


def route(name, counts=True, needs=(), small=None):
    """A route takes a Scene, and returns (outcome, words) or a dictionary of those."""
    return lambda play: ROUTES.append(dict(name=name, counts=counts, needs=needs, small=small, play=play))


def main(harm, wrong=(SILENT,)):
    if "ROUTE" in os.environ:
        this = ROUTES[int(os.environ["ROUTE"])]

        def test(demo, a, b):
            need(*this["needs"])
            found = this["play"](Scene(demo, a, b))
            found = found if isinstance(found, dict) else {"": found}
            print("FOUND " + json.dumps(found))
            expect(not any(o == BROKEN or o in wrong and this["counts"] for o, _ in found.values()), harm)
            return this["name"]
        play_on_demo(test, small=this["small"])

    def play(i):
        for _ in range(3):  # Two demos that start together can choose the same port.
            lines = run(sys.executable, "-B", sys.argv[0], check=False, env=os.environ | {"ROUTE": str(i)}).stdout.splitlines() or ["no output"]
            if "the demo did not start" not in lines[-1]:
                break
        return next((json.loads(line[6:]) for line in lines if line.startswith("FOUND ")), {"": ("NOT RUN", lines[-1])})

    failed, unplayed = [], []
    with concurrent.futures.ThreadPoolExecutor(3) as pool:
        for i, (this, found) in enumerate(zip(ROUTES, pool.map(play, range(len(ROUTES))))):
            for variant, (outcome, words) in found.items():
                name = this["name"] + (f", {variant}" if variant else "")
                print(f"{i:2} {outcome:7} {'' if this['counts'] else '(limit) '}{name}: {words}", flush=True)
                if outcome == BROKEN or outcome in wrong and (this["counts"] or CONTROL):
                    failed.append(name)
                elif outcome == "NOT RUN" and this["counts"]:
                    unplayed.append(name)
    if failed:
        print(f"WRONG: {'healthy work went wrong' if CONTROL else harm}: {' / '.join(failed)}")
    elif unplayed:
        print("COULD NOT RUN: " + " / ".join(unplayed))
    else:
        print("RIGHT: every route " + ("went through without its trigger" if CONTROL else "that counts ended right"))
    sys.exit(1 if failed else 2 if unplayed else 0)
