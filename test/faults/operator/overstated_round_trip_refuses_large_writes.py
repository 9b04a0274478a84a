"""The manual: "No promise depends on rtt_ms". The description says 3000 ms, which `init` takes, and the links are fast. Every write of 300 kB is then
refused. (At 10000 a takeover also took 11 and 29 s.)  --control: 30 ms."""
from lib.real import *

isolate("-m", "-n")
with real(shards=2) as c:
    c.stop(*c.names())
    text = re.sub(r"(east|eu) = \d+", r"\1 = " + ("30" if "--control" in sys.argv else "3000"), open(c.dir + "/cluster.toml").read())
    open(c.dir + "/cluster.toml", "w").write(text)
    subprocess.run([c.binary, "init", "cluster.toml"], cwd=c.dir, check=True, capture_output=True)
    c.start(*c.names())
    need(c.healthy("west-1"), "the cluster did not start")
    time.sleep(10)
    replies = [c.conn("west-1")("SET", "big:{west/u1}", noise(300_000)) for _ in range(8)]
    figure = f"{replies.count('OK')} of 8 large writes pass ({replies[-1][:70]})"
    need("OK" in replies, figure)
    print(figure)
