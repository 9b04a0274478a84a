"""limits.md: a batch is "Slowed. Nothing fails, however large", and with libraries that send a whole pipeline first, "keep its replies under 64 MiB".
But while a node slows a batch, its sender is stuck in sending, and so cannot read. After 30 s of that the node closes the connection, and
redis-py, on its defaults, sends the pipeline again from the start. No fault. Here the pipeline credits a user once, reads 8 MB, and imports
a seller's orders into a sorted set, 200 to a command.
Needs redis-py 7.4. --control leaves the reads out, so that no reply has to wait. --port N uses the server there instead, such as Valkey."""
from lib.dev import *
import redis


def trial(addr):
    host, port = addr.split(":")
    client, witness, outcome = redis.Redis(host=host, port=int(port)), Conn(addr), []
    client.set("page:{us-west/p}", "x" * 4000)
    pipe = client.pipeline(transaction=False)
    pipe.incrby("balance:{us-west/u42}", 500)
    for _ in range(0 if "--control" in sys.argv else 2000):
        pipe.get("page:{us-west/p}")
    for i in range(9000):
        pipe.zadd("orders:{us-west/seller}", {f"order-{i}-{j}": j for j in range(200)})

    def send():
        try:
            outcome.append(f"gave {len(pipe.execute())} replies")
        except redis.RedisError as error:
            outcome.append(f"raised {error!r}")

    start = time.monotonic()
    threading.Thread(target=send, daemon=True).start()
    while not outcome and witness("GET", "balance:{us-west/u42}") != "1000":
        need(time.monotonic() - start < 400, "the trial is void: the pipeline took too long")
        time.sleep(0.2)
    balance = witness("GET", "balance:{us-west/u42}")
    print("connections that the server dropped:", re.search(r"evicted_clients:(\d+)", witness("INFO"))[1])
    print(f"after {time.monotonic() - start:.0f} s the pipeline {outcome[0] if outcome else 'is still running'}; one credit of 500 has left a balance of {balance}")
    sys.exit(balance != "500")


if "--port" in sys.argv:
    trial("127.0.0.1:" + sys.argv[-1])
with cluster("--port", "0", "--memory", "256MiB") as c:
    time.sleep(3)
    trial(c.nodes("us-west")[0]["addr"])
