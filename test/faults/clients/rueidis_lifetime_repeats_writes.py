"""rueidis with ConnLifetime, behind a gateway. Callers each INCR a counter of their own. Their region is cut off for 3 s, three times. No connection is broken by anybody but rueidis. Needs Go.
--control leaves ConnLifetime out. --bulk has no fault, and has 300 callers send pipelines of 1,000."""
from lib.dev import *

GO = """package main
import ("context"; "fmt"; "os"; "sync"; "time"; "github.com/redis/rueidis")
func main() {
	ctx, end := context.Background(), time.Now().Add(25*time.Second)
	life, _ := time.ParseDuration(os.Args[2])
	c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{os.Args[1]}, ForceSingleClient: true, DisableCache: true, ConnLifetime: life})
	if err != nil { panic(err) }
	var mu sync.Mutex
	var all sync.WaitGroup
	callers, size := 40, 1
	if os.Args[3] == "bulk" { callers, size = 300, 1000 }
	for u := range callers {
		all.Go(func() {
			key, ok, unknown, refused := fmt.Sprintf("n:{us-west/u%d}", u), 0, 0, 0
			for time.Now().Before(end) {
				var cmds rueidis.Commands
				for range size { cmds = append(cmds, c.B().Incr().Key(key).Build()) }
				for _, r := range c.DoMulti(ctx, cmds...) {
					if e, is := rueidis.IsRedisErr(r.Error()); r.Error() == nil { ok++ } else if is && e.IsTryAgain() { refused++ } else { unknown++ }
				}
			}
			mu.Lock()
			fmt.Println(key, ok, unknown, refused)
			mu.Unlock()
		})
	}
	all.Wait()
}
"""
BULK = "--bulk" in sys.argv
with cluster("--memory", "256MiB") as c:
    open(source := c.dir + "/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", c.dir + "/app", source], check=True)
    gateway = subprocess.Popen([c.binary, "gateway", "--config", c.dir + "/gateway-us-west.toml"], stderr=subprocess.DEVNULL)
    try:
        addr = next(g["addr"] for g in json.load(open(c.file))["gateways"] if g["region"] == "us-west")
        until_answered(lambda: Conn(addr)("SET", "a", 1), 20, "no gateway")
        app = subprocess.Popen([c.dir + "/app", addr, "0s" if "--control" in sys.argv else "3s", "bulk" if BULK else "-"], stdout=subprocess.PIPE, text=True)
        for fault, undo in () if BULK else [(("cut", "us-west"), ("heal",))] * 3:
            time.sleep(4); c.fault(*fault); time.sleep(3.3); c.fault(*undo)
        rows = [l.split() for l in app.communicate(timeout=120)[0].splitlines()]
        time.sleep(3)
        extra = 0
        for key, ok, unknown, refused in rows:
            value = int(until_answered(lambda: Conn(addr).do(key, ("GET", key), options=("READ", "strong")), 20, "no read")[1][0] or 0)
            if value > int(ok) + int(unknown):
                print(f"{key} is {value} after {ok} confirmed INCRs, {unknown} in doubt and {refused} refused")
                extra += 1
        print(f"{extra} of {len(rows)} counters are higher than all the INCRs that can have run; in all", [sum(int(r[i]) for r in rows) for i in (1, 2, 3)], "confirmed, in doubt and refused")
        sys.exit(bool(extra))
    finally:
        gateway.kill()
