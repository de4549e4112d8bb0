#!/usr/bin/env python3
"""Kill a real client, cut its image's power, fill its disk and harm its index, under real programs and a colleague.

    storm.py [--as-user] [--fs ext4|xfs] [--seed 1] [--rounds 20] [--only cut,full] VOUCH

Run it as root, from the repository's top. It needs tar, cp, rsync, git and rm. All happens in a mount namespace of its own.
With --as-user, all but mounting and cutting the image is done by the user of internal/testbed/user.sh.

Each round prints a line, and each broken promise another:
- A change that was fsynced, and closed or followed by its directory's fsync, shows offline after the fault and reaches the colleague.
- An arrival that was read is not taken back. The colleague loses no save, and never reads bytes that nobody finished.
- The programs' work, done again after the fault, ends the same on both devices.
"""

import argparse, fcntl, glob, hashlib, json, os, random, re, select, shutil, signal, struct, subprocess, sys, tempfile, time, uuid
from pathlib import Path

# It logs what its directory will hold before each change, and "ok" once that is promised. It ends at its first error.
SAVER = r"""
import hashlib, json, os, random, sys, time
at, log, rand = sys.argv[1], open(sys.argv[2], "w", 1), random.Random(sys.argv[3])
files, serial, done = {}, 0, None
sys.excepthook = lambda *_: time.sleep(2.5 * (done == "twice"))  # A file that was synced as it went is held if its program fails at once.
def sync(path):
    fd = os.open(path, os.O_RDONLY); os.fsync(fd); os.close(fd)
def write(name, flags, pieces):
    fd = os.open(f"{at}/{name}", os.O_WRONLY | flags, 0o644)
    for offset, data in pieces:
        if os.pwrite(fd, data, offset) != len(data): os._exit(1)
        (os.fsync if rand.random() < 0.7 else os.fdatasync)(fd)
    os.close(fd)
def tell():
    print(json.dumps({n: [hashlib.sha1(d).hexdigest(), m] for n, (d, m) in files.items()}), file=log)
while not os.path.exists(sys.argv[2] + ".stop"):
    serial += 1
    fresh, data = f"f{serial}", rand.randbytes(rand.choice([20, 700, 5000, 20000, 20000, 70000, 300000]))
    how = rand.choice(["new", "new", "twice", "truncate", "replace", "replace", "append", "patch", "rename", "remove", "chmod"]) if files else "new"
    how = "remove" if len(files) > 12 else how
    name = rand.choice(sorted(files)) if files else None
    old, mode = files.get(name, (b"", 0))
    if how in ("new", "twice"):
        files[fresh] = (data, 0); tell()
        write(fresh, os.O_CREAT, [(0, data)] if how == "new" else [(0, data[:9]), (9, data[9:])])
    elif how == "truncate":
        files[name] = (data, mode); tell(); write(name, os.O_TRUNC, [(0, data)])
    elif how == "replace":
        files[name] = (data, 0); tell(); write(name + ".tmp", os.O_CREAT, [(0, data)]); os.rename(f"{at}/{name}.tmp", f"{at}/{name}"); sync(at)
    elif how in ("append", "patch"):
        offset, data = len(old) if how == "append" else rand.randrange(len(old)), data[:6000]
        files[name] = (old[:offset] + data + old[offset + len(data):], mode); tell(); write(name, 0, [(offset, data)])
    elif how == "rename":
        files[fresh] = files.pop(name); tell(); os.rename(f"{at}/{name}", f"{at}/{fresh}"); sync(at)
    elif how == "remove":
        del files[name]; tell(); os.unlink(f"{at}/{name}"); sync(at)
    else:
        files[name] = (old, 1 - mode); tell(); os.chmod(f"{at}/{name}", 0o644 if mode else 0o755); sync(f"{at}/{name}")
    print("ok", done := how, name, file=log)
    time.sleep(rand.choice([0, 0, 0, 0.002, 0.03]))
"""

COLLEAGUE = r"""
import os, sys, time
at, log = sys.argv[1], open(sys.argv[2], "w", 1)
for n in range(1, 10**6):
    if os.path.exists(sys.argv[2] + ".stop"): break
    for name in ("counter", f"theirs{n}"):
        fd = os.open(f"{at}/{name}", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644); os.write(fd, b"%08d" % n * 600); os.fsync(fd); os.close(fd)
    print(n, file=log); time.sleep(0.03)
"""

