#!/usr/bin/env python3
"""bulk.py with two more places, which talk only over loopback and report to nobody.

    unshare --net sh -c 'ip link set lo up && peers.py syncthing=./syncthing seaweedfs=./weed now=./vouch'

Syncthing 2 has its smallest delays, and keeps its fsyncs. SeaweedFS has one server, with one copy, and two mounts.
"""

import http.client, itertools, os, socket, subprocess, sys
import xml.etree.ElementTree as ET
from pathlib import Path

import bulk

HOST = "127.0.0.1"
ports = itertools.count(18100)


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex((HOST, port)) == 0


class Peer(bulk.Disk):
    syncs = shows_parts = True
    patience = 60

    def __init__(self, root: Path, program: str) -> None:
        self.root, self.program, self.children = root, os.path.abspath(program), []
        self.a, self.b = root / "a", root / "b"

    def spawn(self, *argv: object) -> None:
        env = os.environ | {"HOME": str(self.root), "STNOUPGRADE": "1", "STMONITORED": "yes"}
        self.children.append(subprocess.Popen([self.program, *map(str, argv)], cwd=self.root, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))

    def greet(self, times: int) -> None:
        """The first saves pay for connections and volumes."""
        for i in range(times):
            (self.a / f"hello{i}").write_bytes(b"hello")
            self.until(lambda: bulk.read(self.b / f"hello{i}") == b"hello", "the first save")

    def stop(self) -> None:
        for path in filter(os.path.ismount, (self.a, self.b)):
            subprocess.run(["umount", "-l", path])
        for child in self.children:
            child.kill()
            child.wait()


class Syncthing(Peer):
    gap = (0.3, 0.4)  # It rests for 250 ms after each save.
    OPTIONS = dict.fromkeys("globalAnnounceEnabled localAnnounceEnabled relaysEnabled natEnabled crashReportingEnabled startBrowser setLowPriority".split(), "false")
    OPTIONS.update(stunKeepaliveStartS="0", urAccepted="-1", autoUpgradeIntervalH="0")

    def start(self) -> None:
        def put(element: ET.Element, **values: str) -> None:
            for name, value in values.items():
                if name in element.attrib:
                    element.set(name, value)
                else:
                    element.find(name).text = value  # An unknown name is an error.

        peers = {}
        for role in "ab":
            (self.root / role / ".stfolder").mkdir(parents=True)
            bulk.run(self.program, "generate", "--home", self.root / f"home-{role}", "--no-port-probing")
            tree = ET.parse(self.root / f"home-{role}/config.xml")
            peers[role] = tree, tree.find("device").get("id"), next(ports), next(ports)
        for role, other in ("ab", "ba"):
            (tree, _, port, api), (_, peer, peer_port, _) = peers[role], peers[other]
            put(tree.find("options"), listenAddress=f"tcp://{HOST}:{port}", **self.OPTIONS)
            put(tree.find("gui"), address=f"{HOST}:{api}")
            folder = ET.fromstring(ET.tostring(tree.find("defaults/folder")))
            put(folder, id="shared", path=str(self.root / role), fsWatcherDelayS="0.01", pullerDelayS="0")
            ET.SubElement(folder, "device", id=peer)
            tree.getroot().append(folder)
            ET.SubElement(ET.SubElement(tree.getroot(), "device", id=peer, compression="metadata"), "address").text = f"tcp://{HOST}:{peer_port}"
            tree.write(self.root / f"home-{role}/config.xml")
            self.spawn("serve", "--home", self.root / f"home-{role}", "--no-browser", "--no-restart", "--no-upgrade")
            self.until(lambda: listens(api), "Syncthing")
        self.greet(1)


class SeaweedFS(Peer):
    def start(self) -> None:
        master, volume, filer = (next(ports) for _ in range(3))
        for name in ("a", "b", "weed", "cache-a", "cache-b"):
            (self.root / name).mkdir(parents=True)
        self.spawn("server", "-dir=weed", f"-ip={HOST}", f"-ip.bind={HOST}", "-master.telemetry=false", f"-master.port={master}", f"-volume.port={volume}",
                   "-volume.max=40", "-master.volumeSizeLimitMB=1024", "-filer", f"-filer.port={filer}", f"-filer.localSocket={self.root}/filer.sock")
        self.until(lambda: listens(filer) and listens(filer + 10000) and listens(volume), "SeaweedFS", 0.1)

        def has_volumes() -> bool:
            connection = http.client.HTTPConnection(HOST, master, timeout=30)
            connection.request("GET", "/dir/assign")
            return b'"fid"' in connection.getresponse().read()
        self.until(has_volumes, "SeaweedFS's volumes", 0.2)
        for path in (self.a, self.b):
            self.spawn("mount", f"-filer={HOST}:{filer}", "-filer.path=/shared", f"-dir={path}", f"-cacheDir=cache-{path.name}",
                       "-cacheCapacityMB=4096", f"-localSocket={path}.sock")
            self.until(lambda: os.path.ismount(path), "SeaweedFS's mount", 0.1)
        self.greet(30)


if __name__ == "__main__":
    bulk.PLACES.update(syncthing=Syncthing, seaweedfs=SeaweedFS)
    sys.exit(bulk.main())
