"""clients.md: "Keep read timeouts at 2 s or more", and a slowed batch of redis-py's runs once. So a batch must not wait for room in silence while its
window answers others. Here redis-py, with socket_timeout=5, sends 5,000 INCRs in one pipeline, while eight jobs copy other users' documents of 100 kB. If it
times out on a reply, it sends the whole pipeline again. No fault. Needs redis-py. Arguments: the jobs, and the timeout. --ruby uses redis-rb on its
defaults. --control leaves the jobs out, and --valkey runs it all on Valkey."""
from lib.real import *
import collections, concurrent.futures

need_library("redis-py", sys.executable, "-c", "import redis")
import redis

given = [a for a in sys.argv[1:] if a[0] != "-"]
JOBS, TIMEOUT = given + ["8", "5"][len(given):]
USERS, ROUNDS, DOCUMENTS = 5000, 3, 10
RUBY = """require "redis"; r = Redis.new(port: ARGV[0].to_i); r.pipelined { |p| %d.times { |u| p.incr("balance:{us-west/#{ARGV[1]}-#{u}}") } }""" % USERS


def key(kind, job, u):
    return f"{kind}:{{us-west/job{job}-{u % DOCUMENTS}}}"


def back_up(port, job):
    pipe = redis.Redis(port=port).pipeline(transaction=False)
    for u in range(400):
        pipe.incr(key("version", job, u)).copy(key("document", job, u), key("backup", job, u), replace=True)
    pipe.execute(raise_on_error=False)


def credit(port, batch):
    if "--ruby" in sys.argv:
        return subprocess.run(["ruby", "-e", RUBY, str(port), str(batch)], capture_output=True, text=True).stderr[:200] or "no error"
    pipe = redis.Redis(port=port, socket_timeout=float(TIMEOUT)).pipeline(transaction=False)
    for u in range(USERS):
        pipe.incr(f"balance:{{us-west/{batch}-{u}}}")
    try:
        return f"{sum(isinstance(r, Exception) for r in pipe.execute(raise_on_error=False))} errors"
    except redis.RedisError as error:
        return repr(error)


@contextlib.contextmanager
def server():
    if "--valkey" not in sys.argv:
        with cluster("--shards", "4", "--memory", "128MiB") as c:
            time.sleep(3)
            yield int(c.nodes("us-west")[0]["addr"].split(":")[1])
        return
    with tempfile.TemporaryDirectory() as folder:
        valkey = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), "--port", "7000", "--bind", "127.0.0.1", "--save", ""], cwd=folder, stdout=subprocess.DEVNULL)
        try:
            until_answered(lambda: Conn("127.0.0.1:7000")("PING"), 10, "Valkey did not start")
            yield 7000
        finally:
            valkey.kill()


with server() as port, concurrent.futures.ThreadPoolExecutor(32) as pool:
    jobs = range(0 if "--control" in sys.argv else int(JOBS))
    Conn(f"127.0.0.1:{port}").load((("SET", key("document", j, u), noise(100_000)) for j in jobs for u in range(DOCUMENTS)), 5)
    for turn in range(ROUNDS):
        running, credits = [pool.submit(back_up, port, j) for j in jobs], {}
        for batch in range(3 * turn, 3 * turn + 3):
            time.sleep(0.4)
            credits[batch] = pool.submit(timed_ms, lambda b=batch: credit(port, b))
        concurrent.futures.wait([*running, *credits.values()])
        time.sleep(3)
        most = 0
        for batch, done in credits.items():
            outcome, ms = done.result()
            reads = [("GET", f"balance:{{us-west/{batch}-{u}}}") for u in range(USERS)]
            found = collections.Counter(int(r or 0) for r in until_answered(lambda: Conn(f"127.0.0.1:{port}").pipeline(reads), 20, "no reads"))
            print(f"one credit each took {ms / 1000:.1f} s, with {outcome}; users by balance: {dict(found)}", flush=True)
            most = max(most, *found)
        need(most <= 1, "some users were credited more than once")