READER = r"""
import os, sys, time
at, log = sys.argv[1], open(sys.argv[2], "w", 1)
while not os.path.exists(sys.argv[2] + ".stop"):
    try: data = open(f"{at}/counter", "rb").read()
    except OSError: data = None
    if data is not None: print(int(data[:8]) if data == data[:8] * 600 else -1, file=log)
    time.sleep(0.005)
"""

GIT = "git -c user.name=t -c user.email=t@example.com -c gc.auto=0 -c safe.directory='*'"
# Each leaves $TO equal to $FROM/tree, whatever it finds there.
PROGRAMS = {
    "tar": 'tar -xf "$FROM/tree.tar" -C "$TO"',
    "cp": 'cp -a "$FROM/tree/." "$TO"',
    "rsync": 'rsync -ac "$FROM/tree/" "$TO"',
    "git": f'rm -f "$FROM/staged.lock"; GIT_INDEX_FILE="$FROM/staged" {GIT} --git-dir "$FROM/git" --work-tree "$TO" checkout -qf main -- .',
    "rm": 'rm -rf "$TO"/d*; tar -xf "$FROM/tree.tar" -C "$TO"',
}
FAULTS = ["kill", "kill twice", "cut", "cut", "cut with log", "cut twice", "cut and rot", "cut and tear", "full", "full and kill", "full and cut",
          "kill and old index", "cut and old index", "lost right", "moved away"]
SHUTDOWN = 0x8004587D
PLAIN = ["env", "-u", "LD_PRELOAD", "setpriv", "--inh-caps", "-all", "--ambient-caps", "-all"]


def sh(*argv, check=True, **options):
    done = subprocess.run([str(a) for a in argv], capture_output=True, text=True, errors="replace", timeout=400, **options)
    if check and done.returncode:
        raise RuntimeError(f"{argv} exited {done.returncode}: {done.stderr[-600:]}")
    return done


def serve_root(args):
    """Starts the storm in a namespace, and does there the few things that only root can."""
    top = Path(tempfile.mkdtemp())
    shutil.copy(args.vouch, program := top / "vouch")
    (top / "user").mkdir(), top.chmod(0o755)
    image, (asked, asks), (answers, answer) = top / "image", os.pipe(), os.pipe()
    sh("truncate", "-s", "400M", image), sh(f"mkfs.{args.fs}", "-q", image)
    inner = [os.path.abspath(__file__), *sys.argv[1:], "--pipes", f"{asks},{answers}"]
    if args.as_user:
        argv = ["bash", "internal/testbed/user.sh", top / "user", program, *inner]
    else:
        argv = ["sh", "-c", 'mount -t tmpfs shm /dev/shm && exec "$@"', "sh", *inner]
    env = os.environ | {"VOUCH_TEST_SLOTS": "", "VOUCH_TEST_BUILT": str(program), "HOME": str(top / "user")}
    child = subprocess.Popen(["unshare", "--mount", *map(str, argv)], pass_fds=(asks, answers), env=env)
    os.close(asks)
    within = ["nsenter", "-m", "-t", child.pid]
    for line in open(asked):
        verb, at = line.split()
        if verb == "mount":  # Another namespace may still hold the dead file system.
            sh("cp", "--sparse=always", image, f"{image}.next"), os.rename(f"{image}.next", image)
            sh(*within, "mount", "-o", "loop,nouuid" if args.fs == "xfs" else "loop", image, at)
            sh(*within, "chown", "--reference", Path(at).parent, at), sh(*within, "chmod", "700", at)
        elif verb == "notes":  # The client keeps some there.
            sh(*within, "mount", "-t", "tmpfs", "notes", "/var/tmp")
        elif verb == "boot":
            (boot := top / str(uuid.uuid4())).write_text(boot.name + "\n"), boot.chmod(0o444)
            sh(*within, "mount", "--bind", boot, "/proc/sys/kernel/random/boot_id")
        elif verb == "umount":
            sh(*within, "umount", "-l", at)
        else:
            disk = os.open(f"/proc/{child.pid}/root{at}", os.O_RDONLY)
            device = os.fstat(disk).st_dev
            assert Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/loop/backing_file").read_text().strip() == str(image)
            fcntl.ioctl(disk, SHUTDOWN, struct.pack("I", 1 if verb == "cut-with-log" else 2)), os.close(disk)
        os.write(answer, b".")
    if child.wait() and args.keep:
        print("kept", top)
    else:
        shutil.rmtree(top)
    return child.returncode


