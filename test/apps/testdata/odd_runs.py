"""Make a run of small files with odd calls among them, and print what each call gave: odd_runs.py DIRECTORY SEED FILES

The output is the same on any sound file system.
"""

import errno
import fcntl
import mmap
import os
import random
import sys
import threading
import zlib
from collections.abc import Callable

top, draw, count = sys.argv[1], random.Random(int(sys.argv[2])), int(sys.argv[3])
os.mkdir(top)
os.chdir(top)
told: list[str] = []
directories, made = ["."], []
kept: list[int] = []


def text(size: int) -> bytes:
    return (b"%d " % draw.getrandbits(60) * (size // 8 + 1))[:size]


def look(at: str | int) -> tuple[int, int, int, int]:
    found = os.stat(at)
    is_directory = found.st_mode >> 12 == 4
    return found.st_mode, 0 if is_directory else found.st_size, 0 if is_directory else found.st_nlink, found.st_mtime_ns * (found.st_mtime < 1)


def read(path: str) -> int:
    with open(path, "rb", 0) as file:
        return zlib.crc32(file.read())


def append(path: str) -> None:
    with open(path, "ab", 0) as file:
        file.write(text(9))


def through_mapping(fd: int) -> None:
    with mmap.mmap(fd, 0) as mapped:
        mapped[0] = 35
        mapped.flush()


def by_thread(fd: int) -> None:
    thread = threading.Thread(target=os.write, args=(fd, text(30)))
    thread.start()
    thread.join()


def by_child(fd: int) -> None:
    data = text(30)
    if (child := os.fork()) == 0:
        os.write(fd, data)
        os._exit(0)
    os.waitpid(child, 0)


def in_read_only(directory: str, path: str) -> None:
    os.chmod(directory, 0o555)
    try:
        os.close(os.open(path + "r", os.O_WRONLY | os.O_CREAT, 0o644))
    finally:
        os.chmod(directory, 0o755)


def move_directory(directory: str) -> None:
    if directory != ".":
        os.rename(directory, directory + "m")
        os.rename(directory + "m", directory)


def odd_calls(fd: int, path: str, directory: str) -> list[Callable[[], object]]:
    other = draw.choice(made[-5:])
    either = [
        lambda: look(path), lambda: look(directory), lambda: look(other), lambda: read(path), lambda: read(other), lambda: append(other),
        lambda: sorted(os.listdir(directory)), lambda: os.unlink(path), lambda: os.unlink(other), lambda: os.rename(path, path + "n"),
        lambda: os.link(path, path + "l"), lambda: os.symlink("nowhere", path + "s"), lambda: os.mkdir(path), lambda: os.rmdir(directory),
        lambda: os.open(other, os.O_WRONLY | os.O_CREAT | os.O_EXCL) < 0 if os.path.exists(other) else None, lambda: os.chmod(other, 0o600),
        lambda: os.utime(other, ns=(1, 5)), lambda: os.utime(directory, ns=(1, 7)), lambda: os.setxattr(path, "user.tag", b"red"),
        lambda: os.getxattr(other, "user.tag"), lambda: os.stat(path + "/below"), lambda: os.stat(path + "x"), lambda: os.mkdir(f"{directory}/{'n' * 256}"),
        lambda: in_read_only(directory, path), lambda: move_directory(directory), lambda: os.rename(other, path), lambda: os.access(other, os.W_OK),
    ]
    return either if fd < 0 else either + [
        lambda: look(fd), lambda: os.fsync(fd), lambda: os.ftruncate(fd, 5), lambda: os.pwrite(fd, text(3), 1), lambda: os.pwrite(fd, text(3), 9000),
        lambda: os.lseek(fd, 0, os.SEEK_END), lambda: os.pread(fd, 20, 0), lambda: os.write(fd, b""), lambda: os.fchmod(fd, 0o755),
        lambda: os.utime(fd, ns=(1, 3)), lambda: fcntl.flock(fd, fcntl.LOCK_EX), lambda: os.close(os.dup(fd)), lambda: kept.append(os.dup(fd)),
        lambda: through_mapping(fd), lambda: by_thread(fd), lambda: by_child(fd), lambda: os.posix_fallocate(fd, 0, 6000),
    ]


def perhaps(fd: int, path: str, directory: str) -> None:
    if draw.random() < 0.04:
        calls = odd_calls(fd, path, directory)
        choice = draw.randrange(len(calls))
        try:
            result = calls[choice]()
        except (OSError, ValueError) as error:
            result = errno.errorcode.get(getattr(error, "errno", 0), "refused")
        told.append(f"{path!a} call {choice}: {result!a}")


for number in range(count):
    directory = directories[-1] if draw.random() < 0.9 else draw.choice(directories)
    name = draw.choice([f"f{number}"] * 12 + [f"F{number - 1}", f"\u00e9 {number}", f"e\u0301 {number}", f"\udcff{number}", f"{number}".ljust(250, "n"), f"a\n{number}"])
    path = f"{directory}/{name}"
    try:
        if draw.random() < 0.06 and len(path) < 600:
            os.mkdir(path)
            directories.append(path)
            continue
        fd = os.open(path, draw.choice([os.O_WRONLY, os.O_WRONLY, os.O_RDWR]) | os.O_CREAT | draw.choice([0, os.O_EXCL, os.O_TRUNC]), draw.choice([0o644, 0o644, 0o700]))
    except OSError as error:
        told.append(f"{path!a}: {error.errno}")
        continue
    made.append(path)
    for size in draw.choice([[100]] * 8 + [[], [4096], [1, 4095, 1], [128 << 10], [128 << 10, 1]]):
        perhaps(fd, path, directory)
        os.write(fd, text(size))
    perhaps(fd, path, directory)
    os.close(fd)
    perhaps(-1, path, directory)
    while len(kept) > 2:
        os.write(kept[0], text(7))
        os.close(kept.pop(0))
for fd in kept:
    os.close(fd)
print(*told, sep="\n")
