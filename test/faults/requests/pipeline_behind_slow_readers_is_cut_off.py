"""A client sends a whole pipeline and only then reads, as redis-py does. Its replies are well under 64 MiB, so
it may be slowed but must not fail. Three other clients of the node read a pipeline of GETs slowly, at 200 kB/s, which
is a hundred times the least that the manual asks. The node stops reading the pipeline until the first of those is
done, and after 30 s closes it for not reading. The jobs that it had popped are gone.

--control leaves the slow readers out."""
import sys, threading, time
from lib.dev import Error, cluster

JOBS, JOB, RESULT = 2000, "j" * 10_000, "r" * 10_000
done = threading.Event()


def read_slowly(c, i):
    conn = c.conn("eu-west")
    conn.sock.settimeout(60)
    conn.sock.sendall(b"GET {eu-west/file}\r\n" * 4000)
    while not done.wait(0.1):
        if not conn.sock.recv(20_000) and not done.is_set():
            return print("slow reader", i, "was closed")
    conn.file.close(), conn.sock.close()


with cluster("--port", "0", "--shards", "2", "--memory", "256MiB") as c:
    other = c.conn("eu-west")
    other.load([("SET", "{eu-west/file}", "f" * 20_000)])
    for _ in range(JOBS // 10):
        assert not isinstance(other("RPUSH", "{eu-west/w}jobs", *[JOB] * 10), Error)
    if "--control" not in sys.argv:
        for i in range(3):
            threading.Thread(target=read_slowly, args=(c, i), daemon=True).start()
            time.sleep(1)
    print([line for line in other("INFO", "clients").split() if "buffered" in line])
    worker, replies, start = c.conn("eu-west"), [], time.monotonic()
    worker.sock.settimeout(900)
    commands = [x for i in range(JOBS) for x in (("LPOP", "{eu-west/w}jobs"), ("SET", "{eu-west/w}result", RESULT))]
    threading.Timer(45, done.set).start()  # the slow readers then hang up
    try:
        replies = worker.pipeline(commands)
    except OSError as error:
        print("the worker's connection:", repr(error))
    got, errors = replies.count(JOB), [r for r in replies if isinstance(r, Error)]
    time.sleep(2)
    left = other("LLEN", "{eu-west/w}jobs")
    print(f"after {time.monotonic() - start - 2:.0f} s: {JOBS - left} jobs popped, {got} received, {len(errors)} errors {set(errors)}")
    done.set()
    sys.exit(0 if got == JOBS else 1)
