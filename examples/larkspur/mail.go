package main

import (
	"context"
	"encoding/json"
	"fmt"
	"log"
	"regexp"

	"github.com/homestead-db/homestead/client"
)

var (
	ordersFeed = client.Feed{Name: "orders", Match: []string{"order:*"}, Streams: 4, Snapshot: true}
	orderName  = regexp.MustCompile(`^order:\{([\w.-]+)\}:([\w.-]+)$`)
)

// mailOrders sends a mail for each order, wherever that was placed, until ctx ends. After a crash or a gap it may repeat
// some, so a mail service should be given the order's key to tell that by.
func mailOrders(ctx context.Context, store *client.Client, send func(key, text string) error) error {
	if err := store.CreateFeed(ctx, ordersFeed); err != nil {
		return err
	}
	mailer := client.Consumer{Feed: ordersFeed.Name, Group: "mail", OnGap: func(_ context.Context, gap error) error {
		log.Printf("Mail begins at the feed's oldest order: %v", gap)
		return nil
	}}
	return store.Consume(ctx, mailer, func(_ context.Context, changes []client.Change) error {
		for _, change := range changes {
			var placed order
			names := orderName.FindStringSubmatch(change.Key)
			if change.Op != "set" || names == nil || json.Unmarshal([]byte(change.Value), &placed) != nil {
				continue
			}
			if err := send(change.Key, fmt.Sprintf("Dear %s, your order %s comes to %d cents.", names[1], names[2], placed.TotalCents)); err != nil {
				return err
			}
		}
		return nil
	})
}
