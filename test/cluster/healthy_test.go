package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

func TestAnOrdinaryDay(t *testing.T) {
	w := start(t)
	w.run("a checkout works from every region", checkoutFromEveryRegion)
	w.run("the manual's recipes work", manualsRecipes)
	w.run("a cluster client finds its way", clusterClient)
	w.run("a write waits for a second region", writeWaitsForASecondRegion)
	w.run("pipelined increments keep their order", pipelinedIncrements)
	w.run("a session sees its writes in every region", sessionRoundTheWorld)
	w.run("a damaged token is turned away", damagedToken)
}

func checkoutFromEveryRegion(w world) {
	for _, region := range w.cluster.Regions {
		user := "{shopper-of-" + region + "}"
		balance, cart := "balance:"+user, "cart:"+user
		checkout := func(at, id string) *redis.Cmd {
			return w.do(at, "HS.DO", balance, "ONCE", id, "RUN", 4, "HS.REQUIRE", balance, ">=", 500,
				3, "DECRBY", balance, 500, 3, "SET", "order:"+user+":"+id, "tulips", 2, "DEL", cart)
		}
		w.must(w.do(region, "SET", balance, 700).Err())
		w.must(w.do(region, "HSET", cart, "tulips", 1).Err())
		first, err := checkout(region, "o-7").Slice()
		w.must(err)
		repeat, err := checkout(w.othersThan(region)[0], "o-7").Slice()
		if err != nil || fmt.Sprint(repeat[1]) != fmt.Sprint(first[1]) {
			w.Errorf("a repeated checkout gave %v, %v; the first gave %v", repeat, err, first)
		}
		if err := checkout(region, "o-8").Err(); !hasCode(err, "ABORTED") {
			w.Errorf("a checkout past the balance gave %v", err)
		}
		state, err := w.do(region, "MGET", balance, "order:"+user+":o-7", "order:"+user+":o-8").Slice()
		carts, cartErr := w.do(region, "EXISTS", cart).Int()
		if err != nil || cartErr != nil || !slices.Equal(state, []any{"200", "tulips", nil}) || carts != 0 {
			w.Errorf("%s ends with %v (%v) and %d carts (%v)", region, state, err, carts, cartErr)
		}
	}
}

func clusterClient(w world) {
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{w.at(euWest).Options().Addr}})
	defer func() { _ = client.Close() }()
	for _, key := range newKeys(euWest) {
		w.must(client.Set(w.Context(), key, key, 0).Err())
		if got, err := client.Get(w.Context(), key).Result(); got != key {
			w.Fatalf("GET %s gave %q, %v", key, got, err)
		}
	}
}

// A slow machine can only lengthen a wait, so the lower bound is safe to assert.
func writeWaitsForASecondRegion(w world) {
	key := newKey(usWest)
	for range 10 {
		if wait := w.timed(usWest, "INCR", key); wait < 60*time.Millisecond {
			w.Fatalf("a write was confirmed after %v, before any other region could have had it", wait)
		}
	}
}

func (w world) timed(at string, args ...any) time.Duration {
	w.Helper()
	began := time.Now()
	w.must(w.do(at, args...).Err())
	return time.Since(began)
}

func pipelinedIncrements(w world) {
	for _, region := range []string{usWest, euNorth} {
		got := w.pipeline(region, slices.Repeat([]string{newKey(usWest)}, 500), increment)
		w.must(got.err)
		for i := range got.all {
			if n := got.at(i).Val(); n != int64(i+1) {
				w.Fatalf("increment %d through %s gave %v", i+1, region, n)
			}
		}
	}
}

// session carries a token from request to request. Any refusal fails the test.
type session struct {
	world
	token string
}

func (s *session) do(at, command, key string) string {
	s.Helper()
	reply, err := s.world.do(at, "HS.DO", key, "SESSION", s.token, "RUN", 2, command, key).Slice()
	s.must(err)
	s.token = reply[0].(string)
	return fmt.Sprint(reply[1].([]any)[0])
}

func sessionRoundTheWorld(w world) {
	s, key := session{world: w}, newKey(usWest)
	for _, writer := range w.cluster.Regions {
		for _, reader := range w.othersThan(writer) {
			if wrote, read := s.do(writer, "INCR", key), s.do(reader, "GET", key); read != wrote {
				w.Fatalf("wrote %s in %s, then read %s in %s", wrote, writer, read, reader)
			}
		}
	}
}

func damagedToken(w world) {
	s, key := session{world: w}, newKey(euWest)
	s.do(euWest, "INCR", key)
	for _, token := range []string{"nonsense", s.token[:len(s.token)/2], s.token + "AAAA"} {
		if err := w.do(euWest, "HS.DO", key, "SESSION", token, "RUN", 2, "INCR", key).Err(); !hasCode(err, "BADTOKEN") {
			w.Errorf("token %q gave %v", token, err)
		}
	}
	w.expectAll(euWest, "strong", 1, key)
}
