//go:build ignore

// Arguments: an address, and "cached" or "plain".
package main

import (
	"context"
	"fmt"
	"os"

	"github.com/redis/go-redis/v9"
)

func main() {
	ctx := context.Background()
	client := redis.NewClient(&redis.Options{Addr: os.Args[1], ClientSideCacheConfig: &redis.ClientSideCacheConfig{}, ClientSideCacheTrackingMode: redis.TrackingModeOptIn})
	if os.Args[2] == "cached" {
		ctx = redis.WithCache(ctx)
	}
	for _, value := range []string{"old", "new"} {
		client.Set(ctx, "k", value, 0)
		got := client.Get(ctx, "k")
		if fmt.Println(got); got.Val() != value {
			os.Exit(1)
		}
	}
}
