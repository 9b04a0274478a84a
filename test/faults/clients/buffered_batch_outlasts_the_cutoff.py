"""go-redis gives the replies to a whole pipeline 5 s from when its socket has taken it, so that time runs while a slow link delivers it.
Here a pipeline of credits, on the defaults, takes 4 s to arrive, and its users' home is paused for 2 s near the end. Needs only Go.
--far has no fault: the users' home is far, and the pipeline takes 4.9 s. --control leaves the pause out, or takes 4 s.
--valkey shows the same on a Valkey that waits, for at most 1.7 s, until a replica has the writes. The replica is as far as that home, and is what is paused."""
from lib.valkey import *

GO = """package main
import ("context"; "fmt"; "io"; "net"; "os"; "strconv"; "strings"; "time"; "github.com/redis/go-redis/v9")
const users = 6000
func main() {
	seconds, _ := strconv.ParseFloat(os.Args[2], 64)
	key := func(u int) string { return fmt.Sprintf("balance:{eu-north/u%d-%04d}", os.Getpid(), u) }
	rate := float64(users*len(fmt.Sprintf("*2\\r\\n$4\\r\\nincr\\r\\n$%d\\r\\n%s\\r\\n", len(key(0)), key(0)))) / seconds
	link, _ := net.Listen("tcp", "127.0.0.1:0")
	go func() { for {
		client, _ := link.Accept()
		node, _ := net.Dial("tcp", os.Args[1])
		go io.Copy(client, node)
		go func() {
			defer node.Close()
			for packet, due := make([]byte, 1448), time.Now(); ; {
				n, err := client.Read(packet)
				if err != nil { return }
				if time.Since(due) > 200*time.Millisecond { due = time.Now() }
				due = due.Add(time.Duration(float64(n) / rate * 1e9))
				time.Sleep(time.Until(due))
				node.Write(packet[:n])
			}
		}()
	} }()
	ctx, client := context.Background(), redis.NewClient(&redis.Options{Addr: link.Addr().String()})
	client.Ping(ctx)
	time.Sleep(300 * time.Millisecond)
	pipe, start := client.Pipeline(), time.Now()
	for u := range users { pipe.Incr(ctx, key(u)) }
	if len(os.Args) > 3 { pipe.Do(ctx, "WAIT", 1, os.Args[3]) }
	fmt.Println("sending")
	credits, _ := pipe.Exec(ctx)
	took, outcomes, balances, wrong := time.Since(start), map[string]int{}, map[int]int{}, 0
	time.Sleep(3 * time.Second)
	pipe = redis.NewClient(&redis.Options{Addr: os.Args[1]}).Pipeline()
	for u := range users { pipe.Get(ctx, key(u)) }
	reads, _ := pipe.Exec(ctx)
	for u, read := range reads {
		n, _ := read.(*redis.StringCmd).Int()
		said := strings.Fields(fmt.Sprint(credits[u].Err()))[0]
		outcomes[said]++
		if balances[n]++; n > 1 { wrong++ }
	}
	fmt.Fprintln(os.Stderr, "took", took, "credits:", outcomes, "users by balance:", balances)
	if wrong > 0 { os.Exit(1) }
}"""
far, control = "--far" in sys.argv, "--control" in sys.argv


def trial(addr, pause, resume, *wait_ms):
    with tempfile.TemporaryDirectory() as scratch:
        open(f"{scratch}/app.go", "w").write(GO)
        subprocess.run(["go", "build", "-o", f"{scratch}/app", f"{scratch}/app.go"], check=True)
        time.sleep(3)
        app = subprocess.Popen([f"{scratch}/app", addr, "4.9" if far and not control else "4", *wait_ms], stdout=subprocess.PIPE)
        app.stdout.readline()
        if not far and not control:
            time.sleep(3.7), pause(), time.sleep(2), resume()
        sys.exit(app.wait(60))


if "--valkey" in sys.argv:
    with valkey("--repl-diskless-sync-delay", "0") as server, valkey(port=7001) as replica:
        replica.ask("REPLICAOF", "127.0.0.1", relay(server.port, lambda data: data, delay=0.09))
        until_answered(lambda: "state=online" in server.ask("INFO", "replication") or Error(), 20, "void: the replica did not join")
        trial(f"127.0.0.1:{server.port}", replica.pause, replica.resume, "1700")
with cluster("--shards", "4", "--memory", "128MiB") as c:
    trial(c.nodes("us-west")[0]["addr"], lambda: c.fault("pause", "eu-north"), lambda: c.fault("resume", "eu-north"))
