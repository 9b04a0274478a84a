"""An import that follows a Valkey on port 7000, which has a replica on 7001 and a Sentinel on 7002."""
from lib.valkey import *

keys = [f"order:{i}" for i in range(150)]


def ask_sentinel(order, seconds=10):
    return until_answered(lambda: Conn("127.0.0.1:7002")("SENTINEL", order, "shop"), seconds, "the trial is void: no Sentinel")


def leader():
    return ":".join(ask_sentinel("get-master-addr-by-name"))


@contextlib.contextmanager
def following(c, replica, *settings):
    """Yields the import, once it has the first 100 orders. The settings are further lines of Sentinel's file."""
    until_answered(lambda: "master_link_status:up" in replica.ask("INFO", "replication") or Error(), 20, "the trial is void: the replica never synced")
    with open(f"{c.dir}/sentinel.conf", "w") as file:
        print("port 7002", "bind 127.0.0.1", "sentinel monitor shop 127.0.0.1 7000 1", *settings, sep="\n", file=file)
    with contextlib.ExitStack() as ending:
        sentinel = subprocess.Popen([os.environ.get("VALKEY_SERVER", "valkey-server"), f"{c.dir}/sentinel.conf", "--sentinel"], cwd=c.dir, stdout=subprocess.DEVNULL)
        ending.callback(sentinel.kill)
        Conn(leader()).load([*(("SET", key, "paid") for key in keys[:100]), ("WAIT", 1, 3000)])
        run = subprocess.Popen([c.binary, "import", "--from", "redis://127.0.0.1:7000", "--addr", c.addr("west-1"), "--follow"],
                               cwd=c.dir, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        ending.callback(run.kill)
        watchdog = threading.Timer(170, run.kill)
        watchdog.start()
        ending.callback(watchdog.cancel)
        need(any(line.startswith("Following:") for line in run.stdout), "the trial is void: the import never followed")
        yield run


def write_after_the_failover(c):
    need(c.wait(lambda: leader().endswith("7001"), 40), "the trial is void: no failover")
    Conn(leader()).load(("SET", key, "paid") for key in keys[100:])


def orders_copied(c, run):
    """Waits for the import to end."""
    print(*run.stdout.read().splitlines()[-6:], sep="\n")
    run.wait()
    return until_answered(lambda: c.conn("west-1").pipeline([("GET", key) for key in keys]), 20, "the trial is void: no answer").count("paid")


def judge(run, copied):
    print(f"exit {run.returncode}; Sentinel's primary, {leader()}, has {Conn(leader())('DBSIZE')} orders, and the cluster {copied}")
    sys.exit(run.returncode == 0 and copied != len(keys))
