#!/usr/bin/env python3
"""A colleague moves a directory that has a container's private volume in it, while a program on the host keeps asking for its old path."""
import os
import runpy

os.environ["HOW"] = "old"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "move-drops-a-private-volume-beside-a-listing.py"), run_name="__main__")
