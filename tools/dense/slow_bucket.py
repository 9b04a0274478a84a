"""A SeaweedFS on loopback, behind a proxy that adds 100 ms to each request."""

import contextlib
import os
import socket
import subprocess
import threading
import time
import urllib.request

DELAY = 0.1


def listen():
    return socket.create_server(("127.0.0.1", 0), backlog=1024)


def relay(client, port):
    asked = threading.Event()

    def copy(source, sink, before):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                before()
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def delay():
        if asked.is_set():
            asked.clear()
            time.sleep(DELAY)

    with client, socket.create_connection(("127.0.0.1", port)) as server:
        threading.Thread(target=copy, args=(client, server, asked.set), daemon=True).start()
        copy(server, client, delay)


def serve(listener, port):
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0], port), daemon=True).start()


@contextlib.contextmanager
def slow_bucket(folder):
    """Yields its URL. $SEAWEEDFS_SERVER names the program."""
    folder.mkdir(parents=True, exist_ok=True)
    free = [listen() for _ in range(8)]
    ports = [s.getsockname()[1] for s in free]
    for s in free:
        s.close()
    (folder / "s3.json").write_text('{"identities": [{"name": "anonymous", "actions": ["Admin", "Read", "List", "Write"]}]}')
    flags = [f"-dir={folder}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3", "-s3.port.iceberg=0", "-master.telemetry=false"]
    flags += ["-s3.config=s3.json", "-master.raftHashicorp", "-master.volumeSizeLimitMB=1024", "-volume.max=64", "-volume.minFreeSpace=0"]
    for i, part in enumerate(["s3", "master", "volume", "filer"]):
        flags += [f"-{part}.port={ports[2 * i]}", f"-{part}.port.grpc={ports[2 * i + 1]}"]
    with subprocess.Popen([os.environ["SEAWEEDFS_SERVER"], "server", *flags], cwd=folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as weed:
        try:
            deadline = time.monotonic() + 30
            while not stores(ports[0]):
                if time.monotonic() > deadline:
                    raise TimeoutError("SeaweedFS does not serve")
                time.sleep(0.2)
            proxy = listen()
            threading.Thread(target=serve, args=(proxy, ports[0]), daemon=True).start()
            yield f"s3://history/?endpoint=http://127.0.0.1:{proxy.getsockname()[1]}&region=local"
        finally:
            weed.kill()


def stores(port):
    for name, data in [("history", b""), ("history/ready", b"yes")]:
        with contextlib.suppress(OSError), urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{port}/{name}", data, method="PUT")):
            if data:
                return True
    return False
