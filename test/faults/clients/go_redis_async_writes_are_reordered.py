"""go-redis's AsyncAutoPipeline on a ClusterClient. Each caller sends unawaited RPUSHes of rising numbers. Each node is restarted cleanly, twice, and takes its leads back.
The lists must be in order. Needs Go. --control restarts nothing. --half leaves FullDuplex off.
--polling has the client ask for the slot map each second, so that a write can take the new map while an earlier one is passed on."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "os"; "sync"; "time"; "math/rand"; "github.com/redis/go-redis/v9")
func main() {
	ctx := context.Background()
	interval, _ := time.ParseDuration(os.Args[3])
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{os.Args[1]}, ClusterStateReloadInterval: interval})
	p, err := c.AsyncAutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: os.Args[2] == "full"})
	if err != nil { panic(err) }
	stop := make(chan bool)
	go func() { fmt.Scanln(); close(stop) }()
	var all sync.WaitGroup
	for u := range 4 {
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
				time.Sleep(time.Duration(rand.Intn(100))*time.Millisecond)
			}
		})
	}
	all.Wait()
}
"""
with real() as c:
    open(source := c.dir + "/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", c.dir + "/app", source], check=True)
    app = subprocess.Popen([c.dir + "/app", c.addr("west-2"), "half" if "--half" in sys.argv else "full", "1s" if "--polling" in sys.argv else "0s"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    for name in c.regions["west"] * 2:
        time.sleep(2)
        if "--control" not in sys.argv:
            c.stop(name)
            c.start(name)
            need(c.wait(lambda: sum(c.node_at(s[2][1]) == name for s in c.conn("west-1" if name != "west-1" else "west-2").layout()) >= 2, 60), "void: no lead returned")
        time.sleep(3)
    errors = app.communicate("\n", timeout=60)[0].splitlines()
    wrong = total = 0
    for u in range(4):
        got = [*map(int, until_answered(lambda: c.conn("west-1")("LRANGE", f"list:{u}", 0, -1), 20, "no read"))]
        total += len(got)
        for i in range(1, len(got)):
            if got[i] <= got[i - 1]:
                wrong += 1
                print(f"list:{u} has", got[max(i - 4, 0):i + 4])
    print(f"{wrong} of {total} pushes are out of order or repeated; {len(errors)} errors", errors[:3])
    sys.exit(bool(wrong))
