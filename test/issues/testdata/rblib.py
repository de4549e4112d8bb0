"""A private cluster made as docs/deploy.md says, for the operator's scripts. Binary: $VOUCH."""
import contextlib, ctypes, datetime, http.cookiejar, urllib.parse, hashlib, json, os, random, re, shutil, signal, stat, subprocess, sys, tempfile, time, traceback, urllib.request

VOUCH = os.environ.get("VOUCH")
OLD = os.environ.get("VOUCH_V5")
CONTROL = os.environ.get("CONTROL") == "1"
_http = urllib.request.build_opener(urllib.request.ProxyHandler({}))
_libc = ctypes.CDLL(None)
T0 = time.monotonic()


class Trouble(Exception):
    """The script could not set its scene."""


def say(*a):
    print(f"[{time.monotonic() - T0:5.1f}]", *a, flush=True)


def until(test, limit, step=0.1):
    t = time.monotonic()
    while True:
        with contextlib.suppress(OSError):
            if test():
                return True
        if time.monotonic() - t > limit:
            return False
        time.sleep(step)


def need(ok, what):
    if not ok:
        raise Trouble(what)


def put(path, data):
    """Saves a file, with fsync, from a program of its own."""
    os.makedirs(os.path.dirname(path), exist_ok=True)
    subprocess.run(["dd", "of=" + path, "bs=1M", "conv=fsync", "status=none"], input=data if isinstance(data, bytes) else data.encode(), check=True)


def sh(script, cwd="/"):
    return subprocess.run(["sh", "-c", script], cwd=cwd, capture_output=True, text=True)


def tree(root):
    """Path -> short description, read by a program of its own."""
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
    return json.loads(subprocess.run([sys.executable, "-c", code, root], capture_output=True, timeout=200).stdout)


def brief(b):
    return b.decode("latin1") if len(b) <= 60 else f"{len(b)}:{hashlib.md5(b).hexdigest()}"


class Proc:
    proc, before = None, ()  # before: a command that ends by running its arguments.

    def spawn(self, *argv):
        with open(self.log, "ab") as log:
            self.proc = subprocess.Popen([*self.before, self.binary, *argv], stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/",
                                         env=dict(os.environ, GOMAXPROCS=os.environ.get("GOMAXPROCS", "2")), preexec_fn=lambda: _libc.prctl(1, 9))

    def alive(self):
        return self.proc is not None and self.proc.poll() is None

    def stop(self, sig=signal.SIGTERM):
        if self.alive():
            self.proc.send_signal(sig)
            try:
                self.proc.wait(30)
            except subprocess.TimeoutExpired:
                self.proc.kill()
                self.proc.wait(30)

    def kill(self):
        self.stop(signal.SIGKILL)

    def tail(self, n=10):
        return "".join(open(self.log, errors="replace").readlines()[-n:])


class Server(Proc):
    def __init__(self, world, name, role, home, port, binary):
        self.name, self.role, self.home, self.port, self.binary, self.host = name, role, home, port, binary, world.host
        self.address, self.http, self.log, self.data = f"{self.host}:{port}", f"{self.host}:{port + 1}", home + ".log", home + "/data"
        world.procs.append(self)

    def start(self):
        self.spawn("server", "--config", self.home + "/server.toml")
        return self

    def why(self):
        try:
            return _http.open(f"http://{self.http}/ready", timeout=3).status
        except urllib.error.HTTPError as e:
            return e.read().decode().strip()
        except OSError as e:
            return str(e)

    def ready(self, limit=60):
        return until(lambda: self.why() == 200, limit)

    def wipe(self):
        shutil.rmtree(self.data, ignore_errors=True)


class Device(Proc):
    def __init__(self, world, name, binary, home=None):
        home = f"{world.root}/{home or name}"
        self.name, self.binary, self.state, self.mount, self.log, self.shm = name, binary, home + "/state", home + "/mount", home + ".log", set()
        self.shared = self.mount + "/shared"
        world.procs.append(self)

    def cmd(self, *a, limit=200, input=None):
        return subprocess.run([self.binary, *map(str, a), "--state", self.state], capture_output=True, text=True, errors="replace", timeout=limit, cwd="/", input=input)

    def enrol(self, token, *more):
        r = self.cmd("enrol", token, "--mount", self.mount, *more)
        need(r.returncode == 0, "enrol: " + r.stderr)

    def start(self):
        self.spawn("device", "--state", self.state)
        need(until(lambda: os.path.ismount(self.mount) and self.cmd("status").returncode == 0, 60), f"{self.name} did not start: {self.tail()}")
        with contextlib.suppress(OSError):
            text = open(f"/proc/{self.proc.pid}/maps").read()
            for fd in os.listdir(f"/proc/{self.proc.pid}/fd"):
                with contextlib.suppress(OSError):
                    text += "\n" + os.readlink(f"/proc/{self.proc.pid}/fd/{fd}")
            self.shm |= set(re.findall(r"/dev/shm/vouch-v1-\d+-[0-9a-f]{32}", text))
        return self

    def wait(self, limit=60):
        r = self.cmd("wait", "--timeout", f"{limit}s", limit=limit + 60)
        self.said = r.stderr
        return r.returncode in (0, 3)

    def status(self):
        return json.loads(self.cmd("status", "--json").stdout or "{}")

    def quarantine(self):
        return json.loads(self.cmd("quarantine", "list", "--json").stdout or "[]") or []

    def sh(self, script):
        r = sh(script, self.mount)
        need(r.returncode == 0, f"{script}: {r.stderr}")
        return r.stdout

    def tree(self, folder="shared"):
        return tree(f"{self.mount}/{folder}")

    def history(self, path):
        return json.loads(self.cmd("log", f"{self.mount}/{path}", "--json").stdout or "[]") or []


