"""`vouch demo`, as a user starts it."""
import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path

from .nodes import Device, settle
from .programs import VOUCH, differences, facts, run
from .verdict import expect, given
from .waiting import until
from .world import World, disk, play


class Demo(World):
    process, stopped = None, frozenset()

    def launch(self, devices, small):
        for where, megabytes in small.items():
            disk(self.root / "d" / where, megabytes)
        self.process = self.start(VOUCH, "demo", "--dir", self.root / "d", "--devices", devices)
        layout = self.root / "d/layout.json"
        until(lambda: layout.exists() or self.process.poll() is not None, 120)
        given(layout.exists(), "the demo did not start: " + self.output()[-300:])
        self.layout = json.loads(layout.read_text())
        self.devices = [Device(self, d["name"], home=Path(d["state"]).parent) for d in self.layout["devices"]]
        for device, entry in zip(self.devices, self.layout["devices"]):
            device.adopt(entry["pid"])
            device.argv, device.top, device.log = entry["argv"], device.shared, self.root / "output"

    def admin(self, *argv, **options):
        return run(VOUCH, "admin", *argv, "--admin", self.layout["admin"], **options)

    def suspend(self, pid):
        self.stopped |= {pid}
        os.kill(pid, signal.SIGSTOP)

    def wake(self, pid):
        os.kill(pid, signal.SIGCONT)
        self.stopped -= {pid}

    def settle(self, seconds=60):
        settle(*self.devices, seconds=seconds)

    def expect_same(self, seconds=60):
        self.settle(seconds)
        first = facts(self.devices[0].shared)
        for device in self.devices[1:]:
            unequal = differences(first, facts(device.shared))
            expect(not unequal, f"dev1 and {device.name} differ in {len(unequal)} names, first {str(unequal[:2])[:600]}")
        return first

    def expect_quiet(self):
        for device in self.devices:
            status = device.status()
            expect(not any(status[k] for k in ("pending", "held", "conflicts", "quarantined", "repaired", "open", "problems")),
                   f"{device.name} reports {str(status)[:700]}")

    def expect_clean(self, seconds=60):
        found = self.expect_same(seconds)
        self.expect_quiet()
        return found

    def close(self):
        os.chdir("/")
        for pid in self.stopped:
            os.kill(pid, signal.SIGCONT)
        for child in self.children[:0:-1]:
            child.kill()
        if self.process:  # It ends its own children.
            self.process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.process.wait(40)
        super().close()


def play_on_demo(story, devices=2, small=None, limit=150):
    """Ends the script with the verdict of story(demo, *devices). small={"dev1/state": 64} puts that directory on a disk of 64 MiB."""
    def launched(demo):
        demo.launch(devices, small or {})
        return story(demo, *demo.devices)
    play(launched, limit, Demo)
