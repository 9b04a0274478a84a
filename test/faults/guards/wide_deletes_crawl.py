"""Eight clients each delete 500,000 untagged keys in one request. Each must be answered or refused within a minute.
--control sends them one after another."""
from concurrent.futures import ThreadPoolExecutor
from lib.dev import *

CLIENTS, KEYS, ALLOWED_S = 8, 500_000, 60

with cluster("--port", "0", "--memory", "256MiB") as c:
    c.await_ready()
    request = b"*%d\r\n$3\r\nDEL\r\n" % (KEYS + 1) + b"".join(b"$8\r\ns:%06d\r\n" % i for i in range(KEYS))

    def answered(_):
        conn = c.conn("us-west")
        conn.sock.settimeout(ALLOWED_S)
        with contextlib.suppress(TimeoutError):
            conn.sock.sendall(request)
            return bool(conn.file.readline())

    with ThreadPoolExecutor(1 if "--control" in sys.argv else CLIENTS) as pool:
        silent = CLIENTS - sum(map(bool, pool.map(answered, range(CLIENTS))))
    figure = f"{silent} of {CLIENTS} DELs had no answer after {ALLOWED_S} s"
    need(not silent, figure)
    print(figure)