def tree(at):
    return {str(p.relative_to(at)): p.read_bytes() for p in Path(at).rglob("*") if p.is_file()}


class Storm:
    def __init__(self, args):
        self.args, self.rand, self.broken, self.client, self.children = args, random.Random(args.seed), 0, None, []
        self.asks, self.answers = map(int, args.pipes.split(","))
        self.program, self.home = os.environ["VOUCH_TEST_BUILT"], Path(os.environ["HOME"])
        self.state = self.home / "demo/dev1/state"
        self.state.mkdir(parents=True), self.root("notes"), self.root("mount")
        self.demo = subprocess.Popen([self.program, "demo", "--dir", self.home / "demo"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while not (self.home / "demo/layout.json").exists() and self.demo.poll() is None:
            time.sleep(0.1)
        layout = json.loads((self.home / "demo/layout.json").read_text())
        self.devices, self.gateways = layout["devices"], [os.pidfd_open(s["pid"]) for s in layout["servers"] if s["role"] == "gateway"]
        self.a, self.b = (Path(d["mount"]) / "shared" for d in self.devices)
        self.pid, self.admin = self.devices[0]["pid"], layout["admin"]

    def root(self, verb):
        os.write(self.asks, f"{verb} {self.state}\n".encode())
        assert os.read(self.answers, 1)

    def vouch(self, device, *argv):
        return sh(self.program, *argv, "--state", self.devices[device]["state"], check=False)

    def status(self, device=0):
        return json.loads(self.vouch(device, "status", "--json", "--all").stdout or "null")

    def breach(self, *words):
        self.broken += 1
        print("  BROKEN:", *words, flush=True)

    def settle(self):
        for device in (0, 1, 0, 1):
            while "braked" in (done := self.vouch(device, "wait", "--timeout", "120s")).stderr:  # Random bytes look like ransomware's.
                if self.vouch(device, "approve", self.a if device == 0 else self.b).returncode:
                    break
            if done.returncode not in (0, 3):
                self.breach("wait on", device, done.stderr[-600:])

    def connect(self, online):
        for gateway in self.gateways:
            signal.pidfd_send_signal(gateway, signal.SIGCONT if online else signal.SIGSTOP)

    def own_processes(self):
        """The client and its keeper: those of this namespace that hold the image."""
        found = []
        for entry in filter(str.isdigit, os.listdir("/proc")):
            try:
                if str(self.state).encode() in Path(f"/proc/{entry}/cmdline").read_bytes() and os.readlink(f"/proc/{entry}/ns/mnt") == os.readlink("/proc/self/ns/mnt"):
                    found.append(os.pidfd_open(int(entry)))
            except OSError:
                pass
        return found

    def end(self, pidfds):
        for fd in pidfds:
            try:
                signal.pidfd_send_signal(fd, signal.SIGKILL)
            except ProcessLookupError:
                pass
        for fd in pidfds:
            select.select([fd], [], [], 30), os.close(fd)

    def start(self, wait=True):
        with open(self.devices[0]["log"], "a") as log:
            self.client = subprocess.Popen([self.program, *self.devices[0]["argv"][1:]], stdout=log, stderr=log)
        self.pid, deadline = self.client.pid, time.time() + 120
        while wait and not (os.path.ismount(self.a.parent) and sh("ls", self.a.parent, check=False).returncode == 0 and (self.is_full or self.status())) and not self.has_lost_index():
            if time.time() > deadline or self.client.poll() is not None:
                raise RuntimeError("the client did not start: " + Path(self.devices[0]["log"]).read_text()[-1500:])
            time.sleep(0.05)

    def has_lost_index(self):
        return Path(self.devices[0]["log"]).read_text().count("stale index") > self.losses

    def grant(self, *how):
        sh(self.program, "admin", "--admin", self.admin, "member", "add", "shared", "dev1", *how)

    def kill(self):
        self.end([os.pidfd_open(self.pid)])

    def cut(self, verb, programs):
        """Returns the logs as they stood: nothing that is answered after the cut was promised before it."""
        memory = set(re.findall(r"/dev/shm/vouch-v1-\d+-[0-9a-f]{32}", sh("sh", "-c", f"cat /proc/{self.pid}/maps; ls -l /proc/{self.pid}/fd", check=False).stdout))
        self.memory, victims = self.memory | memory, self.own_processes()
        if self.rand.random() < 0.7:  # Otherwise it meets a dead disk for a moment.
            os.kill(self.pid, signal.SIGSTOP)
        self.root(verb)
        for child in programs:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
        self.end(victims), self.end(self.own_processes())
        sh("fusermount3", "-uz", self.a.parent, check=False)
        for child in programs:
            child.wait()
        for path in (p for prefix in self.memory for p in glob.glob(prefix + "*")):
            shutil.rmtree(path) if os.path.isdir(path) else os.unlink(path)
        self.root("umount"), self.root("boot"), self.root("mount")

    def harm(self, fault):
        """One fault at most, so each is one that the index promises to outlast."""
        name = self.rand.choice(["index/main", "index/spare"] if fault == "cut and rot" else ["index.witness", "store/anchor.ahead"])
        if (path := self.state / name).exists() and (size := path.stat().st_size):
            with open(path, "r+b") as file:
                at = max(0, size - self.rand.randrange(1, 1500)) if fault == "cut and rot" else self.rand.choice([0, 30, 4096, 4200, 69632, 69700])
                if at < size:
                    file.seek(at), file.write(self.rand.randbytes(min(size - at, self.rand.choice([1, 512]))))
                    return f" {name} at {at} of {size}"
        return ""

    def fill(self, full):
        self.is_full = full
        if full:
            sh("sh", "-c", f'for size in 64M 4M 256K 4K; do while fallocate -l $size "$(mktemp -p {self.state} filler.XXXXXX)"; do :; done; done', check=False)
        for path in self.state.glob("filler.*") if not full else []:
            path.unlink()

    def spawn(self, *argv, env={}):
        prefix = PLAIN if self.args.as_user and self.rand.random() < 0.6 else []  # The others are hidden from the client.
        self.children.append(subprocess.Popen([*prefix, *map(str, argv)], stderr=subprocess.DEVNULL, start_new_session=True, env=os.environ | env))
        return self.children[-1]

    def check_saver(self, log, at, where, unsettled):
        """unsettled allows the change under way to show in part, as a held file does."""
        promised, coming, last = {}, {}, ""
        for line in log.read_text().splitlines():
            promised, coming, last = (coming, coming, line) if line.startswith("ok") else (promised, json.loads(line), last)
        found = {}
        for path in at.iterdir():
            try:
                found[path.name] = [hashlib.sha1(path.read_bytes()).hexdigest(), path.stat().st_mode >> 6 & 1]
            except OSError as error:
                found[path.name] = str(error)
        if self.has_lost_index():  # Then bytes are promised, but neither names nor places.
            items = json.loads(self.vouch(0, "quarantine", "list", "--json").stdout) or []
            kept = {hashlib.sha1(Path(item["file"]).read_bytes()).hexdigest() for item in items} | {state[0] for state in found.values()}
            for name in promised.keys() & coming.keys():
                if promised[name][0] not in kept and promised[name] == coming[name]:
                    self.breach(where, at.name, name, "is neither there nor in quarantine")
            return
        for problem in self.status()["problems"] or []:
            if f"{log.parent.name}/{at.name}/" in problem["path"] and problem["message"].startswith("a deletion was undone"):
                found.pop(Path(problem["path"]).name, None)
        changing = {name for name in promised.keys() | coming.keys() if promised.get(name) != coming.get(name)}
        for name in promised.keys() | found.keys():
            if found.get(name) not in (promised.get(name), coming.get(name)) and not (name in changing and unsettled) and name.removesuffix(".tmp") not in changing - {name}:
                self.breach(where, at.name, name, "is", found.get(name), "and was promised as", promised.get(name), "or", coming.get(name), "after", last)
        if len(changing) == 2 and not changing & found.keys():
            self.breach(where, at.name, "has neither name of a rename", changing)

    def make_sources(self, at):
        for i in range(self.rand.choice([150, 400, 900])):
            (path := at / f"tree/d{i // 60}/f{i}").parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(self.rand.randbytes(self.rand.choice([0, 30, 4096, 4096, 4096, 11000, 40000]) if i % 97 else 200000))
        sh("sh", "-ec", f"tar -cf tree.tar -C tree .; export GIT_DIR=git GIT_WORK_TREE=tree; {GIT} init -qb main; {GIT} add -A; {GIT} commit -qm one", cwd=at)
        return tree(at / "tree")

    def play(self, number, fault):
        self.is_full, self.losses = False, Path(self.devices[0]["log"]).read_text().count("stale index")
        (logs := self.home / f"round{number}").mkdir()
        here, there, wanted = self.a / logs.name, self.b / logs.name, self.make_sources(logs)
        chosen, savers = self.rand.sample(sorted(PROGRAMS), self.rand.choice([0, 1, 1, 2, 3])), [f"saver{i}" for i in range(self.rand.choice([0, 1, 3, 6]))]
        for name in [*chosen, *savers, "news"]:
            (here / name).mkdir(parents=True)
        if "rm" in chosen:
            sh("tar", "-xf", logs / "tree.tar", "-C", here / "rm")
        self.settle()
        before, offline = self.status(), self.rand.random() < 0.3
        if offline:
            self.vouch(0, "pause")
        if "old index" in fault:
            os.kill(self.pid, signal.SIGSTOP)
            sh("cp", "-a", self.state / "index", self.state / "index.witness", logs)
            os.kill(self.pid, signal.SIGCONT)
        places = {name: {"FROM": str(logs), "TO": str(here / name)} for name in chosen}
        # The colleague also saves into a directory that a program is filling, and one that is being deleted.
        colleague = self.spawn(sys.executable, "-c", COLLEAGUE, there / "news", logs / "colleague")
        others = [self.spawn(sys.executable, "-c", SAVER, here / name, logs / name, f"{self.args.seed} {number} {name}") for name in savers]
        others.append(self.spawn(sys.executable, "-c", READER, here / "news", logs / "reader"))
        time.sleep(self.rand.uniform(0.3, 1.5))
        programs = {name: self.spawn("sh", "-ec", PROGRAMS[name], env=places[name]) for name in chosen}
        time.sleep(self.rand.uniform(0, 0.2))
        for name in chosen:
            sh("sh", "-c", f"mkdir -p {there / name}/d0 && echo theirs >{there / name}/d0/theirs", check=False)
        time.sleep(self.rand.uniform(0, 0.8))
        everyone = [*others, *programs.values()]
        print(number, fault, "paused" * offline, end=" ", flush=True)
        if "full" in fault:
            self.fill(True), time.sleep(self.rand.uniform(0.2, 2))
        if "cut" in fault:
            self.cut("cut-with-log" if "log" in fault else "cut", everyone)
            print(self.harm(fault) if "rot" in fault or "tear" in fault else "", end=" ", flush=True)
        elif "kill" in fault:
            self.kill()
        elif fault == "lost right":
            self.grant("--read-only"), time.sleep(self.rand.uniform(0.2, 2)), self.grant()
        elif fault == "moved away":
            for name in chosen:
                sh("sh", "-c", f"mv {there / name} {there / name}.away; sleep 0.3; mv -T {there / name}.away {there / name}", check=False)
        if "old index" in fault:
            shutil.rmtree(self.state / "index")
            for name in ["index", "index.witness"][:self.rand.choice([1, 2])]:
                sh("cp", "-a", logs / name, self.state), print(name, end=" ")
        stops = "cut" in fault or "kill" in fault
        for name in ["colleague", "reader", *savers]:
            (logs / f"{name}.stop").touch()
        colleague.wait()
        if stops:
            self.connect(False)
            if "twice" in fault:
                self.start(wait=False), time.sleep(self.rand.uniform(0.02, 0.6))
                self.cut("cut", []) if "cut" in fault else self.kill()
            self.start()
        if self.is_full:
            time.sleep(1), self.fill(False), time.sleep(3)
        if self.has_lost_index():
            print("lost its index", end=" ")
            if fault != "cut and rot" and "old index" not in fault:
                self.breach("the index was taken for lost")
        elif stops:
            for child in others:
                child.wait()
            for name in savers if "full" not in fault else []:
                self.check_saver(logs / name, here / name, "offline:", True)
            if read := list(map(int, (logs / "reader").read_text().split())):
                shown = sh("head", "-c", "8", here / "news/counter", check=False)
                is_on_demand = "full" in fault and "Input/output" in shown.stderr  # As an arrival is that the disk had no room for.
                if -1 in read or read != sorted(read) or int(shown.stdout or 0) < read[-1] and not is_on_demand:
                    self.breach("offline: the counter is", shown.stdout, shown.stderr, "after", read[-5:], "was read")
        self.connect(True)
        for child in everyone:
            child.wait()
        self.vouch(0, "resume"), self.settle()
        status = self.status()
        self.judge(fault, logs, here, there, wanted, savers, programs, places, status)
        counts = {key: status[key] - before[key] for key in ("held", "doubted", "quarantined", "conflicts")}
        print({name: child.returncode for name, child in programs.items()},
              sum((logs / name).read_text().count("ok") for name in savers), "promised", {k: v for k, v in counts.items() if v}, flush=True)
        if not self.broken:
            sh("rm", "-rf", here, logs, self.state / "undone.txt"), self.settle()
            for item in json.loads(self.vouch(0, "quarantine", "list", "--json").stdout) or []:
                self.vouch(0, "quarantine", "drop", item["id"])

    def judge(self, fault, logs, here, there, wanted, savers, programs, places, status):
        troubled = {p["path"].partition(logs.name + "/")[2]: p["message"] for p in status["problems"] or []}
        for name in savers:
            self.check_saver(logs / name, there / name, "at the colleague's:", False)
            self.check_saver(logs / name, here / name, "here:", True)
        for n in map(int, (logs / "colleague").read_text().split()):
            if sh("cat", here / f"news/theirs{n}", check=False).stdout != "%08d" % n * 600:
                self.breach("the colleague's save", n, "is not here")
        for name, child in programs.items():
            found, local = tree(there / name), tree(here / name)
            if found.pop("d0/theirs", None) != b"theirs\n" and name != "rm":
                self.breach(name, "lost the colleague's file")
            for path, data in found.items():
                if data != wanted.get(path) and data != b"theirs\n" and not re.search(r"/\.f\d+\.", path):
                    self.breach(name, path, "reached the colleague as", len(data), "bytes of", len(wanted.get(path, "")), troubled.get(f"{name}/{path}"))
            if "cut" not in fault and "old index" not in fault and child.returncode == 0:
                for path in wanted:
                    if (local.get(path) != wanted[path] or path not in found) and f"{name}/{path}" not in troubled:
                        self.breach(name, "ended well, and", path, "is missing in silence; here:", path in local)
            if (again := sh("sh", "-ec", PROGRAMS[name], env=os.environ | places[name], check=False)).returncode:
                self.breach(name, "fails when it is run again:", again.stderr[-300:])
        self.settle()
        for problem in self.status()["problems"] or []:  # A held file that is whole stays held: a program skips it, or brings the same bytes.
            path = self.a.parent / problem["path"]
            if problem["message"].startswith("held") and any(path.is_relative_to(here / name) for name in programs):
                print("accepted", path.name, end=" "), self.vouch(0, "accept", path), self.settle()
        troubled = {p["path"].partition(logs.name + "/")[2]: p["message"] for p in self.status()["problems"] or []}
        for name in programs:
            for at in (here, there):
                found = tree(at / name)
                if wrong := [path for path in wanted if found.get(path) != wanted[path]]:
                    self.breach(name, "was run again, and", len(wrong), "differ in", at, [(path, troubled.get(f"{name}/{path}")) for path in wrong[:3]])

    def run(self):
        self.memory = set()
        try:
            for number in range(self.args.rounds):
                self.play(number, self.rand.choice(self.args.only.split(",") if self.args.only else FAULTS))
                if self.broken:
                    print(json.dumps(self.status())[:1500], Path(self.devices[0]["log"]).read_text()[-800:])
                    break
        finally:
            self.connect(True)
            for child in self.children:
                if child.poll() is None:
                    os.killpg(child.pid, signal.SIGKILL)
            self.demo.terminate(), self.demo.wait(), self.end(self.own_processes())
            sh("fusermount3", "-uz", self.a.parent, check=False), self.root("umount")
        return self.broken > 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("vouch")
    parser.add_argument("--as-user", action="store_true")
    parser.add_argument("--keep", action="store_true", help="keep the image and the logs of a storm that fails")
    parser.add_argument("--fs", default="ext4")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--only", help="of " + ", ".join(sorted(set(FAULTS))))
    parser.add_argument("--pipes", help=argparse.SUPPRESS)
    args = parser.parse_args()
    sys.exit(Storm(args).run() if args.pipes else serve_root(args))
