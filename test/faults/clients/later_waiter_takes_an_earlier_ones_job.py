"""queues.md: "Clients that wait on the same node are served in order of arrival". If two jobs come at once, both waiters are called at once,
and the second may take the first one's job, which then gets nothing. There is no fault.
"count": the first waits for one job, and the second for up to ten. "group": the same with XREADGROUP.
"keys": the first waits for urgent, the second for urgent or normal, and each gets a job.
--control sends the two jobs a second apart. --valkey runs it on Valkey."""
from lib.valkey import *

TRIALS = 30
with either_server() as port, ThreadPoolExecutor(3 * TRIALS) as pool:
    def first_gets_nothing(case, n):
        a, b = (f"{name}:{{us-west/{case}{n}}}" for name in ("urgent", "normal"))
        waits, jobs = {
            "count": ([("BLPOP", a, 9), ("BLMPOP", 9, 1, a, "LEFT", "COUNT", 10)], [("RPUSH", a, 1), ("RPUSH", a, 2)]),
            "group": ([("XREADGROUP", "GROUP", "g", f"c{k}", "COUNT", k, "BLOCK", 9000, "STREAMS", a, ">") for k in (1, 10)], [("XADD", a, "*", "job", 1)] * 2),
            "keys": ([("BLPOP", a, 9), ("BLPOP", a, b, 9)], [("RPUSH", a, 1), ("RPUSH", b, 2)]),
        }[case]
        producer, *conns = (Conn(f"127.0.0.1:{port}") for _ in range(3))
        if case == "group":
            producer("XGROUP", "CREATE", a, "g", "$", "MKSTREAM")
        with ThreadPoolExecutor() as waiters:
            replies = []
            for conn, wait in zip(conns, waits):
                conn.sock.settimeout(20)
                replies.append(waiters.submit(conn, *wait))
                time.sleep(1.5)
            time.sleep(n / 15)
            for part in [[job] for job in jobs] if "--control" in sys.argv else [jobs]:
                need(isinstance(producer.pipeline([("MULTI",), *part, ("EXEC",)])[-1], list), "the trial is void: the push failed")
                time.sleep(1)
            return replies[0].result() is None and isinstance(replies[1].result(), list)

    time.sleep(3)
    trials = {case: [pool.submit(first_gets_nothing, case, n) for n in range(TRIALS)] for case in ("count", "group", "keys")}
    passed = {case: sum(t.result() for t in some) for case, some in trials.items()}
    print(f"of {TRIALS} trials each, the first waiter timed out while the second took its job in {passed}")
    sys.exit(any(passed.values()))
