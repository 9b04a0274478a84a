"""go-redis is refused "the rest" of a pipeline that is too long. But the cutoff outlives that batch: while the pooled connection is used at least every
250 ms, all that it carries is refused until 5 s after the batch began, even in a release that is cut off after 1 s. Here go-redis 9.21, on its defaults,
sends one long batch and reads all its replies. Its next plain GETs, one every 20 ms, get `TRYAGAIN: batch too long` for seconds. Needs Go, and
go-redis 9.21.0. --control waits 300 ms after the batch."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "os"; "time"; "github.com/redis/go-redis/v9")
func main() {
	ctx, client := context.Background(), redis.NewClient(&redis.Options{Addr: os.Args[1]})
	client.Set(ctx, "cart:{west/a}", "kettle", 0)
	pipe, start := client.Pipeline(), time.Now()
	for u := range 200_000 { pipe.IncrBy(ctx, fmt.Sprintf("n:{west/u%d}", u), 1) }
	_, err := pipe.Exec(ctx)
	fmt.Println("the batch took", time.Since(start), "and gave", err)
	if os.Args[2] == "wait" { time.Sleep(300 * time.Millisecond) }
	outcomes := map[string]int{}
	for range 250 {
		outcomes[fmt.Sprint(client.Get(ctx, "cart:{west/a}").Err())]++
		time.Sleep(20 * time.Millisecond)
	}
	fmt.Println("the GETs after it:", outcomes)
	if len(outcomes) > 1 { os.Exit(1) }
}"""
with real() as c:
    os.mkdir(source := f"{c.dir}/source")
    open(f"{source}/go.mod", "w").write("module app\ngo 1.24\nrequire github.com/redis/go-redis/v9 v9.21.0\n")
    open(f"{source}/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-mod=mod", "-o", f"{c.dir}/app"], cwd=source, check=True)
    time.sleep(3)
    sys.exit(subprocess.run([f"{c.dir}/app", c.addr("west-1"), "wait" if "--control" in sys.argv else "no"]).returncode)
