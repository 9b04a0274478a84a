"""Each node has a TCP proxy beside it, as in a service mesh. The open connections between the proxies stop passing, as when a firewall or a
NAT loses its state. New connections work. The cluster must be healthy again within 40 s. Needs root and nft. --control has no proxies.
--mixed: west-1 runs v0.6.0, which does not notice by itself."""
from lib.real import *
import asyncio

isolate("-n")
HOP = 0 if "--control" in sys.argv else 1000  # a proxy passes connections on to the port that is so much higher


async def proxies(ports):
    async def pump(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                writer.write(data)
                await writer.drain()

    async def serve(reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", writer.get_extra_info("sockname")[1] + HOP)
            await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    for port in ports:
        await asyncio.start_server(serve, "127.0.0.1", port)
    await asyncio.Future()


def init(c, plain=Real.init):
    plain(c)
    for n in c.names():
        text = open(path := f"{c.dir}/homestead-config/{n}/homestead.toml").read()
        open(path, "w").write(re.sub(r"peer_listen = .*", f"peer_listen = '127.0.0.1:{c.port(n) + 1 + 2 * HOP}'", text))
    threading.Thread(target=asyncio.run, args=[proxies([c.port(n) + 1 + k for n in c.names() for k in (0, HOP) if HOP])], daemon=True).start()


def dial_from(ports):
    with open("/proc/sys/net/ipv4/ip_local_port_range", "w") as f:
        f.write(ports)


Real.init = init
dial_from("20000 29999")
with real("ae48f48" if "--mixed" in sys.argv else None, shards=3) as c:
    if "--mixed" in sys.argv:
        new = build(c.dir)
        for name in c.names()[1:]:
            c.stop(name)
            c.start(name, binary=new)
            need(c.ready(name), f"{name} did not return")
        need(c.healthy("west-1"), "the trial is void: the cluster is not healthy")
    dial_from("40000 49999")
    ports = "{ %s }" % ", ".join(str(c.port(n) + 1 + HOP) for n in c.names())
    subprocess.run(["nft", "table inet cut { chain c { type filter hook input priority 0; "
                    f"tcp sport 20000-29999 tcp dport {ports} drop; tcp dport 20000-29999 tcp sport {ports} drop; }}; }}"], check=True)
    time.sleep(3)
    took, writers = c.healthy("west-1", 37), c.writable("west-1")
    figure = f"status was {f'healthy after {took + 3:.1f} s' if took else 'not healthy in 40 s'}; of 12 users in each region these could write: {writers}"
    need(took and set(writers.values()) == {12}, figure)
    print(figure)
