"""A private Vouch cluster in which every node has a network namespace of its own, so that any link can be cut.

Call isolate() first: it runs the script again in new network and mount namespaces (as root), so nothing that
follows touches the machine's own network, and every mount ends with the script. Binary: $VOUCH.
"""
import contextlib, ctypes, errno, fcntl, json, os, select, shutil, signal, struct, subprocess, sys, tempfile, time, urllib.request

VOUCH = os.path.abspath(os.environ.get("VOUCH", "vouch"))
T = time.time
_http = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def isolate():
    if os.environ.get("VOUCH_ISOLATED") != str(os.getpid()):
        os.environ["VOUCH_ISOLATED"] = str(os.getpid())
        os.execvp("unshare", ["unshare", "-n", "-m", "--propagation", "private", sys.executable, *sys.argv])
    if not any(p.startswith("/var/tmp") for p in (VOUCH, tempfile.gettempdir(), os.path.abspath(__file__))):
        sh("mount -t tmpfs notes /var/tmp")  # Devices keep notes there.
    sh("mount -t tmpfs shm /dev/shm && ip link set lo up && ip link add br0 type bridge && ip addr add 10.88.0.1/24 dev br0 && ip link set br0 up")


def sh(line, **kw):
    return subprocess.run(line, shell=True, check=True, **kw)


def say(*a, **kw):
    print(*a, flush=True, **kw)


def put(path, data, sync=False):
    fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o644)
    try:
        view = memoryview(data)
        while view:
            view = view[os.write(fd, view):]
        if sync:
            os.fsync(fd)
    finally:
        os.close(fd)


def get(path):
    with open(path, "rb", buffering=0) as f:
        return f.read()


def name_of(e):
    return errno.errorcode.get(e.errno, str(e))


def until(test, limit, step=0.05):
    """Seconds until test() was true, or None."""
    t = T()
    while T() - t < limit:
        with contextlib.suppress(OSError, subprocess.TimeoutExpired):
            if test():
                return T() - t
        time.sleep(step)


def exited(fd, limit=0):
    p = select.poll()
    p.register(fd, select.POLLIN)
    return bool(p.poll(limit * 1000))


class Child:
    """Runs fn(*args) in a forked process, which Vouch sees as a program of its own."""

    def __init__(self, fn, *args):
        self.out = tempfile.TemporaryFile(dir=os.environ.get("STRESS_TMP"))
        self.pid = os.fork()
        if not self.pid:
            code = 1
            try:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                ctypes.CDLL(None).prctl(1, signal.SIGKILL)
                self.out.write(json.dumps(fn(*args)).encode())
                self.out.flush()
                code = 0
            except BaseException:
                import traceback
                traceback.print_exc()
            finally:
                os._exit(code)
        self.fd = os.pidfd_open(self.pid)

    def result(self, limit=600):
        if not exited(self.fd, limit):
            signal.pidfd_send_signal(self.fd, signal.SIGKILL)
            return None
        os.waitpid(self.pid, 0)
        os.close(self.fd)
        self.out.seek(0)
        with self.out:
            return json.loads(self.out.read() or "null")


