"""moving-data.md: the import waits only for a source "that is down, loading or out of sync, or whose replica has become a primary or is cut off".

A Redis without any replica is followed. A backup job runs `redis-cli --rdb` once, from a host whose firewall drops what it does not serve (here: port 0 of a loopback of our own).
The import must go on following, and cut over. With --control there is no backup job. --whole waits for the import's own end."""
from lib.backups import *

isolate("-n")
with real(shards=1, regions=("west", "east")) as c:
    binary = os.environ["REDIS8_SERVER"]
    server = subprocess.Popen([binary, "--port", "16379", "--save", "", "--dir", c.dir], stdout=subprocess.DEVNULL)
    subprocess.run(["nft", "table inet wall { chain c { type filter hook input priority 0; tcp dport 0 drop; }; }"], check=True)
    until_answered(lambda: Conn("127.0.0.1:16379")("SET", "cart:{1}", "kettle"), 20, "the trial is void: no Redis")
    log = lambda: open(f"{c.dir}/import.log").read()
    run = subprocess.Popen([c.binary, "import", "--from", "redis://127.0.0.1:16379", "--addr", c.addr("west-1"), "--follow"], cwd=c.dir, stdin=subprocess.PIPE, stderr=open(f"{c.dir}/import.log", "w"))
    try:
        need(c.wait(lambda: "Following" in log(), 40), "the trial is void: it never followed")
        control or subprocess.run([binary.replace("redis-server", "redis-cli"), "-p", "16379", "--rdb", f"{c.dir}/nightly.rdb"], check=True, capture_output=True)
        Conn("127.0.0.1:16379")("SET", "cart:{1}", "teapot")
        time.sleep(3)
        run.send_signal(signal.SIGUSR1)
        took = c.wait(lambda: run.poll() is not None, 300 if "--whole" in sys.argv else 30)
        print(*log().splitlines()[-4:], f"exit {run.poll()} after {took} s", sep="\n")
        sys.exit(run.poll() != 0)
    finally:
        run.kill(), server.kill()
