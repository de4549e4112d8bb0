#!/usr/bin/env python3
"""A commit that waits for paused metadata servers is dated by when they take it, so a rewind takes work that was saved before its time."""
import os, runpy

os.environ["HOW"] = "meta"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "slow-commit-is-dated-late-and-a-rewind-takes-good-work.py"), run_name="__main__")
