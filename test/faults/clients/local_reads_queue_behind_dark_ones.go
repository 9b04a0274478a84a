//go:build ignore

// For local_reads_queue_behind_dark_ones.py. Arguments: cluster.json, reads a second of users homed in eu-north, and seconds.
// Each read has the example shop's deadline of 15 s. Meanwhile it times the reads of a user who is homed where the client is, in us-west.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/homestead-db/homestead/client"
)

func main() {
	var manifest struct {
		Regions []string
		Nodes   []struct{ Region, Addr string }
	}
	text, _ := os.ReadFile(os.Args[1])
	_ = json.Unmarshal(text, &manifest)
	var regions []client.Region
	for _, name := range manifest.Regions {
		r := client.Region{Name: name}
		for _, n := range manifest.Nodes {
			if n.Region == name {
				r.Addrs = append(r.Addrs, n.Addr)
			}
		}
		regions = append(regions, r)
	}
	store, _ := client.New(client.Options{Regions: regions})
	read := func(key string) error {
		ctx, cancel := context.WithTimeout(context.Background(), 15*time.Second)
		defer cancel()
		_, err := store.Session("").Read(ctx, key, client.Command{"GET", key})
		return err
	}
	rate, _ := strconv.Atoi(os.Args[2])
	seconds, _ := strconv.Atoi(os.Args[3])
	go func() {
		for i, start := 0, time.Now(); ; i++ {
			time.Sleep(time.Until(start.Add(time.Duration(i) * time.Second / time.Duration(rate))))
			go func() { _ = read(fmt.Sprintf("cart:{eu-north/u%d}", i)) }()
		}
	}()
	var mu sync.Mutex
	var readers sync.WaitGroup
	var took []float64
	failed := 0
	for range seconds * 20 {
		time.Sleep(50 * time.Millisecond)
		readers.Go(func() {
			start := time.Now()
			err := read("cart:{us-west/ada}")
			mu.Lock()
			defer mu.Unlock()
			if took = append(took, time.Since(start).Seconds()*1000); err != nil {
				failed++
			}
		})
	}
	readers.Wait()
	slices.Sort(took)
	_ = json.NewEncoder(os.Stdout).Encode(map[string]any{"median": took[len(took)/2], "p99": took[len(took)*99/100], "failed": failed, "reads": len(took)})
}
