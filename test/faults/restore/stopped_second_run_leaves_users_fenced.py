"""backups.md: after a whole restore has ended, "point the clients at it". A run that meets another says: "let it end, or stop it and
add --others-stopped".

40,000 users have one key, and 200 have a hash of 1,500 fields. A whole restore begins, and the operator, who takes it for interrupted, gives the same command
again. The first run ends with that advice. The operator stops the second with Ctrl-C, and adds --others-stopped, which exits with 0.
Every user must then be served. With --control the operator lets the second run end."""
from lib.backups import *

keys = ["orders:{u%d}" % i for i in range(200)]
with tempfile.TemporaryDirectory() as backup:
    with real(shards=1, regions=("west", "east")) as c:
        c.conn("west-1").load((("HSET", k, *(w for i in range(1500) for w in (i, "kettle"))) for k in keys), batch=10)
        c.conn("west-1").load(("SET", "cart:{small%d}" % i, "kettle") for i in range(40_000))
        need(c.run("west-1", "backup", "create", "--no-encrypt", "--to", folder_bucket(backup))[0] == 0, "the trial is void: no backup")
    with real(shards=1, regions=("west", "east")) as c:
        words, conn = ["restore", "--from", f"file://{backup}", "--addr", c.addr("west-1")], c.conn("west-1")
        begin = lambda: subprocess.Popen([c.binary, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        end = lambda name, p: print(name, p.communicate(timeout=120)[0].strip().splitlines()[-1], f"(exit {p.returncode})")
        first = begin()
        while not isinstance(size := time.sleep(0.1) or conn("DBSIZE"), int) or size < 15_000:
            need(first.poll() is None, "the trial is void: the first run ended too soon")
        second = begin()
        end("first: ", first)
        need(first.returncode and second.poll() is None, "the trial is void: the runs did not overlap")
        if not control:
            c.wait(lambda: any(r != 1500 for r in conn.pipeline([("HLEN", k) for k in keys])), 2)  # as is so for most of its time
            second.send_signal(signal.SIGINT)
        end("second:", second)
        if second.returncode:
            print("third: ", said(last := tool(c, *words, "--others-stopped")))
            need(last.returncode == 0, "the restore does not finish")
        need(ask(c, "west-1", "EXISTS", "homestead:restore") == 0, "the trial is void: the restore is not finished")
        time.sleep(5)
        replies = [conn("HLEN", k) for k in keys]
        wrong = [r for r in replies if r != 1500]
        print(f"status exits with {c.run('west-1', 'status')[0]}; {len(wrong)} of {len(keys)} users are not served:", *set(wrong))
        sys.exit(bool(wrong))
