//go:build ignore

// Empties two carts and refills one, in one pipeline of go-redis's cluster client, on its defaults.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx, mode := context.Background(), os.Args[2]
	var c redis.UniversalClient = redis.NewClusterClient(&redis.ClusterOptions{Addrs: os.Args[1:2]})
	if mode == "standalone" {
		c = redis.NewClient(&redis.Options{Addr: os.Args[1]})
	}
	const rounds = 60
	var confirmed []string
	var failed, stale, lost int
	var why error
	for i := range rounds {
		guest, user := fmt.Sprintf("cart:{guest%d}", i), fmt.Sprintf("cart:{user%d}", i)
		p := c.Pipeline()
		if mode == "control" {
			p.Del(ctx, guest)
			p.Del(ctx, user)
		} else {
			p.Del(ctx, guest, user)
		}
		p.HSet(ctx, user, "tulips", 2)
		if _, err := p.Exec(ctx); err != nil {
			failed, why = failed+1, err
			continue
		}
		confirmed = append(confirmed, user)

		other, balance := fmt.Sprintf("balance:{guest%d}", i), fmt.Sprintf("balance:{user%d}", i)
		p.Set(ctx, balance, 500, 0)
		if mode == "control" {
			other = balance
		}
		both := p.MGet(ctx, other, balance)
		if _, err := p.Exec(ctx); err == nil && both.Val()[1] == nil {
			stale++
		}
	}
	time.Sleep(2500 * time.Millisecond)
	for _, user := range confirmed {
		if n, err := c.Exists(ctx, user).Result(); err != nil {
			panic(err)
		} else if n == 0 {
			lost++
		}
	}
	fmt.Printf("%d pipelines were confirmed, and %d of their HSETs are gone; %d MGETs missed the SET before them; %d failed (%v)\n", len(confirmed), lost, stale, failed, why)
	if lost+stale > 0 {
		os.Exit(1)
	}
}
