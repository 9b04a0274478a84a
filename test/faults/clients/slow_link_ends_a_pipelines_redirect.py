"""A go-redis cluster client with the manual's settings for a bulk load sends one pipeline over a slow link: SET job:i running for many users, then SET job:i done.
Its map is stale, as a node has come back. That node is stopped cleanly halfway. The sender never halts. Every job whose two writes were confirmed must be done.
Needs Go. --control leaves out the stop. --rueidis uses that client."""
from lib.real import *

GO = """package main
import ("context"; "fmt"; "os"; "time"; "net"; "strings"; "crypto/tls"; "github.com/redis/rueidis"; "github.com/redis/go-redis/v9")
func dial(_ context.Context, _, addr string) (net.Conn, error) { return net.Dial("tcp", strings.Replace(addr, "127.0.0.1:24", "127.0.0.2:25", 1)) }
func main() {
	ctx := context.Background()
	var run func([][2]string) []error
	if os.Args[2] == "rueidis" {
		c, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: []string{os.Args[1]}, DisableCache: true, ConnWriteTimeout: time.Hour,
			DialCtxFn: func(ctx context.Context, addr string, _ *net.Dialer, _ *tls.Config) (net.Conn, error) { return dial(ctx, "", addr) }})
		if err != nil { panic(err) }
		run = func(sets [][2]string) (errs []error) {
			var cmds rueidis.Commands
			for _, s := range sets { cmds = append(cmds, c.B().Set().Key(s[0]).Value(s[1]).Build()) }
			for _, r := range c.DoMulti(ctx, cmds...) { errs = append(errs, r.Error()) }
			return errs
		}
	} else {
		c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{os.Args[1]}, ClientName: "patient", MaxRetries: -1, ReadTimeout: -1, Dialer: dial})
		run = func(sets [][2]string) (errs []error) {
			p := c.Pipeline()
			for _, s := range sets { p.Set(ctx, s[0], s[1], 0) }
			cmds, _ := p.Exec(ctx)
			for _, r := range cmds { errs = append(errs, r.Err()) }
			return errs
		}
	}
	fmt.Println(run([][2]string{{"hello", "1"}}))
	var n int
	fmt.Scan(&n)
	var sets [][2]string
	for _, state := range []string{"running", "done"} {
		for i := range n { sets = append(sets, [2]string{fmt.Sprintf("job:{west/%d}", i), state}) }
	}
	errs := run(sets)
	for i := range n { if errs[i] == nil && errs[n+i] == nil { fmt.Println(sets[i][0]) } }
}
"""
JOBS = 120_000

def link(port):
    """Carries requests to a cluster port at about 100 kB/s, in pieces of a packet's size."""
    listener = socket.create_server(("127.0.0.2", port + 1000))
    def pump(a, b, size, pause):
        with contextlib.suppress(OSError):
            while data := a.recv(size):
                b.sendall(data), time.sleep(pause)
        for s in a, b:
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)
    while True:
        a = listener.accept()[0]
        try:
            b = socket.create_connection(("127.0.0.1", port))
        except OSError:
            a.close()
            continue
        b.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        [threading.Thread(target=pump, args=x, daemon=True).start() for x in ((a, b, 1448, 0.014), (b, a, 65536, 0))]

isolate("-n")
with real(regions=("west", "east")) as c:
    open(source := c.dir + "/app.go", "w").write(GO)
    subprocess.run(["go", "build", "-o", c.dir + "/app", source], check=True)
    conn = c.conn("west-2")
    c.stop("west-1"), time.sleep(2)
    [threading.Thread(target=link, args=(c.port(n) + 10_000,), daemon=True).start() for n in c.regions["west"]]
    app = subprocess.Popen([c.dir + "/app", c.addr("west-2"), "rueidis" if "--rueidis" in sys.argv else "go-redis"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    try:
        app.stdout.readline()
        c.start("west-1")
        need(c.wait(lambda: sum(c.node_at(s[2][1]) == "west-1" for s in conn.layout()) >= 2, 60), "void: no lead returned")
        time.sleep(3)
        print(JOBS, file=app.stdin, flush=True)
        start = time.monotonic()
        time.sleep(22)
        print("redirects so far:", [re.findall(r"(?m)^homestead_redirects_total (\S+)", c.http(n, "/metrics")) for n in c.regions["west"]])
        "--control" in sys.argv or c.stop("west-1")
        confirmed = app.communicate(timeout=150)[0].split()
    finally:
        app.kill()
    took, wrong = time.monotonic() - start, []
    for i in range(0, len(confirmed), 1000):
        part = confirmed[i:i + 1000]
        wrong += [(k, v) for k, v in zip(part, until_answered(lambda: conn.pipeline([("GET", k) for k in part]), 20, "no read")) if v != "done"]
    print(f"the pipeline took {took:.0f} s; {len(confirmed)} of {JOBS} jobs had both writes confirmed; {len(wrong)} of those are not done:", wrong[:5])
    need(len(confirmed) > JOBS / 2, "void: too few were confirmed")
    sys.exit(len(wrong) > 0)
