//go:build ignore

// One go-redis pipeline, for pipeline_of_waits_runs_again.py. Arguments: an address, and the command that follows each credit.
package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

const users = 300

func main() {
	ctx, client := context.Background(), redis.NewClient(&redis.Options{Addr: os.Args[1]})
	key := func(name string, user int) string { return fmt.Sprintf("%s:{us-west/%s%d}", name, os.Args[2], user) }
	pipe := client.Pipeline()
	for user := range users {
		pipe.RPush(ctx, key("jobs", user), 1, 2, 3, 4, 5)
	}
	if _, err := pipe.Exec(ctx); err != nil {
		panic(err)
	}
	for user := range users {
		if pipe.Incr(ctx, key("balance", user)); os.Args[2] == "DBSIZE" {
			pipe.DBSize(ctx)
		} else {
			pipe.BLPop(ctx, time.Second, key("jobs", user))
		}
	}
	start := time.Now()
	_, err := pipe.Exec(ctx)
	fmt.Printf("with %s, Exec took %.1f s; error: %v\n", os.Args[2], time.Since(start).Seconds(), err)
	time.Sleep(2 * time.Second)
	balance, err := client.Get(ctx, key("balance", 0)).Int()
	if fmt.Println("one credit has left a balance of", balance); err != nil || balance != 1 {
		os.Exit(1)
	}
}
