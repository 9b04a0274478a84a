"""Reads the objects of a history bucket, which are encrypted, with the keys in their stubs."""
import contextlib
import glob
import os
import struct
import subprocess

ID, KEY, FOOTER, RECORD, TAG = 16, 32, 50, 4096, 16


def keys_in(folder):
    """By the object's name."""
    keys = {}
    for path in glob.glob(f"{folder}/**/*.remote", recursive=True):
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as stub:
            stub.seek(-KEY - FOOTER, os.SEEK_END)
            key = stub.read(KEY)
            keys[stub.read(ID).hex()] = key
    return keys


def decrypt(data, key):
    """AES-GCM, without checking the tags: a record's nonce is its number, and its blocks count from 2."""
    records = [data[at:at + RECORD + TAG][:-TAG] for at in range(0, len(data), RECORD + TAG)]
    blocks = [b""] + [struct.pack(">I", 2 + i) for i in range(RECORD // 16)]
    counters = b"".join(struct.pack("<IQ", 0, number).join(blocks) for number in range(len(records)))
    stream = subprocess.run(["openssl", "enc", "-aes-256-ecb", "-nopad", "-K", key.hex()], input=counters, capture_output=True, check=True).stdout
    text = b"".join(records)
    return (int.from_bytes(text, "big") ^ int.from_bytes(stream[:len(text)], "big")).to_bytes(len(text), "big")


def readable(paths, keys):
    """Yields each object's path and its file, or None if it has no key. One that has been deleted is left out."""
    for path in paths:
        with contextlib.suppress(FileNotFoundError), open(path, "rb") as data:
            key = keys.get(os.path.basename(path))
            yield path, key and decrypt(data.read(), key)
