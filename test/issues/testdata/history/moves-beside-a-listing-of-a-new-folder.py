#!/usr/bin/env python3
"""As move-into-a-new-folder-freezes-the-old-folders-names, while the new folder is being listed too. Programs move files in by path and
by descriptor, and one out. Others make names there. None may freeze the old folder's names, and none may fail. Needs root."""
import os
import runpy

os.environ["HOW"] = "crowd"
runpy.run_path(os.path.join(os.path.dirname(os.path.abspath(__file__)), "move-into-a-new-folder-freezes-the-old-folders-names.py"), run_name="__main__")