def settle(*devices, limit=60, must=True):
    """Two rounds, so that each has what the others sent."""
    ok = True
    for d in devices * 2:
        if not d.wait(limit):
            ok = False
            need(not must, f"{d.name} is not in sync: {d.said}")
    return ok


def moment():
    """A time that is clear of the saves before and after it."""
    time.sleep(0.3)
    now = time.time()
    time.sleep(0.3)
    return now


def free_port():
    import socket
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


class Cluster:
    """The servers of one plan. With backup, they are a restore's."""

    def __init__(self, world, name, metas=3, blocks=3, gateways=1, shards=2, binary=None, backup=None, authority=None, number=None):
        self.world, self.dir, self.binary, self.servers = world, f"{world.root}/{name}", binary or VOUCH, {}
        self.admin_dir, self.backup = self.dir + "/admin", backup
        plan = "" if backup else f"shards = {shards}\n"
        for role, count in (("meta", metas), ("block", blocks), ("gateway", gateways)):
            for i in range(1, count + 1):
                s = self.new(f"{role}{i}", role, 7400 + 2 * i if role == "gateway" else None)
                plan += f'[[servers]]\nname = "{s.name}"\nrole = "{role}"\naddress = "{s.address}"\nlisten = "{s.address}"\nhttp = "{s.http}"\nzone = "z{i}"\n'
        open(self.dir + ".toml", "w").write(plan)
        if backup:
            self.must("restore", "init", backup, self.dir + ".toml", self.dir, "--authority", authority, *(["--backup", number] if number else []))
        else:
            self.must("cluster", "init", self.dir + ".toml", self.dir)

    def new(self, name, role, port=None, home=None):
        self.world.port += 2
        self.servers[name] = Server(self.world, name, role, f"{self.dir}/{home or name}", port or self.world.port, self.binary)
        return self.servers[name]

    def __getitem__(self, name):
        return self.servers[name]

    def of(self, *roles):
        return [s for s in self.servers.values() if s.role in roles]

    def argv(self, *a, admin=None):
        return [self.binary, "admin", *map(str, a), "--admin", admin or self.admin_dir]

    def admin(self, *a, admin=None, limit=200):
        return subprocess.run(self.argv(*a, admin=admin), capture_output=True, text=True, timeout=limit, cwd="/", stdin=subprocess.DEVNULL)

    def must(self, *a, **k):
        r = self.admin(*a, **k)
        need(r.returncode == 0, f"admin {' '.join(map(str, a))}: {r.stdout}{r.stderr}")
        return r.stdout.strip()

    def start(self, *roles, wait=True):
        chosen = self.of(*(roles or ("meta", "block", "gateway")))
        for s in chosen:
            s.start()
        for s in chosen if wait else ():
            need(s.ready(), f"{s.name} is not ready: {s.why()}")
        return self

    def add(self, name, role, zone=None, home=None, port=None):
        s = self.new(name, role, port, home)
        self.must("server", "add", name, s.home, "--role", role, "--address", s.address, "--listen", s.address, "--http", s.http, "--zone", zone or name)
        return s

    def device(self, name, *folders, binary=None, home=None, more=()):
        d = Device(self.world, name, binary or self.binary, home)
        d.enrol(self.must("device", "add", name, *[x for f in folders or ("shared",) for x in ("--write", f)]), *more)
        d.start()
        need(d.wait(), f"{name} is not in sync: {d.said}")
        return d

    def keep_authority(self):
        safe = self.world.root + "/safe"
        os.makedirs(safe, exist_ok=True)
        shutil.copy(next(s.home for s in self.of("meta") if s.alive()) + "/authority.pem", safe)
        return safe + "/authority.pem"

    def lose(self):
        for s in self.servers.values():
            if s.alive():
                s.proc.kill()
        for s in self.servers.values():
            s.kill()
            s.wipe()

    def back_up(self):
        self.must("backup", self.world.backups)
        self.authority = self.keep_authority()

    def successor(self, name="restored", **k):
        """Steps 1 and 2 of docs/backup.md#restoring, after the loss of this cluster."""
        self.lose()
        k = dict(metas=len(self.of("meta")), blocks=len(self.of("block")), gateways=len(self.of("gateway")), binary=VOUCH) | k
        new = Cluster(self.world, name, backup=self.world.backups, authority=self.authority, **k)
        new.authority = self.authority
        return new

    def load(self, *more):
        self.start("meta", "block", wait=False)
        r = self.admin("restore", "load", self.backup, *more)
        self.loaded = r.stderr
        need(r.returncode == 0, "restore load: " + r.stderr)
        return self

    def stop_all(self):
        for s in self.servers.values():
            if s.alive():
                s.proc.terminate()
        for s in self.servers.values():
            s.stop()

    def snapshot(self):
        """Stops every server, copies its data, and starts it again."""
        self.stop_all()
        for s in self.servers.values():
            if os.path.isdir(s.data):
                subprocess.run(["cp", "-a", "--sparse=always", s.data, s.home + ".snapshot"], check=True)
        self.start()

    def roll_back(self, *roles):
        self.stop_all()
        for s in self.servers.values():
            s.wipe()
            if os.path.isdir(s.home + ".snapshot"):
                os.rename(s.home + ".snapshot", s.data)
        self.start(*roles)

    def orders(self, where=None):
        r = subprocess.run([self.binary, "admin", "decisions", "list", where or self.world.backups, "--json"], capture_output=True, text=True)
        return json.loads(r.stdout or "[]")

    def open(self, *revoked):
        self.must("restore", "open", self.dir, *(["--revoked", ",".join(revoked)] if revoked else ["--none-revoked"]))
        return self.start("gateway")


