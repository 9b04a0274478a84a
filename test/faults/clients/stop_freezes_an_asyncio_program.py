"""Ten programs each have one redis.asyncio.RedisCluster on its defaults. One task sends INCR, and another MULTI transactions, each five times a second.
Their node gets SIGTERM. No program's event loop may freeze. --control stops another node. --stops=N (4), --tls, --kinds=..., --tasks=N of each kind, --seed=own|other."""
from lib.real import *
import asyncio, faulthandler, random, redis, redis.asyncio

def opt(name, default): return next((a.split("=")[1] for a in sys.argv if a.startswith(f"--{name}=")), default)

async def program(port, folder):
    secure = dict(ssl=True, ssl_ca_certs=f"{folder}/homestead-config/ca.pem", username="shop", password=PASSWORD) if "--tls" in sys.argv else {}
    client = await redis.asyncio.RedisCluster(host="127.0.0.1", port=port, **secure)
    async def task(kind):
        key = "n:{west/u%d}" % random.randrange(10**9)
        while True:
            await asyncio.sleep(random.expovariate(1 / float(opt("think", 0.2))))
            with contextlib.suppress(Exception):
                if kind == "plain":
                    await client.incr(key)
                    continue
                if kind == "bare":
                    await client.pipeline(transaction=True).incr(key).expire(key, 60).execute()
                    continue
                async with client.pipeline(transaction=kind != "pipe") as pipe:
                    if kind == "watch":
                        await pipe.watch(key), await pipe.get(key), pipe.multi()
                    await pipe.incr(key).expire(key, 60).execute()
    _tasks = [asyncio.create_task(task(k)) for k in opt("kinds", "plain,bare").split(",") * int(opt("tasks", 1))]
    print(client.get_node_from_key("any").port, flush=True)
    while True:
        faulthandler.dump_traceback_later(float(opt("frozen", 5)), exit=True)  # fires only if the event loop stands still for so long
        await asyncio.sleep(0.2)

if sys.argv[1:2] == ["program"]:
    asyncio.run(program(int(sys.argv[2]), sys.argv[3]))

with real(regions=("west", "east"), shards=12, tls="--tls" in sys.argv) as c:
    c.writable("west-1"), time.sleep(3)
    def start(seed): return subprocess.Popen([sys.executable, __file__, "program", str(c.port(seed)), c.dir, *sys.argv[1:]], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    own = c.node_at(int((probe := start("west-1")).stdout.readline()))
    probe.kill(), probe.wait()
    other, frozen, stack, count = next(n for n in c.regions["west"] if n != own), 0, "", int(opt("programs", 10))
    for stop in range(stops := int(opt("stops", 4))):
        programs = [start(own if opt("seed", "own") == "own" else other) for _ in range(count)]
        try:
            used = [c.node_at(int(p.stdout.readline())) for p in programs]
            time.sleep(1.5)
            victim = next(n for n in c.regions["west"] if n not in used) if "--control" in sys.argv else used[0]
            c.stop(victim), c.start(victim), time.sleep(float(opt("frozen", 5)) + 0.5)
            stacks = [text for p in programs if p.poll() is not None and "Timeout (" in (text := p.stderr.read())]
        finally:
            [(p.kill(), p.wait()) for p in programs]
        frozen, stack = frozen + len(stacks), stacks[0] if stacks else stack
        print(f"stop of {victim}, which {used.count(victim)} programs used: {len(stacks)} froze", flush=True)
        c.ready(victim)
    print(*[line for line in stack.splitlines() if "/redis/" in line or "Thread" in line or " join" in line], sep="\n")
    print(f"{frozen} of {stops * count} event loops froze")
    sys.exit(frozen > 0)