class Node:
    def __init__(self, c, name, role):
        self.name, self.role, self.proc, self.home = name, role, None, f"{c.root}/c/{name}"
        self.n = len(c.nodes) + 10
        self.ip, self.log = f"10.88.0.{self.n}", f"{c.root}/{name}.log"
        self.ns = f"{c.root}/ns/{name}"
        open(self.ns, "w").close()
        sh(f"unshare --net={self.ns} true && ip link add name v{self.n} type veth peer name eth0 netns {self.ns} && ip link set v{self.n} master br0 up")
        self.inside(f"ip link set lo up; ip addr add {self.ip}/24 dev eth0; ip link set eth0 up")
        if role == "device":
            self.state, self.mount = self.home + "/state", self.home + "/mount"
            self.shared, self.argv = self.mount + "/shared", [VOUCH, "device", "--state", self.state]
        else:
            self.dir, self.argv = self.home + "/data", [VOUCH, "server", "--config", self.home + "/server.toml"]
        c.nodes.append(self)

    def inside(self, line, **kw):
        return subprocess.run(["nsenter", "--net=" + self.ns, "sh", "-c", line], capture_output=True, **kw)

    def start(self, wait=90):
        with open(self.log, "ab") as log:
            self.proc = subprocess.Popen(["nsenter", "--net=" + self.ns, *self.argv], stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/", start_new_session=True)
        return until(self.up, wait) if wait else None

    def up(self):
        if self.role != "device":
            return _http.open(f"http://{self.ip}:7401/ready", timeout=2).status == 200
        return os.path.ismount(self.mount) and os.statvfs(self.mount) and self.cmd("status", limit=20).returncode == 0

    def own_disk(self, size="1500M"):
        """Puts its data on an ext4 image, before its first start."""
        self.disk, self.image = self.state if self.role == "device" else self.dir, self.home + ".img"
        sh(f"truncate -s {size} {self.image} && mkfs.ext4 -q -m 0 -E lazy_itable_init=1,lazy_journal_init=1 -J size=16 -i 65536 -N 40000 {self.image} && mkdir -p {self.disk}")
        self.power_on()

    def power_off(self):
        """Drops whatever its disk has not made durable. Follow with kill and power_on."""
        self.send(signal.SIGSTOP)
        fd = os.open(self.disk, os.O_RDONLY); fcntl.ioctl(fd, 0x8004587D, struct.pack("I", 2)); os.close(fd)  # EXT4_IOC_SHUTDOWN, with no flush.
        self.send(signal.SIGKILL)

    def power_on(self):
        assert until(lambda: not os.path.exists(self.image + ".on") or not subprocess.run(["umount", self.disk], capture_output=True).returncode, 30, 0.2) is not None
        sh(f"mount -o loop,noinit_itable,discard {self.image} {self.disk} && chmod 700 {self.disk} && touch {self.image}.on")

    def metrics(self):
        return _http.open(f"http://{self.ip}:7401/metrics", timeout=5).read().decode()

    def send(self, sig):
        if self.proc:
            self.proc.send_signal(sig)

    def dead(self):
        return self.proc.poll() is not None

    def kill(self, sig=signal.SIGKILL, limit=60):
        """False if it took SIGKILL after all."""
        self.send(sig)
        try:
            return self.proc.wait(limit) is not None
        except subprocess.TimeoutExpired:
            self.send(signal.SIGKILL)
            return False

    def cut(self, peers, ways="io", how="drop", table="cut"):
        """Drops what comes from the peers (i), what goes to them (o), or both."""
        ips = ", ".join(p.ip for p in peers)
        rules = [f"chain {w} {{ type filter hook {hook} priority 0; ip {side} {{ {ips} }} {how}; }};" for w, hook, side in (("i", "input", "saddr"), ("o", "output", "daddr")) if w in ways]
        assert self.inside("nft -f -", input=f"table inet {table} {{ {' '.join(rules)} }}".encode()).returncode == 0

    def mend(self, table="cut"):
        self.inside(f"nft delete table inet {table}")

    def reset(self):
        """Resets its TCP connections, as a firewall that has forgotten them does."""
        self.inside("nft -f -", input=b"table inet rst { chain i { type filter hook input priority 0; ip saddr != 10.88.0.1 meta l4proto tcp reject with tcp reset; }; chain o { type filter hook output priority 0; ip daddr != { 10.88.0.1, %s } tcp flags & rst == 0 reject with tcp reset; }; }" % self.ip.encode())
        time.sleep(0.15)
        self.mend("rst")

    def slow(self, rate):
        """Limits both directions of its link; None ends that."""
        for run, dev in ((self.inside, "eth0"), (lambda line: subprocess.run(line, shell=True, capture_output=True), f"v{self.n}")):
            run(f"tc qdisc replace dev {dev} root tbf rate {rate} burst 64k latency 300ms" if rate else f"tc qdisc del dev {dev} root")

    def cmd(self, *a, limit=120):
        argv = [VOUCH, *map(str, a), "--state", self.state]
        try:
            return subprocess.run(argv, capture_output=True, timeout=limit, cwd="/", stdin=subprocess.DEVNULL)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(argv, 124, b"", b"no answer")

    def json(self, *a):
        r = self.cmd(*a, "--json")
        return json.loads(r.stdout) if r.returncode == 0 else None

    def status(self):
        return self.json("status") or {}

    def wait(self, limit=60):
        return self.cmd("wait", "--timeout", f"{limit}s", limit=limit + 60).returncode in (0, 3)


class Cluster:
    def __init__(self, devices=2, folders=("shared",), metas=3, blocks=4, gateways=2, shards=16, own_disks=(), zones=0, sites=0):
        self.own_disks, self.zones, self.sites = own_disks, zones, sites
        self.shape, self.folders, self.nodes, self.keep = (metas, blocks, gateways, devices, shards), list(folders), [], False

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        self.root = os.path.realpath(tempfile.mkdtemp(prefix="vr-", dir=os.environ.get("STRESS_TMP")))
        try:
            os.mkdir(self.root + "/ns")
            self.metas, self.blocks, self.gateways, self.devs = ([Node(self, f"{name}{i + 1}", role) for i in range(n)] for name, role, n in zip(("meta", "block", "gateway", "dev"), ("meta", "block", "gateway", "device"), self.shape))
            self.servers = self.metas + self.blocks + self.gateways
            for pool in self.metas, self.blocks, self.gateways:
                for i, s in enumerate(pool):
                    s.zone = f"z{i % self.zones}" if self.zones else s.name
            put(self.root + "/plan.toml", (f"shards = {self.shape[4]}\nservers = [\n" + "".join(f'{{ name = "{s.name}", role = "{s.role}", address = "{s.ip}:7400", http = "{s.ip}:7401", zone = "{s.zone}" }},\n' for s in self.servers) + "]\n").encode())
            subprocess.run([VOUCH, "admin", "cluster", "init", self.root + "/plan.toml", self.root + "/c"], check=True, capture_output=True)
            [n.own_disk() for n in self.nodes if n.name in self.own_disks]
            [s.start(0) for s in self.servers]
            assert all(until(s.up, 90) is not None for s in self.servers), "the servers did not start"
            assert self.admin("folder", "create", *self.folders).returncode == 0
            for x in self.devs:
                token = self.admin("device", "add", x.name, *[a for f in self.folders for a in ("--write", f)]).stdout.decode().strip()
                assert x.cmd("enrol", token, "--mount", x.mount).returncode == 0, "cannot enrol"
            for i in range(self.sites):
                assert self.admin("site", "add", f"site{i}", "--subnet", f"10.88.{i + 1}.0/24").returncode == 0
                assert self.admin("site", "assign", f"site{i}", *[x.name for x in self.devs[i::self.sites]]).returncode == 0
            [x.start(0) for x in self.devs]
            assert all(until(x.up, 90) is not None and x.wait() for x in self.devs), "the devices did not start"
        except BaseException:
            self.__exit__()
            raise
        return self

    def admin(self, *a, limit=120):
        argv = [VOUCH, "admin", *map(str, a), "--admin", self.root + "/c/admin"]
        try:
            return subprocess.run(argv, capture_output=True, timeout=limit, cwd="/", stdin=subprocess.DEVNULL)
        except subprocess.TimeoutExpired:
            return subprocess.CompletedProcess(argv, 124, b"", b"no answer")

    def __exit__(self, *_):
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
        [n.send(signal.SIGKILL) for n in self.nodes]
        [n.kill(limit=20) for n in self.nodes if n.proc]
        for point in [l.split()[1] for l in open("/proc/mounts")][::-1]:
            if point.startswith(self.root + "/"):
                subprocess.run(["umount", "-l", "--no-canonicalize", point], capture_output=True)
        if self.keep or os.environ.get("KEEP"):
            print("kept", self.root, file=sys.stderr)
        else:
            subprocess.run(["rm", "-rf", "--one-file-system", self.root])
        signal.signal(signal.SIGTERM, signal.SIG_DFL)


def verdict(main):
    """main returns (right, text). Exits 0 if Vouch is right, 1 if wrong, 2 if the script could not run."""
    try:
        isolate()
        right, text = main()
    except Exception as e:
        import traceback
        traceback.print_exc()
        say("COULD NOT RUN:", repr(e))
        sys.exit(2)
    say(("RIGHT: " if right else "WRONG: ") + text)
    sys.exit(0 if right else 1)
