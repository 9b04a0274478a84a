package server

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestAnMGETOfSeveralPartitionsMakesNoCall(t *testing.T) {
	r := startGatewayRig(t, nil)
	p := r.dial()
	p.play("SET a 1 -> OK\nSET b 2 -> OK\nHSET c f v -> 1")
	r.backend.hold()
	p.send("MGET a b c d", "GET a", "MGET b a")
	p.expect(`["1" "2" nil nil]`, `"1"`, `["2" "1"]`)
}

// Some have too many keys for that, or the same one twice, or follow a write, or straddle two lookups.
func TestMGETsInAPipelineSeeAllEarlierWrites(t *testing.T) {
	for name, start := range map[string]func(testing.TB, func(*Options, *limits)) *rig{"node": startRig, "gateway": startGatewayRig} {
		t.Run(name, func(t *testing.T) {
			p, random, values := start(t, nil).dial(), rand.New(rand.NewPCG(1, 2)), map[string]string{}
			for round := range 60 {
				var requests, replies []string
				for range random.IntN(100) {
					if key := fmt.Sprint("k", random.IntN(2000)); random.IntN(1+round) == 0 {
						values[key] = fmt.Sprint(random.Uint32())
						requests, replies = append(requests, "SET "+key+" "+values[key]), append(replies, "OK")
						continue
					}
					request, found := "MGET", []string(nil)
					for range 1 + random.IntN(1+random.IntN(70)) {
						key := fmt.Sprint("k", random.IntN(2000))
						if request, found = request+" "+key, append(found, "nil"); values[key] != "" {
							found[len(found)-1] = `"` + values[key] + `"`
						}
					}
					requests, replies = append(requests, request), append(replies, "["+strings.Join(found, " ")+"]")
				}
				p.send(requests...)
				p.expect(replies...)
			}
		})
	}
}
