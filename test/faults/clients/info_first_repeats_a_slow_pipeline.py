"""A SIGTERM must close each connection between two pipelines, also a nameless one that opened with `info`, as older releases of ioredis do.
Here go-redis 8, with a long ReadTimeout, sends batches of credits over a link of 400 kB/s. If the stop splits one, the client sends all of it again, with
no error. Needs Go, and go-redis 8.11.5. --long has each batch take 15 s. --control leaves out the INFO, and keeps the stop."""
from lib.real import *
import collections

USERS = 120_000 if "--long" in sys.argv else 30_000
MODULE, VERSION = ("github.com/redis/go-redis/v9", "v9.21.0") if "--v9" in sys.argv else ("github.com/go-redis/redis/v8", "v8.11.5")
GO = """package main
import ("context"; "fmt"; "os"; "time"; "%s")
func main() {
	ctx, confirmed, doubtful := context.Background(), 0, 0
	client := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1], ReadTimeout: time.Minute%s})
	if os.Args[2] == "info" { client.Info(ctx) }
	for _, err := os.Stat(os.Args[3]); err != nil; _, err = os.Stat(os.Args[3]) {
		pipe := client.Pipeline()
		for u := range %d { pipe.IncrBy(ctx, fmt.Sprintf("balance:{west/u%%d}", u), 1) }
		if _, err := pipe.Exec(ctx); err == nil { confirmed++ } else { doubtful++; fmt.Fprintln(os.Stderr, err); time.Sleep(time.Second) }
	}
	fmt.Println(confirmed, doubtful)
}"""


def balance(listener, addresses):
    """Joins each connection to the first address that takes it."""
    def pump(source, sink, slow):
        with contextlib.suppress(OSError):
            while data := source.recv(4000 if slow else 65536):
                sink.sendall(data)
                time.sleep(slow * len(data) / 400_000)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    while True:
        client, _ = listener.accept()
        for address in addresses:
            with contextlib.suppress(OSError):
                node = socket.create_connection(address)
                for ends in (client, node, True), (node, client, False):
                    threading.Thread(target=pump, args=ends, daemon=True).start()
                break


with real() as c:
    os.mkdir(source := f"{c.dir}/source")
    open(f"{source}/go.mod", "w").write(f"module app\ngo 1.24\nrequire {MODULE} {VERSION}\n")
    open(f"{source}/app.go", "w").write(GO % (MODULE, ", DisableIdentity: true" if "--v9" in sys.argv else "", USERS))
    subprocess.run(["go", "build", "-mod=mod", "-o", program := f"{c.dir}/app"], cwd=source, check=True)
    time.sleep(3)
    listener = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=balance, args=(listener, [("127.0.0.1", c.port(n)) for n in ("west-1", "west-2")]), daemon=True).start()
    job = subprocess.Popen([program, str(listener.getsockname()[1]), "no" if "--control" in sys.argv else "info", f"{c.dir}/end"], stdout=subprocess.PIPE, text=True)
    try:
        watcher = c.conn("west-3")
        need(c.wait(lambda: watcher("GET", "balance:{west/u0}") not in (None, "1", "2"), USERS / 1000), "the batches did not start")
        seen = watcher("GET", "balance:{west/u0}")
        while watcher("GET", "balance:{west/u0}") == seen:  # so that the stop comes early in a batch
            pass
        c.stop("west-1")
        time.sleep(3)
        open(f"{c.dir}/end", "w")
        confirmed, doubtful = map(int, job.communicate(timeout=60)[0].split())
    finally:
        job.kill()
    reads = [("GET", "balance:{west/u%d}" % u) for u in range(2000)]
    found = collections.Counter(int(r) for r in until_answered(lambda: c.conn("west-2").pipeline(reads), 20, "no reads"))
    print(f"{confirmed} batches were confirmed, and {doubtful} gave an error; the first 2,000 users, by balance: {dict(found)}")
    sys.exit(max(found) > confirmed + doubtful)
