"""Files whose 4 KiB pages each end with their own plain CRC-32C, and so have the sum of a page of zeros."""
import random
import sys

from harness import CONTROL, run

TABLE = []
for byte in range(256):
    for _ in range(8):
        byte = byte >> 1 ^ 0x82F63B78 * (byte & 1)
    TABLE.append(byte)


def crc(data, value=0):
    for byte in data:
        value = TABLE[(value ^ byte) & 255] ^ value >> 8
    return value


def table(size, seed=1):
    """With CONTROL=1 each checksum is stored big-endian instead."""
    body = random.Random(seed).randbytes(4084)
    start, labels = crc(body), (n.to_bytes(8, "little") for n in range(size // 4096))
    return bytearray(b"".join(body + label + crc(label, start).to_bytes(4, "big" if CONTROL else "little") for label in labels))


def edit(path, offset):
    run(sys.executable, "-c", f"import os; f = os.open('{path}', os.O_RDWR); os.pwrite(f, b'E' * 4096, {offset}); os.fsync(f); os.close(f)")


def zero_pages(data):
    return sum(data[at:at + 4096] == bytes(4096) for at in range(0, len(data), 4096))
