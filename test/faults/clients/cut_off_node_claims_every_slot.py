"""Ten go-redis cluster clients on their defaults, and ten of rueidis, write only a key that a healthy node leads. Another node is cut off from its peers, but not
from clients. After 10 s, hardly any write may fail. Needs Go. --control kills that node instead. --second sets ClusterStateReloadInterval as docs/using/clients.md advises."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "os"; "slices"; "time"; "github.com/redis/rueidis"; "github.com/redis/go-redis/v9")
func main() {
	ctx, key, addrs := context.Background(), os.Args[1], os.Args[3:]
	reload, _ := time.ParseDuration(os.Args[2])
	for i := range 10 {
		g := redis.NewClusterClient(&redis.ClusterOptions{Addrs: slices.Clone(addrs), ClusterStateReloadInterval: reload})
		r, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: slices.Clone(addrs), DisableCache: true})
		if err != nil { panic(err) }
		go func() { for ; ; time.Sleep(time.Second / 4) { fmt.Println("go-redis", i, g.Set(ctx, key, 1, 0).Err()) } }()
		go func() { for ; ; time.Sleep(time.Second / 4) { fmt.Println("rueidis", i, r.Do(ctx, r.B().Set().Key(key).Value("1").Build()).Error()) } }()
	}
	select {}
}
"""
plain = subprocess.Popen
def grouped(words, **options):  # each node gets a group of its own, by which iptables knows its packets
    node = re.search(r"config/west-(\d)/", " ".join(words)) if isinstance(words, list) else None
    return plain(words, **options, **({"group": 7000 + int(node[1])} if node else {}))
subprocess.Popen = grouped

isolate("-n")
with real(regions=("west", "east")) as c:
    open(source := c.dir + "/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", c.dir + "/app", source], check=True)
    c.writable("west-1"), time.sleep(3)
    west, key, conn = c.regions["west"], "k{west/u1}", c.conn("west-1")
    slot = conn("CLUSTER", "KEYSLOT", key)
    leader = next(c.node_at(s[2][1]) for s in conn.layout() if s[0] <= slot <= s[1])
    victim = next(n for n in west if n != leader)
    app = subprocess.Popen([c.dir + "/app", key, "1s" if "--second" in sys.argv else "0s", *map(c.addr, west)], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    lines = []
    try:
        threading.Thread(target=lambda: [lines.append((time.monotonic(), *x.strip().split(" ", 2))) for x in app.stdout], daemon=True).start()
        time.sleep(2)
        if "--control" in sys.argv:
            c.stop(victim, sig=signal.SIGKILL)
        else:
            peers = ",".join(str(c.port(n) + 1) for n in c.names())
            for rule in f"--dport {c.port(victim) + 1}", f"--sport {c.port(victim) + 1}", f"-m owner --gid-owner {7000 + int(victim[-1])} -m multiport --dports {peers}":
                subprocess.run(f"iptables -A OUTPUT -p tcp {rule} -j DROP".split(), check=True)
        start = time.monotonic()
        time.sleep(30 if "--second" in sys.argv else 80)
    finally:
        app.kill()
    print(leader, "leads the key, and writes for", c.writable(leader)["west"], "of 12 users; the fault is at", victim)
    bad = 0
    for library in "go-redis", "rueidis":
        late = [x for x in lines if x[0] > start + 10 and x[1] == library]
        failed = [x for x in late if x[3] != "<nil>"]
        bad += len(failed) > 3
        print(f"{library}: {len(failed)} of {len(late)} writes failed, at {len({x[2] for x in failed})} of 10 clients", failed and f"from {failed[0][0] - start:.0f} to {failed[-1][0] - start:.0f} s: {failed[-1][3]}")
    sys.exit(bad > 0)