class Console(Proc):
    def __init__(self, cluster, admin=None):
        cluster.world.port += 2
        admin, address = admin or cluster.admin_dir, f"127.0.0.1:{free_port()}"
        self.binary, self.log, self.url = cluster.binary, cluster.dir + "-console.log", "http://" + address
        cluster.world.procs.append(self)
        self.spawn("admin", "console", "--listen", address, "--admin", admin)
        self.web = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor(http.cookiejar.CookieJar()))
        need(until(lambda: self.post("/login", password=open(admin + "/console-password").read().strip()), 30, 0.3), "no console: " + self.tail())

    def post(self, path, **form):
        return self.web.open(self.url + path, urllib.parse.urlencode(form).encode(), timeout=100).read().decode()

    def rewind(self, folder, to, device=""):
        to = datetime.datetime.fromtimestamp(to, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%S.%f")
        page = self.web.open(self.url + "/rewind?" + urllib.parse.urlencode(dict(folder=folder, to=to, device=device)), timeout=100).read().decode()
        found = re.search(r'name="preview" value="(\w+)"', page)
        return bool(found) and bool(self.post("/rewind", preview=found[1]))


class World:
    def __init__(self):
        self.root = os.path.realpath(tempfile.mkdtemp(prefix="vo-"))
        r = random.SystemRandom()
        self.host, self.port, self.procs = f"127.{r.randint(20, 250)}.{r.randint(1, 250)}.{r.randint(2, 250)}", 7500, []
        self.backups = self.root + "/backups"

    def close(self):
        for p in self.procs:
            if p.alive():
                p.proc.kill()
        for p in self.procs:
            with contextlib.suppress(Exception):
                p.kill()
            for name in getattr(p, "shm", ()):
                shutil.rmtree(name + ".views", ignore_errors=True)
                shutil.rmtree(f"/var/tmp/{os.path.basename(name)}.notes", ignore_errors=True)
                with contextlib.suppress(OSError):
                    os.unlink(name)
        for point in [line.split()[1] for line in open("/proc/mounts")][::-1]:
            if point.startswith(self.root + "/"):
                subprocess.run(["umount", "-l", "--no-canonicalize", point], capture_output=True)
        if os.environ.get("KEEP"):
            print("kept", self.root, file=sys.stderr)
        else:
            subprocess.run(["rm", "-rf", "--one-file-system", self.root])


def main(story):
    """story(world) returns (right, words)."""
    if not VOUCH:
        print("COULD NOT RUN: set VOUCH")
        sys.exit(2)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    world = World()
    try:
        right, words = story(world)
        code, last = (0, "RIGHT: " + words) if right else (1, "WRONG: " + words)
    except Exception as e:
        if not isinstance(e, Trouble):
            traceback.print_exc()
        code, last = 2, "COULD NOT RUN: " + " ".join(str(e).split())
    finally:
        signal.signal(signal.SIGTERM, lambda *_: None)
        world.close()
    print(last, flush=True)
    sys.exit(code)
