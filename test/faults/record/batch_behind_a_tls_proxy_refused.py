"""limits.md: a client that "sends a batch of 32 KiB or more, over a link of any speed, and waits for its replies" is "Slowed. Nothing fails".
redis-py sends one pipeline to an idle cluster over 100 Mbit/s, through a load balancer that ends TLS. Its records end where requests do, and the balancer
hands on whole records, so the node takes the batch for live traffic and refuses most of it. The links between regions carry 5 MB/s, as in
record/batch_over_a_slower_link_refused.py. --control has the same link and balancer without TLS. Needs redis-py and openssl."""
import collections, multiprocessing, redis, ssl
from lib.dev import *

SO_MAX_PACING_RATE, COUNT, SIZE, TLS = 47, 30_000, 600, "--control" not in sys.argv


def balancer(listener, node, pem):
    import asyncio

    async def pipe(source, sink):
        while data := await source.read(65536):
            sink.write(data)
            await sink.drain()

    async def accept(reader, writer):
        node_reader, node_writer = await asyncio.open_connection(*node.rsplit(":", 1))
        await asyncio.gather(pipe(reader, node_writer), pipe(node_reader, writer))

    async def serve():
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(pem)
        await (await asyncio.start_server(accept, sock=listener, ssl=context if TLS else None)).serve_forever()
    asyncio.run(serve())


with cluster("--port", "0", "--memory", "256MiB") as c:
    c.await_ready()
    for region in REGIONS[1:]:
        c.fault("cap", "us-west", region, "5MB")
    pem = c.dir + "/balancer.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost", "-keyout", pem, "-out", pem], check=True, capture_output=True)
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1460)
    proxy = multiprocessing.get_context("fork").Process(target=balancer, args=(listener, c.nodes("us-west")[0]["addr"], pem), daemon=True)
    proxy.start()
    time.sleep(3)
    client = redis.Redis("127.0.0.1", listener.getsockname()[1], ssl=TLS, ssl_cert_reqs="none", socket_timeout=120)
    conn = client.connection_pool.get_connection()
    conn._sock.setsockopt(socket.SOL_SOCKET, SO_MAX_PACING_RATE, 100 * 125_000)
    client.connection_pool.release(conn)
    batch = client.pipeline(transaction=False)
    for i in range(COUNT):
        batch.rpush("orders:{us-west/u%d}" % (i % 4000), os.urandom(SIZE // 2).hex())
    errors = collections.Counter(str(r) for r in batch.execute(raise_on_error=False) if isinstance(r, Exception))
    proxy.kill()
    for cause, count in errors.most_common():
        print(count, cause)
    figure = f"{errors.total()} of a batch's {COUNT} writes failed"
    need(not errors, figure)
    print(figure)
