"""A rueidis cluster client sends one long DoMulti: SET job running, many other writes, SET job done. Every reply is OK, and job ends as "running".
Its slot map is stale, as a node has come back and taken its leads again. Nothing fails during the pipeline. Needs Go.
--control has the client connect after the leads have returned. --go-redis uses a go-redis ClusterClient with the manual's settings for a bulk load."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "os"; "time"; "github.com/redis/rueidis"; "github.com/redis/go-redis/v9")
func main() {
	ctx := context.Background()
	var run func([][2]string) []error
	if os.Args[2] == "rueidis" {
		c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{os.Args[1]}, DisableCache: true, ConnWriteTimeout: time.Hour})
		if err != nil { panic(err) }
		run = func(sets [][2]string) (errs []error) {
			var cmds rueidis.Commands
			for _, s := range sets { cmds = append(cmds, c.B().Set().Key(s[0]).Value(s[1]).Build()) }
			for _, r := range c.DoMulti(ctx, cmds...) { errs = append(errs, r.Error()) }
			return errs
		}
	} else {
		c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{os.Args[1]}, ClientName: "patient", MaxRetries: -1, ReadTimeout: -1})
		run = func(sets [][2]string) (errs []error) {
			p := c.Pipeline()
			for _, s := range sets { p.Set(ctx, s[0], s[1], 0) }
			cmds, _ := p.Exec(ctx)
			for _, r := range cmds { errs = append(errs, r.Err()) }
			return errs
		}
	}
	fmt.Println(run([][2]string{{"hello", "1"}}))
	var job string
	var n int
	fmt.Scan(&job, &n)
	sets := [][2]string{{job, "running"}}
	for i := range n { sets = append(sets, [2]string{fmt.Sprintf("price:{shop%d}:%d", i%500, i), "9.99"}) }
	sets = append(sets, [2]string{job, "done"})
	start := time.Now()
	errs, failed := run(sets), 0
	for _, err := range errs { if err != nil { if failed++; failed == 1 { fmt.Fprintln(os.Stderr, "first error:", err) } } }
	fmt.Printf("%v %v %d %.1f\\n", errs[0] == nil, errs[n+1] == nil, failed, time.Since(start).Seconds())
}
"""
WRITES = int(os.environ.get("WRITES", 1_500_000))

with real() as c:
    open(source := c.dir + "/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", c.dir + "/app", source], check=True)
    conn = c.conn("west-2")
    led = lambda: [(s[0], s[1]) for s in conn.layout() if c.node_at(s[2][1]) == "west-1"]

    def connect():
        app = subprocess.Popen([c.dir + "/app", c.addr("west-2"), "go-redis" if "--go-redis" in sys.argv else "rueidis"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        app.stdout.readline()
        return app

    c.stop("west-1")
    time.sleep(2)
    app = None if "--control" in sys.argv else connect()
    c.start("west-1")
    need(c.wait(lambda: len(led()) >= 2, 60), "void: no lead returned")
    time.sleep(3)
    app = app or connect()
    job = next(k for i in range(999) for k in [f"job:{i}"] for slot in [conn("CLUSTER", "KEYSLOT", k)] if any(a <= slot <= b for a, b in led()))
    first, last, failed, seconds = app.communicate(f"{job} {WRITES}\n", timeout=200)[0].split()
    value = until_answered(lambda: c.conn("west-2").do(job, ("GET", job), options=("READ", "strong")), 20, "no read")[1][0]
    print(f"the pipeline took {seconds} s with {failed} errors; SET running confirmed: {first}; SET done confirmed: {last}; {job} is now {value!r}")
    print("calls passed on, and redirects:", [re.findall(r"(?m)^homestead_(?:redirects|calls_passed_on)_total (\S+)", c.http(n, "/metrics")) for n in c.regions["west"]])
    need(last == "true", "void: the last write failed")
    need(float(seconds) > 11, "void: the pipeline must take over 11 s; raise WRITES")
    sys.exit(value != "done")
