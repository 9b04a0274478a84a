"""failures.md says that a node whose disk is frozen "still passes its clients' calls on", and protocol.md that a request is answered within 1.8 s of its start.
If a batch's connection waits for that disk, it sends no replies, not even for writes that are confirmed.
redis-py with socket_timeout=5 then sends the batch again and again, and every user is credited several times. When the disk thaws, the connections that
the client closed long ago run more of it, over a later confirmed write. Needs root, loop devices and redis-py.
--control leaves the freeze out.
The freeze is fsfreeze's, as for a snapshot. With --device the block device hangs instead, and the file system blocks only in some runs.
--amid freezes the disk only once the batch has begun."""
from lib.real import *
from lib.device import device
import collections, redis, threading

isolate("-m")
USERS = 100_000
scratch, frozen = tempfile.mkdtemp(), threading.Event()
c = Real(build(scratch), scratch)
keys = [f"balance:{{west/u{u}}}" for u in range(USERS)]
balances = lambda: until_answered(lambda: c.conn("west-2").pipeline([("HGET", k, "cents") for k in keys]), 30, "no reads")
read = lambda: collections.Counter(balances())
allowed = lambda reply: ["1"] if reply == 1 else ["1", None] if "UNKNOWN" in str(reply) else [None] if isinstance(reply, Exception) else []
try:
    with device(c.data("west-1"), size=4 << 30) as disk:
        def freeze(on):
            if "--device" in sys.argv:
                disk.freeze(on)
            else:
                subprocess.run(["fsfreeze", "-f" if on else "-u", disk.path], check=on, capture_output=True)

        def freeze_amid():
            witness = c.conn("west-2")
            while witness("HGET", keys[0], "cents") != "1":
                time.sleep(0.001)
            freeze(True)
            frozen.set()
            print("frozen amid the batch", flush=True)

        try:
            os.rmdir(c.data("west-1") + "/lost+found")
            c.init()
            c.start(*c.names())
            c.found()
            need(c.healthy("west-2"), "the cluster did not start")
            if "--amid" in sys.argv:
                threading.Thread(target=freeze_amid, daemon=True).start()
            elif "--control" not in sys.argv:
                freeze(True)
            time.sleep(5)
            print("an ordinary write through west-1:", c.conn("west-1")("SET", "k{west/k}", 1), flush=True)
            pipe = redis.Redis(port=c.port("west-1"), host="127.0.0.1", socket_timeout=5).pipeline(transaction=False)
            for k in keys:
                pipe.hincrby(k, "cents", 1)
            start, replies = time.monotonic(), []
            try:
                replies = pipe.execute(raise_on_error=False)
                outcome = f"errors {dict(collections.Counter(str(r) for r in replies if isinstance(r, Exception)))}"
            except redis.RedisError as error:
                outcome = repr(error)
            print(f"the batch took {time.monotonic() - start:.1f} s: {outcome}")
            print("users by balance, each credited 1:", dict(before := read()), flush=True)
            right = before == {"1": USERS}
            if "--amid" in sys.argv:  # the calls in flight may fail, as the node gives up leading
                need(frozen.is_set(), "the trial is void: the batch did not begin")
                right = len(replies) == USERS and all(b in allowed(r) for r, b in zip(replies, balances()))
            c.conn("west-2").load(("HSET", k, "cents", 0) for k in keys)
            freeze(False)
            time.sleep(6)
            print("after all were set to 0 through west-2, and the disk thawed:", dict(after := read()))
        finally:
            freeze(False)
            c.close()
finally:
    shutil.rmtree(scratch, ignore_errors=True)
sys.exit(not right or after != {"0": USERS})
