//go:build ignore

// rueidis on its defaults, for rueidis_resends_a_keyless_read.py. Its argument is an address. It prints how each read went.
package main

import (
	"context"
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/redis/rueidis"
)

const key, slowRead = "counter:{west/u}", "for i = 1, 100000 do end return redis.call('GET', ARGV[1])"

func main() {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: os.Args[1:2]})
	if err != nil {
		panic(err)
	}
	for n, began := 0, time.Now(); time.Since(began) < 15*time.Second; n++ {
		ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
		value := strconv.Itoa(n)
		replies := client.DoMulti(ctx, client.B().EvalRo().Script(slowRead).Numkeys(0).Arg(key).Build(), client.B().Set().Key(key).Value(value).Build())
		cancel()
		switch read, err := replies[0].ToString(); {
		case err != nil && !rueidis.IsRedisNil(err):
			fmt.Println(err)
		case read == value:
			fmt.Println("late")
		default:
			fmt.Println("in order")
		}
	}
}
