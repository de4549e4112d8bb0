"""A cluster of any shape, made as docs/deploy.md says, and restored as docs/backup.md says."""
import json
import os
import shutil
import signal

from .nodes import Device, Server, settle
from .programs import VOUCH, run
from .verdict import given


class Cluster:
    """The servers of one plan. With backup, they are a restore's. The first of each role is in zone z1, and so on, unless zones names another."""

    def __init__(self, world, name, metas=3, blocks=3, gateways=1, shards=2, zones=None, binary=None, backup=None, authority=None, number=None):
        os.environ.setdefault("GOMAXPROCS", "4")  # A dozen processes on many cores would mostly spin.
        self.world, self.dir, self.binary, self.servers, self.devices = world, world.root / name, binary or VOUCH, {}, []
        self.admin_dir, self.backup = self.dir / "admin", backup
        plan = world.root / f"{name}.toml"
        with open(plan, "w") as file:
            file.write("" if backup else f"shards = {shards}\n")
            for role, count in ("meta", metas), ("block", blocks), ("gateway", gateways):
                for i in range(1, count + 1):
                    s = self.new(f"{role}{i}", role, 7400 + 2 * i if role == "gateway" else None)  # So that devices find a successor's.
                    entry = dict(name=s.name, role=role, address=s.address, listen=s.address, http=s.http, zone=(zones or {}).get(s.name, f"z{i}"))
                    file.write("[[servers]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in entry.items()))
        if backup:
            self.must("restore", "init", backup, plan, self.dir, "--authority", authority, *(["--backup", number] if number else []))
        else:
            self.must("cluster", "init", plan, self.dir)

    def new(self, name, role, port=None, home=None):
        self.servers[name] = Server(self.world, name, role, self.dir / (home or name), port or self.world.new_port(), self.binary)
        return self.servers[name]

    def __getitem__(self, name):
        return self.servers[name]

    def of(self, *roles):
        return [s for s in self.servers.values() if s.role in roles]

    def argv(self, *arguments, admin=None):
        return [self.binary, "admin", *map(str, arguments), "--admin", str(admin or self.admin_dir)]

    def admin(self, *arguments, admin=None, **options):
        return run(*self.argv(*arguments, admin=admin), cwd="/", **options)

    def must(self, *arguments, **options):
        """What a command that must succeed prints."""
        return self.admin(*arguments, **options).stdout.strip()

    def rows(self, *arguments):
        return json.loads(self.must(*arguments, "--json") or "[]") or []

    def health(self):
        """The exit status of `cluster status`, and its counts that are not zero."""
        done = self.admin("cluster", "status", "--json", check=False)
        return done.returncode, {k: v for k, v in json.loads(done.stdout or "{}").get("counts", {}).items() if v != 0}

    def start(self, *roles, wait=True):
        chosen = self.of(*(roles or ("meta", "block", "gateway")))
        for s in chosen:
            s.start()
        for s in chosen if wait else ():
            given(s.ready(), f"{s.name} is not ready: {s.why()}")
        return self

    def add(self, name, role, zone=None, home=None, port=None):
        s = self.new(name, role, port, home)
        self.must("server", "add", name, s.home, "--role", role, "--address", s.address, "--listen", s.address, "--http", s.http, "--zone", zone or name)
        return s

    def enrol(self, device, *grants, more=()):
        device.enrol(self.must("device", "add", device.name, *grants), *more)
        self.devices.append(device)
        return device

    def device(self, name, *folders, binary=None, home=None, more=()):
        """A running writer of these folders, or of `shared`, that is in sync."""
        device = self.enrol(Device(self.world, name, binary or self.binary, home), *writing(folders or ["shared"]), more=more)
        device.start().wait()
        return device

    def settle(self, seconds=60):
        settle(*self.devices, seconds=seconds)

    def stop_all(self, how=signal.SIGTERM):
        for s in self.servers.values():
            s.send(how)
        for s in self.servers.values():
            s.stop(how)

    def lose(self):
        self.stop_all(signal.SIGKILL)
        for s in self.servers.values():
            s.wipe()

    def snapshot(self):
        """Stops every server, copies its data, and starts it again."""
        self.stop_all()
        for s in self.servers.values():
            if s.data.is_dir():
                run("cp", "-a", "--sparse=always", s.data, f"{s.home}.snapshot")
        self.start()

    def roll_back(self, *roles):
        self.stop_all()
        for s in self.servers.values():
            s.wipe()
            if os.path.isdir(f"{s.home}.snapshot"):
                os.rename(f"{s.home}.snapshot", s.data)
        self.start(*roles)

    def keep_authority(self):
        (safe := self.world.root / "safe").mkdir(exist_ok=True)
        return shutil.copy(next(s.home for s in self.of("meta") if s.alive()) / "authority.pem", safe)

    def back_up(self):
        self.must("backup", self.world.backups)
        self.authority = self.keep_authority()

    def orders(self, where=None):
        return json.loads(run(self.binary, "admin", "decisions", "list", where or self.world.backups, "--json", check=False).stdout or "[]")

    def successor(self, name="restored", **shape):
        """Steps 1 and 2 of docs/backup.md#restoring, after the loss of this cluster."""
        self.lose()
        shape = dict(metas=len(self.of("meta")), blocks=len(self.of("block")), gateways=len(self.of("gateway")), binary=VOUCH) | shape
        new = Cluster(self.world, name, backup=self.world.backups, authority=self.authority, **shape)
        new.authority = self.authority
        return new

    def load(self, *more):
        self.start("meta", "block", wait=False)
        self.loaded = self.admin("restore", "load", self.backup, *more).stderr
        return self

    def open(self, *revoked):
        self.must("restore", "open", self.dir, *(["--revoked", ",".join(revoked)] if revoked else ["--none-revoked"]))
        return self.start("gateway")


def writing(folders):
    return [word for folder in folders for word in ("--write", folder)]


def small(world, *folders, **shape):
    """A running cluster with one metadata server, `shared` and these folders."""
    cluster = Cluster(world, "c", **dict(metas=1, shards=1) | shape).start()
    cluster.must("folder", "create", "shared", *folders)
    return cluster
