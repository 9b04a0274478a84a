"""clients.md refuses go-redis only the rest of "a pipeline that takes 5 s". But go-redis 9.24's full-duplex auto-pipeliner shares one connection between
callers. If that always has a write under way, and gets 32 KiB at once every half second, the node takes all its traffic for one batch, and after 3 s
refuses every command with `TRYAGAIN: batch too long`. Here 50 callers each await one small SET or GET at a time, and one stores a page of 40 kB five times a
second. No fault, and no load to speak of. Needs only Go. --control stores pages of 400 bytes. NEW=<v0.5.0> passes."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "math/rand"; "os"; "strconv"; "strings"; "sync"; "time"; "github.com/redis/go-redis/v9")
func main() {
	ctx, end := context.Background(), time.Now().Add(20*time.Second)
	size, _ := strconv.Atoi(os.Args[2])
	client, err := redis.NewClient(&redis.Options{Addr: os.Args[1]}).AutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: true})
	if err != nil { panic(err) }
	var mu sync.Mutex
	var all sync.WaitGroup
	var longest time.Duration
	outcomes := map[string]int{}
	note := func(send func() error) {
		start := time.Now()
		err := send()
		mu.Lock()
		defer mu.Unlock()
		outcomes[fmt.Sprint(err)]++
		longest = max(longest, time.Since(start))
	}
	for u := range 50 {
		all.Go(func() {
			key := fmt.Sprintf("cart:{west/u%d}", u)
			for ; time.Now().Before(end); time.Sleep(time.Duration(rand.Intn(50)) * time.Millisecond) {
				note(func() error { return client.Set(ctx, key, "kettle", 0).Err() })
				note(func() error { return client.Get(ctx, key).Err() })
			}
		})
	}
	for ; time.Now().Before(end); time.Sleep(150 * time.Millisecond) {
		note(func() error { return client.Set(ctx, "page:{west/p}", strings.Repeat("x", size), 0).Err() })
	}
	all.Wait()
	fmt.Println("outcomes:", outcomes, "longest:", longest)
	if len(outcomes) > 1 { os.Exit(1) }
}"""
with cluster("--shards", "4", "--memory", "128MiB") as c:
    open(f"{c.dir}/app.go", "w").write(GO.replace("west/", "us-west/"))
    subprocess.run(["go", "build", "-o", f"{c.dir}/app", f"{c.dir}/app.go"], check=True)
    time.sleep(3)
    sys.exit(subprocess.run([f"{c.dir}/app", c.nodes("us-west")[0]["addr"], "400" if "--control" in sys.argv else "40000"]).returncode)
