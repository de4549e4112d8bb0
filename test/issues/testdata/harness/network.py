"""A world with a network of its own, in which each node has a link that can be slowed or cut. Nothing can leave it."""
import os

from .cluster import Cluster, writing
from .nodes import Device
from .programs import run
from .verdict import given, need
from .waiting import until
from .world import NEW_MOUNTS, NEW_NETWORK, World, disk, play

BRIDGE = "10.88.0.1"  # The script's own address.


class Link:
    """Joins a node's network namespace to the bridge."""

    def __init__(self, namespace, number):
        self.port, self.address, self.inside = f"v{number}", f"10.88.0.{10 + number}", ("nsenter", f"--net={namespace}")
        namespace.touch()
        run("unshare", f"--net={namespace}", "true")
        run("ip", "link", "add", self.port, "type", "veth", "peer", "name", "eth0", "netns", namespace)
        run("ip", "link", "set", self.port, "master", "br0", "up")
        run(*self.inside, "ip", "-batch", "-", input=f"addr add {self.address}/24 dev eth0\nlink set eth0 up\nlink set lo up\n")

    def shape(self, up=None, down=None, queue="burst 128k latency 100ms"):
        """Caps it, with rates such as "10mbit". None lifts a cap."""
        for prefix, end, rate in (self.inside, "eth0", up), ((), self.port, down):
            if rate:
                run(*prefix, "tc", "qdisc", "replace", "dev", end, "root", "tbf", "rate", rate, *queue.split())
            else:
                run(*prefix, "tc", "qdisc", "del", "dev", end, "root", check=False)

    def slow(self, rate):
        """Caps both directions, behind a long queue."""
        self.shape(rate, rate, "burst 64k latency 300ms")

    def cut(self, peers, ways="io", how="drop"):
        """Drops what comes from these nodes (i), what goes to them (o), or both."""
        hosts = ", ".join(peer.host for peer in peers)
        chains = [f"chain {way} {{ type filter hook {hook} priority 0; ip {side} {{ {hosts} }} {how}; }};"
                  for way, hook, side in (("i", "input", "saddr"), ("o", "output", "daddr")) if way in ways]
        run(*self.inside, "nft", "-f", "-", input=f"table inet cut {{ {' '.join(chains)} }}")

    def deafen(self, peers):
        """Its requests still arrive, since bare TCP acknowledgments pass, but it hears no reply."""
        self.cut(peers, "i", "meta length > 72 drop")

    def mend(self):
        run(*self.inside, "nft", "delete", "table", "inet", "cut", check=False)


class Network(World):
    namespaces = NEW_MOUNTS | NEW_NETWORK

    def open(self, in_memory=False):
        need("nsenter", "ip", "tc", "nft")
        super().open(in_memory)
        self.nodes = []
        run("ip", "-batch", "-", input=f"link set lo up\nlink add br0 type bridge\nlink set br0 address 02:00:00:00:00:01\naddr add {BRIDGE}/24 dev br0\nlink set br0 up\n")

    def place(self, node):
        node.link = Link(self.root / f"net{len(self.nodes)}", len(self.nodes))
        node.host, node.before = node.link.address, node.link.inside
        self.nodes.append(node)

    def isolate(self, node):
        node.link.cut([other for other in self.nodes if other is not node])


def spread(world, devices, folders=("shared",), prepare=lambda server: None, zones=None, **shape):
    """A running cluster, in which each server is a zone unless zones names another. prepare sees each before its first start."""
    shape = dict(metas=3, blocks=4, gateways=2, shards=16) | shape
    own = {f"{role}{i + 1}": f"{role}{i + 1}" for role in ("meta", "block", "gateway") for i in range(shape[role + "s"])}
    cluster = Cluster(world, "c", zones=own | (zones or {}), **shape)
    for server in cluster.servers.values():
        prepare(server)
    cluster.start().must("folder", "create", *folders)
    for i in range(devices):
        cluster.device(f"dev{i + 1}", *folders)
    return cluster


def join(cluster, name, *folders, megabytes=None, variables=()):
    """A new writer of these folders, as soon as it shows them. With megabytes, its state is on a disk of that size."""
    device = Device(cluster.world, name)
    device.disk = device.state.with_name("disk")
    device.state, device.before = device.disk / "state", (*device.before, "env", *variables)
    disk(device.disk, megabytes) if megabytes else device.disk.mkdir(parents=True)
    cluster.enrol(device, *writing(folders)).start()
    given(until(lambda: all(os.path.isdir(device / folder) for folder in folders), 30), f"{name} shows no folders")
    return device


def play_on_network(story, limit=165):
    """Ends the script with the verdict of story(cluster), on a running cluster with no folders or devices."""
    play(lambda world: story(Cluster(world, "c", gateways=2, shards=16).start()), limit, Network)
