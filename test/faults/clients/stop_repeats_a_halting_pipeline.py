"""A SIGTERM must not split a pipeline whose sender halts now and then, as in a container that is short of processor time. Here redis-rb, on its defaults,
runs for 0.25 s and stands still for 0.6 s. If its connection is closed in a halt, it sends everything again through its load balancer.
Needs Ruby with the redis gem. --control leaves the halts out."""
from lib.real import *
import collections, contextlib, queue, socket, threading

RUBY = """require "redis"
begin
  Redis.new(port: ARGV[0].to_i).pipelined { |p| 700_000.times { |u| p.incrby("balance:{west/u#{u}}", 1) } }
  puts "all were confirmed"
rescue Redis::BaseError => error
  p error
end"""


def balance(listener, addresses):
    """Joins each connection to the first address that takes it."""
    def take(source, pieces):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                pieces.put(data)
        pieces.put(b"")

    def pump(source, sink):
        pieces = queue.SimpleQueue()  # as some proxies buffer without a limit
        threading.Thread(target=take, args=(source, pieces), daemon=True).start()
        with contextlib.suppress(OSError):
            while data := pieces.get():
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    while True:
        client, _ = listener.accept()
        for address in addresses:
            with contextlib.suppress(OSError):
                node = socket.create_connection(address)
                for ends in (client, node), (node, client):
                    threading.Thread(target=pump, args=ends, daemon=True).start()
                break


need_library("Ruby with redis-rb", "ruby", "-rredis", "-e", "")
with real(regions=("west", "east")) as c:
    time.sleep(3)
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=balance, args=(listener, [("127.0.0.1", c.port(n)) for n in ("west-1", "west-2")]), daemon=True).start()
    job = subprocess.Popen(["ruby", "-e", RUBY, str(listener.getsockname()[1])])

    def balances():
        reads = [("HS.DO", key, "READ", "bounded", "RUN", 2, "GET", key) for key in ("balance:{west/u%d}" % u for u in range(100))]
        return collections.Counter(int(r[1][0] or 0) for r in until_answered(lambda: c.conn("east-1").pipeline(reads), 20, "no reads"))

    try:
        need(c.wait(lambda: max(balances()), 120), "the pipeline did not start")
        began, node = time.monotonic(), c.procs["west-1"]
        node.terminate()
        while node.poll() is None:
            time.sleep(0.25)
            if "--control" not in sys.argv:
                job.send_signal(signal.SIGSTOP), time.sleep(0.6), job.send_signal(signal.SIGCONT)
        print(f"the stop took {time.monotonic() - began:.1f} s", flush=True)
        c.wait(lambda: max(balances()) > 1 or job.poll() is not None, 90)
    finally:
        job.kill()
    print("the first 100 users, each credited 1, by balance:", dict(found := balances()))
    sys.exit(max(found) > 1)
