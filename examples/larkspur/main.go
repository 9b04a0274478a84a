// Larkspur is a small cart-and-checkout service on Homestead. Run one copy in each
// region; README.md walks through it.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/homestead-db/homestead/client"
)

func main() {
	manifest := flag.String("cluster", "cluster.json", "the cluster's cluster.json")
	region := flag.String("region", "us-west", "the region that this copy runs in")
	listen := flag.String("listen", "127.0.0.1:8080", "the address to serve HTTP on")
	mail := flag.Bool("mail", false, "send the mail for all regions' orders, which one copy should")
	flag.Parse()
	log.Fatal(serve(*manifest, *region, *listen, *mail))
}

func serve(manifest, region, listen string, mail bool) error {
	store, err := connect(manifest, region)
	if err != nil {
		return err
	}
	if mail {
		go func() {
			log.Fatal(mailOrders(context.Background(), store, func(_, text string) error { return log.Output(1, text) }))
		}()
	}
	log.Printf("Larkspur %s is at http://%s", region, listen)
	server := &http.Server{Addr: listen, Handler: newShop(store), ReadTimeout: 10 * time.Second}
	return server.ListenAndServe()
}

// connect returns a client that prefers the given region, then its neighbours.
func connect(manifestPath, region string) (*client.Client, error) {
	var manifest struct {
		Regions   []string
		RTTMillis [][]float64 `json:"rtt_ms"`
		Nodes     []struct{ Region, Addr string }
	}
	text, err := os.ReadFile(manifestPath)
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(text, &manifest); err != nil {
		return nil, fmt.Errorf("%s: %w", manifestPath, err)
	}
	here := slices.Index(manifest.Regions, region)
	if here < 0 || here >= len(manifest.RTTMillis) || len(manifest.RTTMillis[here]) != len(manifest.Regions) {
		return nil, fmt.Errorf("%s gives no round trips for %q; its regions are %q", manifestPath, region, manifest.Regions)
	}
	distance := func(r client.Region) float64 { return manifest.RTTMillis[here][slices.Index(manifest.Regions, r.Name)] }

	var regions []client.Region
	for _, name := range manifest.Regions {
		r := client.Region{Name: name}
		for _, node := range manifest.Nodes {
			if node.Region == name {
				r.Addrs = append(r.Addrs, node.Addr)
			}
		}
		regions = append(regions, r)
	}
	slices.SortFunc(regions, func(a, b client.Region) int { return cmp.Compare(distance(a), distance(b)) })
	return client.New(client.Options{Regions: regions})
}
