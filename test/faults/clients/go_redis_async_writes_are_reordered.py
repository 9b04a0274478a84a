"""go-redis's AsyncAutoPipeline on a ClusterClient. Each caller sends unawaited RPUSHes of rising numbers. Each node is restarted cleanly, twice, and takes its leads back.
The lists must be in order. Needs Go. --control restarts nothing. --half leaves FullDuplex off.
--polling has 64 callers that hardly pause, and a new slot map each second, so that a write takes one while an earlier write is passed on.
--valkey has each primary of a Valkey Cluster hand over to a replica before its restart."""
from lib.valkey import *

CALLERS, PAUSE_MS, INTERVAL = (64, 3, "time.Second") if "--polling" in sys.argv else (4, 100, "0")
GO = """package main
import ("context"; "fmt"; "os"; "sync"; "time"; "math/rand"; "github.com/redis/go-redis/v9")
func main() {
	ctx := context.Background()
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{os.Args[1]}, ClusterStateReloadInterval: INTERVAL})
	p, err := c.AsyncAutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: os.Args[2] == "full"})
	if err != nil { panic(err) }
	stop := make(chan bool)
	go func() { fmt.Scanln(); close(stop) }()
	var all sync.WaitGroup
	for u := range CALLERS {
		all.Go(func() {
			for n := 0; ; {
				select { case <-stop: return; default: }
				var cmds []*redis.IntCmd
				for range 5 {
					n++
					cmds = append(cmds, p.RPush(ctx, fmt.Sprint("list:", u), n))
					time.Sleep(time.Duration(rand.Intn(600))*time.Microsecond)
				}
				for _, cmd := range cmds { if cmd.Err() != nil { fmt.Println(cmd) } }
				time.Sleep(time.Duration(rand.Intn(PAUSE_MS))*time.Millisecond)
			}
		})
	}
	all.Wait()
}
""".replace("CALLERS", str(CALLERS)).replace("PAUSE_MS", str(PAUSE_MS)).replace("INTERVAL", INTERVAL)


def launch(folder, address):
    open(source := folder + "/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", folder + "/app", source], check=True)
    return subprocess.Popen([folder + "/app", address, "half" if "--half" in sys.argv else "full"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def judge(app, ask):
    errors = app.communicate("\n", timeout=60)[0].splitlines()
    wrong = total = 0
    for u in range(CALLERS):
        got = [*map(int, until_answered(lambda: ask("LRANGE", f"list:{u}", 0, -1), 20, "no read"))]
        total += len(got)
        for i in range(1, len(got)):
            if got[i] <= got[i - 1]:
                wrong += 1
                print(f"list:{u} has", got[max(i - 4, 0):i + 4])
    print(f"{wrong} of {total} pushes are out of order or repeated; {len(errors)} errors", errors[:3])
    sys.exit(bool(wrong))


if "--valkey" in sys.argv:
    with replicated_valkey() as v:
        app = launch(v.folder, f"127.0.0.1:{v.ports[0]}")
        for i in range(6):
            time.sleep(2), v.ask(v.ports[(i + 1) % 3], "CLUSTER", "FAILOVER"), time.sleep(1)
            v.servers[port := v.ports[i % 3]].terminate(), v.servers[port].wait(), v.start(port)
        judge(app, lambda *words: v.ask(v.ports[0], *words))
with real() as c:
    app = launch(c.dir, c.addr("west-2"))
    for name in c.regions["west"] * 2:
        time.sleep(2)
        if "--control" not in sys.argv:
            c.stop(name)
            c.start(name)
            need(c.wait(lambda: sum(c.node_at(s[2][1]) == name for s in c.conn("west-1" if name != "west-1" else "west-2").layout()) >= 2, 60), "void: no lead returned")
        time.sleep(3)
    judge(app, lambda *words: c.conn("west-1")(*words))
