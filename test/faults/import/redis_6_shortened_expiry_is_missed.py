"""moving-data.md: "Each key keeps the time that it has left", and the import "exits with 0 only if they are equal".
An import follows a Redis 6, where a key's time to live is then shortened by 4 s. With --control, it is shortened by 10 s."""
from lib.valkey import *

os.environ["VALKEY_SERVER"] = os.environ["REDIS6_SERVER"]
with real(regions=("west", "east"), shards=1) as c, valkey() as source:
    source.ask("SET", "offer", "open", "PX", 600_000)
    run = subprocess.Popen([c.binary, "import", "--from", f"redis://127.0.0.1:{source.port}", "--addr", c.addr("west-1"), "--follow"],
                           cwd=c.dir, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    need(any(line.startswith("Following") for line in run.stderr), "the trial is void")
    source.ask("PEXPIRE", "offer", source.ask("PTTL", "offer") - (10_000 if "--control" in sys.argv else 4000))
    run.send_signal(signal.SIGUSR1)
    print(run.stderr.read(), "exit", run.wait())
    late = c.conn("west-1")("PTTL", "offer") - source.ask("PTTL", "offer")
    need(run.returncode != 0 or late < 2000, f"the key outlives its original by {late} ms")
