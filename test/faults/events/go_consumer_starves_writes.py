"""A process has one Go Client, with one address for its region, such as its host's gateway. It consumes an idle feed of 256 streams,
and also writes, with a deadline of 2 s. There is no fault.
--control: the feed has 128 streams.  --most: it has 1,024, and the client has three nodes' addresses."""
from lib.real import *

SOURCE = r'''package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/homestead-db/homestead/client"
)

func main() {
	streams, _ := strconv.Atoi(os.Args[1])
	c, _ := client.New(client.Options{Regions: []client.Region{{Name: "west", Addrs: os.Args[2:]}}})
	all := context.Background()
	if err := c.CreateFeed(all, client.Feed{Name: "orders", Match: []string{"order:*"}, Streams: streams}); err != nil {
		panic(err)
	}
	if err := c.CreateGroup(all, client.Consumer{Feed: "orders", Group: "mail"}); err != nil {
		panic(err)
	}
	var ended atomic.Bool
	go func() {
		fmt.Println("Consume:", c.Consume(all, client.Consumer{Feed: "orders", Group: "mail"}, func(context.Context, []client.Change) error { return nil }))
		ended.Store(true)
	}()
	time.Sleep(8 * time.Second)
	failed, slowest := 0, time.Duration(0)
	for i := range 15 {
		ctx, cancel := context.WithTimeout(all, 2*time.Second)
		key, began := fmt.Sprintf("cart:{west/u%d}", i), time.Now()
		if _, err := c.Session("").Write(ctx, key, client.Command{"SET", key, "kettle"}); err != nil {
			if failed++; failed == 1 {
				fmt.Println(err)
			}
		}
		cancel()
		slowest = max(slowest, time.Since(began))
		time.Sleep(400 * time.Millisecond)
	}
	fmt.Println(failed, "of 15 writes failed; the slowest took", slowest)
	if failed > 0 || ended.Load() {
		os.Exit(1)
	}
}
'''
most = "--most" in sys.argv
with real(regions=("west", "east")) as c:
    open(f"{c.dir}/app.go", "w").write(SOURCE)
    subprocess.run(["go", "build", "-o", f"{c.dir}/app", f"{c.dir}/app.go"], check=True)
    streams = 128 if "--control" in sys.argv else 1024 if most else 256
    sys.exit(subprocess.run([f"{c.dir}/app", str(streams), *map(c.addr, c.regions["west"][:3 if most else 1])], timeout=150).returncode)
