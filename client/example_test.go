package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/homestead-db/homestead/client"
)

// A checkout takes one round trip, and either all of it happens or none.
func ExampleSession_Write() {
	store, err := client.New(client.Options{Regions: nearestFirst("us-west", "us-east")})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	session := store.Session("")
	if _, err := session.Write(ctx, "{ada}", client.Command{"SET", "balance:{ada}", "700"}); err != nil {
		log.Fatal(err)
	}
	for _, order := range []string{"order:{ada}:1", "order:{ada}:2"} {
		replies, err := session.Write(ctx, "{ada}",
			client.RequireMissing(order),
			client.Require("balance:{ada}", ">=", 500),
			client.Command{"DECRBY", "balance:{ada}", "500"},
			client.Command{"SET", order, "tulips"})
		switch {
		case errors.Is(err, client.ErrAborted):
			fmt.Println("not enough money")
		case err != nil:
			log.Fatal(err)
		default:
			fmt.Println("left:", replies[2].Val())
		}
	}
	// Output:
	// left: 200
	// not enough money
}

// A token carries a session to another process, in another region.
func ExampleClient_Session() {
	west, westErr := client.New(client.Options{Regions: nearestFirst("us-west", "us-east")})
	north, northErr := client.New(client.Options{Regions: nearestFirst("eu-north", "eu-west")})
	if err := errors.Join(westErr, northErr); err != nil {
		log.Fatal(err)
	}
	defer func() { _, _ = west.Close(), north.Close() }()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	atHome := west.Session("")
	if _, err := atHome.Write(ctx, "{grace}", client.Command{"HSET", "cart:{grace}", "seeds", "3"}); err != nil {
		log.Fatal(err)
	}
	cookie := atHome.Token()

	replies, err := north.Session(cookie).Read(ctx, "{grace}", client.Command{"HGETALL", "cart:{grace}"})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(replies[0].Map())
	// Output: map[seeds:3] <nil>
}

// A payment that is delivered twice is credited once.
func ExampleSession_WriteOnce() {
	store, err := client.New(client.Options{Regions: nearestFirst("eu-west", "eu-north")})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	for range 2 {
		replies, err := store.Session("").WriteOnce(ctx, "{alan}", "payment-7", client.Command{"INCRBY", "balance:{alan}", "500"})
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println("balance:", replies[0].Val())
	}
	// Output:
	// balance: 500
	// balance: 500
}

// An order is refunded only if it is still unsent, and so only once.
func ExampleRequireField() {
	store, err := client.New(client.Options{Regions: nearestFirst("us-east", "us-west")})
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = store.Close() }()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()

	session := store.Session("")
	if _, err := session.Write(ctx, "{edsger}", client.Command{"HSET", "order:{edsger}:7", "status", "paid"}); err != nil {
		log.Fatal(err)
	}
	for range 2 {
		_, err := session.Write(ctx, "{edsger}",
			client.RequireField("order:{edsger}:7", "status", "paid"),
			client.Command{"HSET", "order:{edsger}:7", "status", "cancelled"},
			client.Command{"INCRBY", "balance:{edsger}", "500"})
		fmt.Println(err)
	}
	// Output:
	// <nil>
	// homestead: a guard failed: ABORTED field status of order:{edsger}:7 is 'cancelled', not 'paid'
}
