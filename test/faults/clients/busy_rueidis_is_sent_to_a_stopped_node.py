"""A rueidis cluster client on its defaults runs an import: SET job running, then 40 goroutines send pipelines for one shop, and one updates job every 0.2 s.
Its map is stale, as a node has come back. That node is then stopped cleanly, and stays down. Writes of job must work again within seconds. Needs Go.
--control has the client connect after the leads have returned, so that it is never redirected."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "os"; "time"; "strconv"; "sync/atomic"; "github.com/redis/rueidis")
func main() {
	ctx := context.Background()
	c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{os.Args[1]}, DisableCache: true})
	if err != nil { panic(err) }
	fmt.Println("connected")
	var job, shop string
	fmt.Scan(&job, &shop)
	set := func(v string) error { return c.Do(ctx, c.B().Set().Key(job).Value(v).Build()).Error() }
	if err := set("running"); err != nil { panic(err) }
	var loaded atomic.Int64
	loaders, _ := strconv.Atoi(os.Args[2])
	for w := range loaders {
		go func() {
			for {
				var cmds rueidis.Commands
				for i := range 1000 { cmds = append(cmds, c.B().Set().Key(fmt.Sprintf("%s:%d", shop, (w*7+i)%5000)).Value("9.99").Build()) }
				for _, r := range c.DoMulti(ctx, cmds...) { if r.Error() == nil { loaded.Add(1) } }
			}
		}()
	}
	for {
		time.Sleep(200 * time.Millisecond)
		start := time.Now()
		err := set("still running")
		fmt.Printf("%.2f %d %v\\n", time.Since(start).Seconds(), loaded.Load(), err)
	}
}
"""
with real(regions=("west", "east")) as c:
    open(source := c.dir + "/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", c.dir + "/app", source], check=True)
    conn = c.conn("west-2")
    def leader(key):
        slot = conn("CLUSTER", "KEYSLOT", key)
        return next(c.node_at(s[2][1]) for s in conn.layout() if s[0] <= slot <= s[1])
    def connect():
        app = subprocess.Popen([c.dir + "/app", c.addr("west-2"), os.environ.get("LOADERS", "40")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        app.stdout.readline()
        return app
    c.stop("west-1"), time.sleep(2)
    before = {k: leader(k) for k in (f"job:{{west/{i}}}" for i in range(60))}
    app = None if "--control" in sys.argv else connect()
    try:
        c.start("west-1")
        need(c.wait(lambda: sum(c.node_at(s[2][1]) == "west-1" for s in conn.layout()) >= 2, 60), "void: no lead returned")
        time.sleep(3)
        app = app or connect()
        job = next(k for k in before if leader(k) == "west-1")
        shop = next(k for k in before if leader(k) == before[k] == before[job]).replace("job", "price")
        print(job, shop, file=app.stdin, flush=True)
        lines = []
        threading.Thread(target=lambda: [lines.append((time.monotonic(), x.strip())) for x in app.stdout], daemon=True).start()
        time.sleep(3)
        c.stop("west-1")
        stopped = time.monotonic()
        time.sleep(25)
        print(job, "was at", before[job], "then at west-1, and is now at", leader(job), "; another client's write:", conn("SET", job, "x"))
    finally:
        app and app.kill()
    for at, line in lines[::max(1, len(lines) // 15)]:
        print(f"{at - stopped:5.1f} s after the stop: took, loaded, error: {line}")
    late = [line for at, line in lines if at > stopped + 10]
    failed = [x for x in late if not x.endswith("<nil>")]
    print(f"from 10 to 25 s after the stop, {len(failed)} of {len(late)} writes of job failed")
    need(leader(job) == before[job], "void: the lead went to the third node")
    sys.exit(not late or len(failed) > len(late) / 2)
