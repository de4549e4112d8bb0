"""What the scripts stand on. Each ends with a call of play, play_on_demo or play_on_network, and tests the program $VOUCH."""
from .cluster import Cluster, small
from .demo import play_on_demo
from .network import BRIDGE, Network, join, play_on_network, spread
from .nodes import Device, Other, all_in_sync, settle
from .programs import VOUCH, MiB, alive, brief, dash, differences, digest, facts, forked, get, holding, put, read, run, save, sh, sha, text, tree
from .scenes import aside, fill, kill_disk, laptop, on_disk, python, rot, set_aside, start_unreadable, trace, wipe, words
from .verdict import CONTROL, SYSTEM_PYTHON, CannotRun, Wrong, expect, given, need, say
from .waiting import eventually, moment, seconds_until, until
from .web import GROUP, USER, Browser, Console, Provider, Site
from .world import disk, play
