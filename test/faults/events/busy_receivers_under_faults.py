"""Many senders outrun three receivers, so that couriers leave sends in the store, while nodes and regions fail and the shards double.
Each receiver checks that each sender's numbers count up, and must get them all. --seed=N draws other faults."""
import random
from lib.dev import *
from lib.strikes import double_shards, strike

SEED = int(next((a[7:] for a in sys.argv if a.startswith("--seed=")), 1))
RECEIVERS = ["{%s/shop%d}" % (REGIONS[i], i) for i in range(3)]
RECEIVE = "if redis.call('HINCRBY', KEYS[1], ARGV[1], 1) ~= tonumber(ARGV[2]) then redis.call('RPUSH', KEYS[2], ARGV[1] .. ' ' .. ARGV[2]) end"
SEND = """for i = 1, 8 do
  redis.call('HS.SEND', 'EVAL', ARGV[1], 2, 'got' .. ARGV[2], 'wrong' .. ARGV[2], KEYS[1], redis.call('HINCRBY', KEYS[1], ARGV[2], 1), string.rep('x', 6000))
end"""
SENDERS = {region: ["sent{%s/u%d}" % (region, i) for i in range(20)] for region in REGIONS}
ended, refusals = threading.Event(), set()


def send(c: Cluster, region: str) -> None:
    while not ended.wait(0.1):
        with contextlib.suppress(OSError):
            replies = c.conn(region, random.randrange(3)).pipeline([("EVAL", SEND, 1, key, RECEIVE, random.choice(RECEIVERS)) for key in SENDERS[region]])
            refusals.update(reply for reply in replies if isinstance(reply, Error))


def counts(conn: Conn, key: str) -> dict[str, str]:
    reply = until_answered(lambda: conn("HGETALL", key), 30, "no read")
    return dict(zip(reply[::2], reply[1::2]))


with cluster("--port", "0", "--memory", "128MiB", "--shards", "3") as c:
    draws = random.Random(SEED)
    threads = [threading.Thread(target=send, args=(c, region), daemon=True) for region in REGIONS]
    for thread in threads:
        thread.start()
    for turn in range(6):
        time.sleep(2)
        if turn == 3:
            double_shards(c, 6, "--no-wait")
        strike(c, draws)
    ended.set()
    for thread in threads:
        thread.join()
    double_shards(c, 6)
    time.sleep(3)
    conn = c.conn("us-west")
    sent = {(sender, receiver): n for senders in SENDERS.values() for sender in senders for receiver, n in counts(conn, sender).items()}
    print(sum(map(int, sent.values())), "sends;", *sorted(refusals), sep="\n  ")
    need(sent and all(r.startswith(("TRYAGAIN", "UNKNOWN", "LOADING")) for r in refusals), "the trial is void")

    def arrived() -> dict | Error:
        got = {(sender, receiver): n for receiver in RECEIVERS for sender, n in counts(conn, "got" + receiver).items()}
        for receiver in RECEIVERS:
            need(not (wrong := until_answered(lambda: conn("LRANGE", "wrong" + receiver, 0, 5), 30, "no read")), f"{receiver} got {wrong} out of turn")
        return got if got == sent else Error()

    until_answered(arrived, 120, "not all have arrived")
