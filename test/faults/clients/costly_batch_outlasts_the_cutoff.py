"""clients.md: go-redis is refused what has not started 2 s before it would send its pipeline again. But a batch that has been let in whole, and whose
costly requests the node starts again in rounds, is never cut off. Here one pipeline of go-redis, on its defaults, credits users and copies their
documents. No fault. Needs only Go. Arguments: users, steps, document size, and the costly command. --control copies small documents."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "os"; "strconv"; "strings"; "time"; "github.com/redis/go-redis/v9")
func main() {
	ctx, client := context.Background(), redis.NewClient(&redis.Options{Addr: os.Args[1]})
	arg := func(i int) int { n, _ := strconv.Atoi(os.Args[i]); return n }
	users, steps, size := arg(2), arg(3), arg(4)
	key := func(name string, u int) string { return fmt.Sprintf("%s:{us-west/u%d-%d}", name, os.Getpid(), u%users) }
	for u := range users {
		for client.Set(ctx, key("document", u), strings.Repeat("x", size), 0).Err() != nil { time.Sleep(100 * time.Millisecond) }
	}
	time.Sleep(time.Second)
	pipe, credits, start := client.Pipeline(), []*redis.IntCmd{}, time.Now()
	for i := range steps {
		credits = append(credits, pipe.Incr(ctx, key("balance", i)))
		if os.Args[5] == "copy" { pipe.Copy(ctx, key("document", i), key("backup", i), 0, true) } else { pipe.SetRange(ctx, key("document", i), int64(i), "y") }
	}
	pipe.Exec(ctx)
	took, outcomes, allowed, sum := time.Since(start), map[string]int{}, 0, 0
	for _, c := range credits {
		said := fmt.Sprint(c.Err())
		if outcomes[said]++; !strings.HasPrefix(said, "TRYAGAIN") { allowed++ }
	}
	time.Sleep(3 * time.Second)
	for u := range users { n, _ := client.Get(ctx, key("balance", u)).Int(); sum += n }
	fmt.Println(os.Args[2:], "took", took, "credits:", outcomes, "the balances add up to", sum, "of at most", allowed)
	if sum > allowed { os.Exit(1) }
}"""
with cluster("--shards", "4", "--memory", "128MiB") as c:
    open(f"{c.dir}/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", f"{c.dir}/app", f"{c.dir}/app.go"], check=True)
    time.sleep(3)
    cases = [a.split(",") for a in sys.argv[1:] if a[0] != "-"] or [("1", "600", "100" if "--control" in sys.argv else "200000", "copy")]
    sys.exit(any([subprocess.run([f"{c.dir}/app", c.nodes("us-west")[0]["addr"], *case]).returncode for case in cases]))
