package node

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/homestead-db/homestead/internal/base/topology"
	"github.com/homestead-db/homestead/internal/transport"
)

// settingsOf returns what peers must agree on. Messages name regions and shards by
// number, and processes that saw different founders could found a cell twice.
func settingsOf(c *topology.Cluster) []transport.Setting {
	founders := xxhash.New()
	for region := range topology.Region(len(c.Founded())) {
		_, _ = fmt.Fprint(founders, c.Founders(region)) // a hash never fails
	}
	settings := []transport.Setting{
		{Name: "the regions and their order", Value: strings.Join(c.Founded(), " ")},
		{Name: "the number of shards", Value: strconv.Itoa(c.Shards)},
		{Name: "the founding nodes, their order and zones (as a hash)", Value: strconv.FormatUint(founders.Sum64(), 16)},
	}
	// Each added region has its own, which a process that has yet to list it does not compare.
	for region := topology.Region(len(c.Founded())); int(region) < len(c.Regions); region++ {
		settings = append(settings, transport.Setting{
			Name:  fmt.Sprintf("region number %d and its first nodes (as a hash)", region),
			Value: fmt.Sprintf("%s %x", c.Regions[region], xxhash.Sum64String(fmt.Sprint(c.Founders(region)))),
		})
	}
	return settings
}

// kinshipOf tells a cluster from one that was restored from its backup, which has a new token key.
func kinshipOf(tokenKey []byte) transport.Setting {
	digest := sha256.Sum256(append([]byte("kinship "), tokenKey...))
	return transport.Setting{Name: "the token key (as a hash)", Value: hex.EncodeToString(digest[:8])}
}

// addressesOf returns where a cluster's file has its nodes listen for peers.
func addressesOf(c *topology.Cluster) map[topology.NodeID]string {
	addresses := map[topology.NodeID]string{}
	for _, n := range slices.Concat(c.Nodes, c.Newcomers) {
		addresses[n.ID] = n.PeerAddr
	}
	return addresses
}
