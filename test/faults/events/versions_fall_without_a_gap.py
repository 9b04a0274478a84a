"""A consumer of the Go client skips repeats by their Version, as feeds.md advises. While it is down, its feed is dropped and created again with SNAPSHOT.
It must then either get ErrGap, or end with the key's latest value. Needs Go. --control leaves the feed alone; --plain creates it without SNAPSHOT."""
from lib.dev import *

GO = """package main
import ("context"; "errors"; "fmt"; "os"; "time"; "github.com/homestead-db/homestead/client")
func main() {
	c, _ := client.New(client.Options{Regions: []client.Region{{Name: "us-west", Addrs: os.Args[1:]}}})
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	err := c.Consume(ctx, client.Consumer{Feed: "prices", Group: "index"}, func(_ context.Context, changes []client.Change) error {
		for _, change := range changes { fmt.Println(change.Version, change.Value) }
		return nil
	})
	if errors.Is(err, client.ErrGap) { fmt.Println(0, "GAP") }
}
"""
with cluster("--memory", "256MiB") as c:
    open(source := c.dir + "/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", c.dir + "/app", source], check=True)
    conn, version, value = c.conn("us-west"), 0, None
    ask = lambda *words: until_answered(lambda: conn(*words), 20, f"no answer to {words}")
    create = ["HS.FEED", "CREATE", "prices", "MATCH", "price:*", "STREAMS", 1] + ([] if "--plain" in sys.argv else ["SNAPSHOT"])
    ask(*create), ask("XGROUP", "CREATE", "feed:{prices:0}", "index", 0)
    for run, prices in enumerate([range(100, 120), range(200, 205)]):
        if run and "--control" not in sys.argv:
            ask("HS.FEED", "DROP", "prices")
            ask(*create, "RETAIN", 172800)
        for price in prices:
            ask("SET", "price:{kettle}", price)
        changes = [line.split() for line in subprocess.run([c.dir + "/app", c.nodes("us-west")[0]["addr"]], capture_output=True, text=True).stdout.splitlines()]
        print("run", run + 1, "got versions and values", changes[:1], "...", changes[-1:])
        for v, text in changes:
            if int(v) > version or text == "GAP":
                version, value = int(v), text
    print("the key is", ask("GET", "price:{kettle}"), "and the consumer has", value)
    sys.exit(value not in ("204", "GAP"))
