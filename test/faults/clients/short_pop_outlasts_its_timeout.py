"""A region's nodes are down, and its gateway passes requests on. A worker there sends BLPOP with a timeout of 0.1 s, and allows 3 s
for the reply. A job is pushed 0.7 s later, long after that timeout. The pop takes it, and replies only after about 4 s, so the job is lost.
With --control the nodes stay up."""
from lib.dev import *

QUEUE = "jobs:{us-east/q}"
with cluster("--memory", "256MiB", "--shards", "1") as c:
    config = c.dir + "/gateway-us-west.toml"
    gateway = subprocess.Popen([c.binary, "gateway", "--config", config], stderr=subprocess.DEVNULL, env={**os.environ, "XDG_CACHE_HOME": c.dir + "/gateway"})
    try:
        address, producer = re.search(r"(?m)^address = .(.*).$", open(config).read())[1], c.conn("us-east")
        until_answered(lambda: producer("HS.MOVE", QUEUE, "us-east", "PIN"), 20, "the trial is void: no pin")
        until_answered(lambda: Conn(address)("LLEN", QUEUE), 20, "the trial is void: no gateway")
        if "--control" not in sys.argv:
            c.fault("kill", "us-west")
        time.sleep(5)

        def keep_busy():  # as a queue's partition is
            k = c.conn("us-east")
            with contextlib.suppress(OSError):
                while True:
                    k("INCR", "count:{us-east/q}")
        threading.Thread(target=keep_busy, daemon=True).start()
        time.sleep(0.5)
        print("a plain LPOP gives %s in %.0f ms" % timed_ms(lambda: Conn(address)("LPOP", QUEUE)))
        bad = 0
        for patience in 10, 3, 3:
            worker = Conn(address)
            worker.sock.settimeout(patience)
            (push := threading.Timer(0.7, lambda: producer("RPUSH", QUEUE, "job"))).start()
            try:
                reply, ms = timed_ms(lambda: worker("BLPOP", QUEUE, 0.1))
            except TimeoutError:
                reply, ms = "no reply", patience * 1000
            worker.file.close(), worker.sock.close(), push.join(), time.sleep(2)
            print(f"BLPOP 0.1 gives {reply} in {ms:.0f} ms; jobs left: {producer('DEL', QUEUE)}")
            bad += ms > 2000
        sys.exit(bad > 0)
    finally:
        gateway.kill()
