"""A feed is older than its RETAIN, and has a write every 70 ms or so. Twelve new groups start with Go's Consume, one by one, with no fault.
Each should begin at the oldest change. Many get ErrGap before any change, and again whenever they are started. With --control RETAIN has not passed."""
from lib.go_client import *

with cluster("--memory", "128MiB", "--shards", "2") as c:
    k, app = c.conn("us-west"), GoClient(c)
    k.sock.settimeout(60)
    until_answered(lambda: k("HS.FEED", "CREATE", "orders", "MATCH", "order:*", "STREAMS", 4, "RETAIN", 3600 if "--control" in sys.argv else 20), 30, "the trial is void: no feed")

    def write():
        conn = c.conn("us-west")
        with contextlib.suppress(OSError):
            for i in range(10**9):
                conn("SET", "order:{us-west/%d}" % i, "paid")

    threading.Thread(target=write, daemon=True).start()
    time.sleep(25)
    failed = 0
    for i in range(12):
        time.sleep(i * 0.37 % 1)  # so as not to keep in step with the trimming
        r = app("Consume", "orders", group=f"group-{i}", seconds=3)
        line = f"group {i}: {len(r['values'])} changes in {r['seconds']:.1f} s"
        if "gap" in r["error"]:
            failed += 1
            line += f", {r['error'][:100]}; started again: {app('Consume', 'orders', group=f'group-{i}', seconds=3)['error'][:30]}"
        else:
            need(r["values"], f"the trial is void: {r}")
        print(line)
    print(failed, "of 12 new groups got ErrGap")
    sys.exit(failed > 0)
