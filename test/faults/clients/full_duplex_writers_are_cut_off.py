"""clients.md refuses go-redis only the rest of "a pipeline that takes 5 s". Its full-duplex auto-pipeliner is still taken for one endless batch, if no
small request comes between the others. Here callers each await one SET of a cart at a time. No fault. Needs only Go.
It takes requests whose size is a multiple of 4. An argument gives callers and cart size: 200,1026 by default, and 200,1024 as a control. NEW=<v0.5.0> passes."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "os"; "strconv"; "strings"; "sync"; "time"; "github.com/redis/go-redis/v9")
func main() {
	ctx, end := context.Background(), time.Now().Add(10*time.Second)
	callers, _ := strconv.Atoi(os.Args[2])
	size, _ := strconv.Atoi(os.Args[3])
	client, err := redis.NewClient(&redis.Options{Addr: os.Args[1]}).AutoPipelineWithOptions(&redis.AutoPipelineOptions{FullDuplex: true})
	if err != nil { panic(err) }
	var mu sync.Mutex
	var all sync.WaitGroup
	var longest time.Duration
	outcomes, cart := map[string]int{}, strings.Repeat("x", size)
	for u := range callers {
		all.Go(func() {
			for key := fmt.Sprintf("cart:{us-west/u%05d}", u); time.Now().Before(end); {
				start := time.Now()
				err := client.Set(ctx, key, cart, 0).Err()
				mu.Lock()
				outcomes[fmt.Sprint(err)]++
				longest = max(longest, time.Since(start))
				mu.Unlock()
				if err != nil { time.Sleep(60 * time.Millisecond) }
			}
		})
	}
	all.Wait()
	fmt.Println(callers, "callers,", size, "bytes; outcomes:", outcomes, "longest:", longest)
	if len(outcomes) > 1 { os.Exit(1) }
}"""
with cluster("--shards", "4", "--memory", "128MiB") as c:
    open(f"{c.dir}/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", f"{c.dir}/app", f"{c.dir}/app.go"], check=True)
    time.sleep(3)
    cases = [a.split(",") for a in sys.argv[1:]] or [("200", "1026")]
    sys.exit(any([subprocess.run([f"{c.dir}/app", c.nodes("us-west")[0]["addr"], *case]).returncode for case in cases]))
