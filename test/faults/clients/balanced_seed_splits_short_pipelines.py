"""Programs use redis.RedisCluster as docs/using/clients.md advises: one address that outlives the nodes (here a round-robin balancer that keeps the client's address), and
dynamic_startup_nodes=False. Threads send short pipelines (DEL, RPUSH a, RPUSH b). Their node gets SIGTERM. After a pipeline without an error, its list must be [a, b].
--control makes the balancer always prefer the same node. --stops=N (6). --no-script leaves out the script_load with which each program begins."""
from lib.real import *
import random, redis

def opt(name, default): return next((a.split("=")[1] for a in sys.argv if a.startswith(f"--{name}=")), default)
BALANCER = 13999

def program():
    client = redis.RedisCluster(host="127.0.0.1", port=BALANCER, dynamic_startup_nodes=False, decode_responses=True)
    "--no-script" in sys.argv or client.script_load("return 1")  # goes to each node in the map
    def request():
        key = "list:{west/u%d}:%d" % (random.randrange(200), random.randrange(10**12))
        with contextlib.suppress(redis.RedisError, redis.exceptions.RedisClusterException):
            (pipe := client.pipeline()).delete(key)
            replies = pipe.rpush(key, "a").rpush(key, "b").execute()
            if replies != [0, 1, 2]:
                os.write(1, f"WRONG {key} {replies}\n".encode())
    used = None
    while True:
        if used != (used := client.get_node_from_key("any").port):
            os.write(1, b"%d\n" % used)
        time.sleep(random.expovariate(float(opt("rate", 100))))
        threading.Thread(target=request, daemon=True).start()

def balance(ports):
    listener = socket.create_server(("127.0.0.1", BALANCER))
    def pump(a, b):
        with contextlib.suppress(OSError):
            while data := a.recv(65536):
                b.sendall(data)
        for s in a, b:
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)
    while True:
        a = listener.accept()[0]
        for port in ports if "--control" in sys.argv else random.sample(ports, len(ports)):
            with contextlib.suppress(OSError):
                b = socket.create_connection(("127.0.0.1", port))
                [threading.Thread(target=pump, args=pair, daemon=True).start() for pair in ((a, b), (b, a))]
                break

if sys.argv[1:2] == ["program"]:
    program()
with real(regions=("west", "east"), shards=12) as c:
    c.writable("west-1"), time.sleep(3)
    threading.Thread(target=balance, args=([c.port(n) for n in c.regions["west"]],), daemon=True).start()
    wrong = 0
    for stop in range(int(opt("stops", 6))):
        programs = [subprocess.Popen([sys.executable, __file__, "program", *sys.argv[1:]], stdout=subprocess.PIPE, text=True) for _ in range(int(opt("programs", 4)))]
        try:
            used = [c.node_at(int(p.stdout.readline())) for p in programs]
            time.sleep(1)
            c.stop(victim := max(used, key=used.count)), time.sleep(2)
        finally:
            [p.kill() for p in programs]
        outputs = [p.communicate()[0].splitlines() for p in programs]
        print(f"stop of {victim}; the programs used", [[u] + [c.node_at(int(x)) for x in lines if x.isdigit()] for u, lines in zip(used, outputs)], flush=True)
        c.start(victim), c.ready(victim)
        for line in (x for lines in outputs for x in lines if x.startswith("WRONG")):
            has = c.conn(victim)("LRANGE", line.split()[1], 0, -1)
            wrong += has != ["a", "b"]
            print("  ", line, "and the list is", has, flush=True)
        time.sleep(1.5)
    print(wrong, "lists are wrong")
    sys.exit(wrong > 0)
