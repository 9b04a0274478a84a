"""A node must answer within 1.8 s in every state, and never exit. It is sent every command that it lists, bare and inside MULTI,
on both ports and under three libraries' names: before the founding, without its volume, emptied and without peers, drained,
removed, and while it stops. A closed port or connection counts as an answer. No write that was refused may appear later."""
from lib.real import *
from concurrent.futures import ThreadPoolExecutor

NAME, KEY, SLACK = "west-1", "k:{west/u}", 0.7
# Other commands get their key, and then ones.
SPELLED = [text.split() for text in (
    "INFO keyspace", "INFO everything", "CLUSTER SLOTS", "CLUSTER SHARDS", "CLUSTER NODES", "CLUSTER INFO", "CLIENT LIST", "CONFIG GET *",
    "SLOWLOG GET", "SCRIPT LOAD return", "SCAN 0", f"OBJECT FREQ {KEY}", f"EVAL return 1 {KEY}", f"XREAD BLOCK 10 STREAMS {KEY} $",
    f"HS.DO {KEY} READ strong RUN 2 GET {KEY}", f"FCALL hs.do 1 {KEY} ONCE a RUN 2 DEL {KEY}", f"HS.MOVE {KEY} west", "HS.FEED LIST",
    *(f"HS.ADMIN {verb}" for verb in ("STATUS", "NODES", "TOP", "PROBE", "REGION", "REGIONS", "REPLICAS")))]


def all_requests(conn):
    for name, arity, flags, *_ in conn("COMMAND"):
        words = [name, KEY, *["1"] * abs(arity)][:abs(arity)]
        yield [*words[:-1], "0.01"] if "blocking" in flags else words
    yield from SPELLED


def ask(port, library, requests):
    """Returns the last reply, and how long all took."""
    began = time.monotonic()
    try:
        conn = Conn(f"127.0.0.1:{port}")
        with conn.sock:
            conn.sock.settimeout(8)
            reply = conn.pipeline([("CLIENT", "SETINFO", "LIB-NAME", library), *requests])[-1]
    except (OSError, EOFError) as error:
        reply = repr(error)
    return reply, time.monotonic() - began


def sweep(state):
    trials = [(c.port(NAME) + offset, library, requests)
              for words in REQUESTS for offset, library in ((0, "go-redis"), (10_000, "ioredis"), (10_000, "redis-py"))
              for requests in ([words], [["MULTI"], words, ["EXEC"]])]
    trials += [(port, library, [["SET", f"{state}-{i}{KEY}", 1]]) for i, (port, library, _) in enumerate(trials[:6])]
    with ThreadPoolExecutor(200) as pool:
        results = list(pool.map(lambda trial: ask(*trial), trials))
    late = [(trial, result) for trial, result in zip(trials, results) if result[1] > 1.8 + SLACK]
    refused.extend(trial[2][0][1] for trial, (reply, _) in zip(trials[-6:], results[-6:]) if str(reply).startswith("TRYAGAIN"))
    print(f"{state}: {len(late)} of {len(trials)} were late, and the slowest took {max(took for _, took in results):.1f} s", *late[:4], flush=True)
    faults.extend(late)
    if "panic" in open(f"{c.dir}/{NAME}.log").read() or state != "stopping" and c.procs[NAME].poll() is not None:
        sys.exit(f"{NAME} has exited")


def start():
    c.start(NAME)
    need(c.wait(lambda: " 200 " in c.http(NAME, "/healthz")[:15], 20) is not None, "the trial is void: the node did not start")
    time.sleep(0.5)


with tempfile.TemporaryDirectory() as scratch, contextlib.closing(Real(build(scratch), scratch, regions=("west", "east"), size=4, shards=4)) as c:
    faults, refused, others = [], [], [name for name in c.names() if name != NAME]
    c.init()
    c.start(*others), start()
    REQUESTS = list(all_requests(c.conn(NAME)))
    sweep("unfounded")
    c.found()
    need(c.healthy(NAME) is not None, "the trial is void: the cluster is not healthy")

    store = f"{c.data(NAME)}/store"
    c.stop(NAME), os.rename(store, away := f"{c.dir}/volume"), os.mkdir(store), start()
    sweep("without its volume")
    os.rmdir(store), os.rename(away, store)

    c.stop(*others), c.power_off(NAME), shutil.rmtree(c.data(NAME)), start()
    sweep("emptied")
    c.start(*others)
    need(c.healthy(NAME, 60) is not None, "the trial is void: the emptied node did not recover")

    holder = c.conn(NAME)  # which keeps the ports open
    holder.pipeline([("CLIENT", "SETINFO", "LIB-NAME", "redis-py"), ("WATCH", KEY)])
    c.procs[NAME].terminate()
    sweep("stopping")
    holder.sock.close(), c.stop(NAME), start()

    need(c.run(others[0], "nodes", "drain", NAME)[0] == 0, "the trial is void: the drain failed")
    sweep("drained")

    shutil.copytree(folder := f"{c.dir}/homestead-config/{NAME}", kept := f"{c.dir}/kept")
    c.regions["west"].remove(NAME), c.init(), shutil.copytree(kept, folder, dirs_exist_ok=True), time.sleep(12)
    sweep("removed")

    landed = [key for key in refused if c.conn(others[0])("EXISTS", key) != 0]
    print(f"{len(landed)} of {len(refused)} refused writes have appeared")
    sys.exit(bool(faults or landed))
