"""go-redis 8 says nothing about itself, and so is slowed as redis-cli --pipe is. It gives a whole pipeline 3 s, and then sends it again. Here one credit is
followed by costly reads. --valkey shows the same on Valkey. --control takes go-redis 9, whose pipeline is partly refused instead.
Needs Go, and go-redis 8.11.5 and 9.21.0 in its module cache."""
from lib.valkey import *

MODULE, VERSION = ("github.com/redis/go-redis/v9", "v9.21.0") if "--control" in sys.argv else ("github.com/go-redis/redis/v8", "v8.11.5")
GO = """package main
import ("context"; "fmt"; "os"; "%s")
func main() {
	ctx, pipe := context.Background(), redis.NewClient(&redis.Options{Addr: os.Args[1]}).Pipeline()
	pipe.Incr(ctx, "balance:{us-west/u42}")
	for range 10_000 { pipe.Do(ctx, "SINTERCARD", 2, "liked:{us-west/u42}", "seen:{us-west/u42}") }
	_, err := pipe.Exec(ctx)
	fmt.Println("the pipeline gave", err)
}"""
isolate("-n")
with tempfile.TemporaryDirectory() as source, either_server() as port:
    open(f"{source}/go.mod", "w").write(f"module app\ngo 1.24\nrequire {MODULE} {VERSION}\n")
    open(f"{source}/app.go", "w").write(GO % MODULE)
    subprocess.run(["go", "build", "-mod=mod", "-o", "app"], cwd=source, check=True)
    ask = lambda *words: until_answered(lambda: Conn(f"127.0.0.1:{port}")(*words), 90, "no answer")
    for name in "seen", "liked":
        ask("SADD", name + ":{us-west/u42}", *(f"item-{n}" for n in range(20_000)))
    subprocess.run([f"{source}/app", f"127.0.0.1:{port}"], check=True)
    print("one credit has left a balance of", balance := int(ask("GET", "balance:{us-west/u42}")))
    sys.exit(balance > 1)
